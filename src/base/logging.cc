#include "base/logging.h"

#include <bson/bson.h>
#include <pthread.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <memory>
#include <mutex>
#include <thread>
#include <utility>

#include "base/audit_log.h"
#include "base/types.h"

namespace underway {
namespace {

// While this thread logs a line of which a client with no right can cause any number.
thread_local bool by_stranger = false;

// Only its own thread writes, since a pipe or a disk can block for good. A caller waits for its
// line, so that an exit loses none, unless the oldest unwritten line is already late.
class ErrorStream : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  ErrorStream() {
    sigset_t all, before;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    std::thread([this] { Write(); }).detach();
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
  }

 private:
  static constexpr size_t kMaxPendingBytes = 4 << 20;
  static constexpr std::chrono::milliseconds kPatience{250};
  static constexpr std::chrono::milliseconds kRetryPause{50};

  void sink_it_(const spdlog::details::log_msg& message) override {
    std::unique_lock lock(lines_mutex_);
    if (pending_.size() > (by_stranger ? kMaxPendingBytes / 4 : kMaxPendingBytes))
      return void(++dropped_);
    Append(message);
    if (written_ == queued_) late_at_ = Clock::now() + kPatience;
    const uint64_t mine = ++queued_;
    changed_.notify_all();
    changed_.wait_until(lock, Deadline(late_at_), [&] { return written_ >= mine; });
  }
  void flush_() override {}

  void Append(const spdlog::details::log_msg& message) {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    pending_.append(line.data(), line.size());
  }

  [[noreturn]] void Write() {
    pthread_setname_np(pthread_self(), "stderr");
    for (std::unique_lock lock(lines_mutex_);;) {
      changed_.wait(lock, [this] { return !pending_.empty(); });
      if (dropped_ != 0) {
        Append(
            {"", spdlog::level::warn,
             fmt::format("{} lines were lost, as nobody read them", std::exchange(dropped_, 0))});
      }
      const std::string lines = std::exchange(pending_, {});
      const uint64_t through = queued_;
      lock.unlock();
      for (std::string_view rest = lines; !rest.empty();) {
        const ssize_t count = write(STDERR_FILENO, rest.data(), rest.size());
        // A pipe may get a new reader, and a disk room.
        count > 0 ? rest.remove_prefix(count) : std::this_thread::sleep_for(kRetryPause);
      }
      lock.lock();
      written_ = through;
      // A reader that only trickles is not waited for until it has caught up.
      if (Clock::now() < late_at_) late_at_ = Clock::now() + kPatience;
      changed_.notify_all();
    }
  }

  std::mutex lines_mutex_;
  std::condition_variable changed_;
  std::string pending_;
  uint64_t queued_ = 0;  // In lines, as are the next two.
  uint64_t written_ = 0;
  uint64_t dropped_ = 0;
  Deadline late_at_;
};

// Never destroyed: threads may log while the process exits.
spdlog::logger& Logger() {
  static auto* const logger = [] {
    auto* made = new spdlog::logger("", std::make_shared<ErrorStream>());
    made->set_pattern(R"({"time":"%Y-%m-%dT%T.%eZ","level":"%l","thread":%t,%v})",
                      spdlog::pattern_time_type::utc);
    return made;
  }();
  return *logger;
}

// As a JSON string, or `otherwise` if it is not text.
std::string Quoted(const std::string& bytes, const char* otherwise) {
  const bool text = bson_utf8_validate(bytes.c_str(), bytes.size(), false);
  const std::unique_ptr<char, decltype(&bson_free)> escaped(
      bson_utf8_escape_for_json(text ? bytes.c_str() : otherwise, -1), bson_free);
  return fmt::format(R"("{}")", escaped.get());
}

}  // namespace

void LogFormatted(Severity severity, fmt::string_view format, fmt::format_args args) {
  static constexpr spdlog::level::level_enum kLevels[] = {spdlog::level::info, spdlog::level::warn,
                                                          spdlog::level::err};
  Logger().log(kLevels[static_cast<int>(severity)], R"("message":{})",
               Quoted(fmt::vformat(format, args), format.data()));
}

void LogAudit(std::string_view event,
              std::initializer_list<std::pair<std::string_view, std::string_view>> fields) {
  std::string rest;
  for (const auto& [name, value] : fields) {
    if (!value.empty())
      rest += fmt::format(R"(,"{}":{})", name, Quoted(std::string(value), "(not text)"));
  }
  by_stranger = event == "refused" || event == "denied";
  Logger().info(R"("message":"audit","audit":{{"event":"{}"{}}})", event, rest);
  by_stranger = false;
}

}  // namespace underway
