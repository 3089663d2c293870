// The set version says which log entries and messages every member of a set can read. A member
// uses a new kind only once the set version has reached the release that added it.
#pragma once

namespace underway {

// Release 0.4.0. Versions 2 and 3 are in effect/entry.h.
inline constexpr int kSetVersion4 = 4;
// Release 0.4.1.
inline constexpr int kSetVersion5 = 5;
// Release 0.5.0.
inline constexpr int kSetVersion6 = 6;
// Release 0.6.0.
inline constexpr int kSetVersion7 = 7;
// Release 0.6.1.
inline constexpr int kSetVersion8 = 8;
// Release 0.7.0.
inline constexpr int kSetVersion9 = 9;

// Every member reads at least this: an older one is refused, and a leader raises the set to it
// before it takes a write. So only what reads stored data may ask for a version up to this one.
inline constexpr int kLeastSetVersion = kSetVersion8;
// The newest that this binary reads.
inline constexpr int kNewestSetVersion = kSetVersion9;

}  // namespace underway
