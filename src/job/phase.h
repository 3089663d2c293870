#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace underway::job {

// A checkpoint stores the number.
enum class Phase : uint8_t { kQueued, kScan, kMerge, kDrain, kVerdict, kVerify };

inline constexpr std::array<std::string_view, 6> kPhaseNames = {"queued", "scan",    "merge",
                                                                "drain",  "verdict", "verify"};

}  // namespace underway::job
