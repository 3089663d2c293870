// The time of day according to the set, which one member's wrong clock does not move. Every date
// that a request stores or compares comes from here. Thread-safe.
#pragma once

#include <cstdint>
#include <functional>

namespace underway {

// Outside a member, this is the machine's clock.
int64_t SetMillis();

// `clock` must outlive every thread that asks for the time. Null is the machine's clock.
void UseSetClock(const std::function<int64_t()>* clock);

}  // namespace underway
