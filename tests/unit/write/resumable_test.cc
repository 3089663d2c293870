// How long a request may wait.
#include <gtest/gtest.h>

#include "unit/write/lone_writer.h"

namespace underway::write {
namespace {

// A pool's thread may still use it after the test has its answer.
struct OwnOperation {
  Operation operation;
};

// Waits for an entry that has committed, and then works for longer than it may wait, many times.
class Restarting : OwnOperation, public Resumable {
 public:
  static constexpr std::chrono::milliseconds kLongest{300};

  Restarting(Services& services, int waits)
      : Resumable(services, {.longest_wait = kLongest}, operation), waits_(waits) {}

  void Run() override {
    const bool ended = Attempt([this] {
      if (waiting_since_) std::this_thread::sleep_for(kLongest * 1.1);
      if (waits_-- > 0) throw Wait{services_.replica.applied(), "a definition is changing"};
    });
    if (ended) Finish(std::nullopt);
  }
  void Finish(std::optional<Error> error) override { succeeded.set_value(!error); }

  std::promise<bool> succeeded;

 private:
  int waits_;
};

class ResumableTest : public LoneWriterTest {
 protected:
  bool Outlasts(int waits) {
    const auto request = std::make_shared<Restarting>(services_, waits);
    auto succeeded = request->succeeded.get_future();
    request->Run();
    return succeeded.get();
  }
};

TEST_F(ResumableTest, WorkBetweenWaitsIsNotWaiting) { EXPECT_TRUE(Outlasts(2)); }
TEST_F(ResumableTest, ARequestDoesNotStartOverForEver) { EXPECT_FALSE(Outlasts(100)); }

}  // namespace
}  // namespace underway::write
