#include "cli/local_set.h"
#include "cli/options.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <fstream>

#include "client/topology.h"

namespace underway::cli {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kSetName = "local";
// The default is sized for a server, not for a machine that is also put to other uses.
constexpr std::string_view kSharedCacheMb = "512";

bool IsTaken(const std::string& address) {
  try {
    return tls::Socket::Connect(address, Clock::now() + 1s) != nullptr;
  } catch (const Error&) {
    return false;
  }
}

std::filesystem::path LogOf(const LocalSet::Options& options, int member) {
  return options.dir / fmt::format("member{}.log", member);
}

std::string LastLine(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string last;
  for (std::string line; std::getline(file, line);) last = line;
  return last;
}

pid_t Spawn(std::vector<std::string> words, const std::filesystem::path& log_path) {
  const std::string binary = std::filesystem::read_symlink("/proc/self/exe");
  std::vector<char*> argv;
  argv.reserve(words.size() + 1);
  for (std::string& word : words) argv.push_back(word.data());
  argv.push_back(nullptr);
  const int log = open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  if (log < 0) FailErrno("open " + log_path.string());

  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child == 0) {
    sigset_t none;
    sigemptyset(&none);
    sigprocmask(SIG_SETMASK, &none, nullptr);
    setpgid(0, 0);  // Ctrl-C reaches only the parent, which stops the members in order.
    prctl(PR_SET_PDEATHSIG, SIGTERM);
    dup2(log, STDOUT_FILENO);
    dup2(log, STDERR_FILENO);
    if (getppid() == parent) execv(binary.c_str(), argv.data());
    _exit(127);
  }
  close(log);
  if (child < 0) FailErrno("start a member");
  return child;
}

}  // namespace

void LocalSet::Options::AddTo(CLI::App& command) {
  command.add_option("--dir", dir, "Holds each member's data and log")
      ->check(LocalPath)
      ->required();
  command.add_option("--members", members, "How many members")->check(CLI::Range(1, 7));
  command.add_option("--port", port, "The first member's port")->check(CLI::Range(1, 65529));
  command.add_option("serve-flags", serve_flags, "After --, flags for each `underway serve`");
}

LocalSet::LocalSet(Options options) : options_(std::move(options)) {
  for (const std::string& flag : options_.serve_flags) {
    if (flag.starts_with("--tls-")) {
      Fail(Code::kInvalidOptions,
           "a local set cannot use TLS: run `underway serve` for each member");
    }
  }
  for (int i = 0; i < options_.members; ++i) {
    const std::string address = fmt::format("127.0.0.1:{}", options_.port + i);
    if (IsTaken(address)) Fail(Code::kInvalidOptions, "{} is in use: pick another --port", address);
    children_.push_back({address, LogOf(options_, i).replace_extension(), LogOf(options_, i)});
  }
  const auto has_run = [&](int i) { return std::filesystem::exists(LogOf(options_, i)); };
  if (has_run(0) && (!has_run(options_.members - 1) || has_run(options_.members))) {
    Fail(Code::kInvalidOptions,
         "{} holds a set of another size: give its --members, or a new --dir",
         options_.dir.string());
  }
  std::filesystem::create_directories(options_.dir);
  for (const Child& child : children_) Start(child.address);
}

LocalSet::Child& LocalSet::Find(const std::string& address) {
  const auto child = std::ranges::find(children_, address, &Child::address);
  CHECK(child != children_.end());
  return *child;
}

std::string LocalSet::Addresses() const {
  std::string addresses;
  for (const Child& child : children_) addresses += (addresses.empty() ? "" : ",") + child.address;
  return addresses;
}

std::string LocalSet::uri() const {
  // By default, drivers wait up to 30 s for a leader that has frozen.
  return fmt::format("mongodb://{}/?replicaSet={}&heartbeatFrequencyMS=1000&connectTimeoutMS=2000",
                     Addresses(), kSetName);
}

void LocalSet::Start(const std::string& address) {
  Child& child = Find(address);
  CHECK(child.pid == 0);
  std::vector<std::string> words = {"underway",  "serve",    "--dir", child.dir,
                                    "--listen",  address,    "--set", std::string(kSetName),
                                    "--members", Addresses()};
  words.insert(words.end(), options_.serve_flags.begin(), options_.serve_flags.end());
  if (std::ranges::none_of(words,
                           [](const auto& word) { return word.starts_with("--cache-mb"); })) {
    words.insert(words.end(), {"--cache-mb", std::string(kSharedCacheMb)});
  }
  child.pid = Spawn(std::move(words), child.log);
}

void LocalSet::Kill(const std::string& address) {
  const pid_t pid = std::exchange(Find(address).pid, 0);
  CHECK(pid != 0);
  kill(pid, SIGKILL);
  waitpid(pid, nullptr, 0);
}

bool LocalSet::Stop() {
  for (const Child& child : children_) {
    if (child.pid != 0) kill(child.pid, SIGTERM);
  }
  bool clean = true;
  for (Child& child : children_) {
    int status = 0;
    if (child.pid != 0) waitpid(std::exchange(child.pid, 0), &status, 0);
    // A member that is still starting has no handler yet.
    clean = clean && (status == 0 || (WIFSIGNALED(status) && WTERMSIG(status) == SIGTERM));
  }
  return clean;
}

std::vector<std::string> LocalSet::Reap() {
  std::vector<std::string> endings;
  for (Child& child : children_) {
    int status = 0;
    if (child.pid == 0 || waitpid(child.pid, &status, WNOHANG) != child.pid) continue;
    child.pid = 0;
    endings.push_back(fmt::format("{} ended with {} {}; the last line of {} is: {}", child.address,
                                  WIFSIGNALED(status) ? "signal" : "code",
                                  WIFSIGNALED(status) ? WTERMSIG(status) : WEXITSTATUS(status),
                                  child.log.string(), LastLine(child.log)));
  }
  return endings;
}

void LocalSet::ThrowIfAnyEnded() {
  const std::vector<std::string> endings = Reap();
  if (!endings.empty()) Fail(Code::kOperationFailed, "{}", endings.front());
}

bool LocalSet::AnyRunning() const {
  return std::ranges::any_of(children_, [](const Child& child) { return child.pid != 0; });
}

bool LocalSet::IsHealthy() const {
  try {
    const client::TopologyView view = client::Topology(client::Uri::Parse(uri())).Settled();
    return view.leader && std::ranges::all_of(view.Members(), &client::Server::serves);
  } catch (const Error&) {
    return false;
  }
}

bool LocalSet::AwaitHealthy(const std::function<bool()>& give_up) {
  for (; !give_up(); std::this_thread::sleep_for(50ms)) {
    ThrowIfAnyEnded();
    if (IsHealthy()) return true;
  }
  return false;
}

}  // namespace underway::cli
