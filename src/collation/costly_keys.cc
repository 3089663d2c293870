#include "collation/costly_keys.h"

#include <sys/resource.h>
#include <unicode/ucol.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <list>
#include <memory>
#include <mutex>
#include <thread>

#include "base/check.h"
#include "base/error.h"
#include "base/operation.h"
#include "base/pool.h"
#include "runtime/task.h"

namespace underway::collation {
namespace {

constexpr size_t kMostThreads = 4;
constexpr int kLowestPriority = 19;
constexpr std::chrono::milliseconds kCheckInterval{20};

using Icu = std::unique_ptr<UCollator, decltype(&ucol_close)>;

// The keys that are being made. A second try for one joins the first.
class Makers {
 public:
  // Not valid while every thread is taken.
  std::shared_future<std::string> Ask(const UCollator* icu, std::string_view spec,
                                      std::u16string_view text) {
    const std::lock_guard lock(mutex_);
    for (const Work& work : works_) {
      if (work.text == text && work.spec == spec) return work.key;
    }
    if (works_.size() >= kMostThreads) return {};
    UErrorCode status = U_ZERO_ERROR;
    std::list<Work> added;
    const auto work = added.insert(
        added.end(),
        {{ucol_clone(icu, &status), &ucol_close}, std::string(spec), std::u16string(text)});
    CHECK(U_SUCCESS(status));
    std::promise<std::string> made;
    work->key = made.get_future();
    std::thread([this, work, made = std::move(made)]() mutable {
      NameThread("costly-key");
      setpriority(PRIO_PROCESS, gettid(), kLowestPriority);
      made.set_value(SortKey(work->icu.get(), work->text));
      const std::lock_guard ending(mutex_);
      works_.erase(work);
    }).detach();
    works_.splice(works_.end(), added);
    return work->key;
  }

 private:
  struct Work {
    Icu icu;
    std::string spec;
    std::u16string text;
    std::shared_future<std::string> key;
  };

  std::mutex mutex_;
  std::list<Work> works_;
};

}  // namespace

std::string SortKey(const UCollator* icu, std::u16string_view text) {
  // Too little room would take a second pass.
  std::string key(8 * text.size() + 16, '\0');
  for (size_t room = 0; room < key.size();) {
    room = key.size();
    key.resize(ucol_getSortKey(icu, text.data(), static_cast<int32_t>(text.size()),
                               reinterpret_cast<uint8_t*>(key.data()), static_cast<int32_t>(room)));
  }
  CHECK(!key.empty());
  return key;
}

std::string CostlyKey(const UCollator* icu, std::string_view spec, std::u16string_view text) {
  const Operation* const op = Operation::Current();
  const runtime::Task* const task = runtime::Task::Current();
  if (op == nullptr && task == nullptr) return SortKey(icu, text);
  static Makers& makers = *new Makers;  // Its threads may outlive main.
  for (std::shared_future<std::string> key;;) {
    if (op != nullptr) op->Check();
    if (task != nullptr && task->cancelled()) Fail(Code::kIndexBuildAborted, "the job has stopped");
    if (!key.valid()) key = makers.Ask(icu, spec, text);
    if (!key.valid()) {
      std::this_thread::sleep_for(kCheckInterval);
    } else if (key.wait_for(kCheckInterval) == std::future_status::ready) {
      return key.get();
    }
  }
}

}  // namespace underway::collation
