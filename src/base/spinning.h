// A mutex for sections of about a microsecond. It tries for a few before it sleeps, since sleeping
// costs both the waiter and the holder a system call that is longer than the section.
#pragma once

namespace underway {

template <class Mutex>
class Spinning : public Mutex {
 public:
  void lock() {
    for (int tries = 0; tries < kTries; ++tries) {
      if (Mutex::try_lock()) return;
      for (int i = 0; i < kPausesPerTry; ++i) Pause();
    }
    Mutex::lock();
  }

 private:
  static constexpr int kTries = 40;
  static constexpr int kPausesPerTry = 8;

  static void Pause() {
#ifdef __x86_64__
    __builtin_ia32_pause();
#endif
  }
};

}  // namespace underway
