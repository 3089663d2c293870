// A set of `underway serve` child processes on consecutive loopback ports.
//
// No member outlives the thread that started it, even if this process is killed, so use this from
// the main thread only.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

namespace CLI {
class App;
}

namespace underway::cli {

class LocalSet {
 public:
  struct Options {
    void AddTo(CLI::App& command);

    std::filesystem::path dir;
    int members = 3;
    int port = 27017;
    std::vector<std::string> serve_flags;
  };

  // Starts every member. Throws if a port is taken, or if a flag asks for TLS.
  explicit LocalSet(Options options);
  ~LocalSet() { Stop(); }

  // Returns true once every member serves and one leads, or false once `give_up` says so.
  // Throws if a member ends.
  bool AwaitHealthy(const std::function<bool()>& give_up = [] { return false; });

  void Start(const std::string& address);
  void Kill(const std::string& address);
  // Ends the members with SIGTERM, and returns whether all exited cleanly.
  bool Stop();

  // Says how each member ended that has done so by itself since the last call.
  std::vector<std::string> Reap();
  void ThrowIfAnyEnded();
  bool AnyRunning() const;

  std::string uri() const;

 private:
  struct Child {
    std::string address;
    std::filesystem::path dir;
    std::filesystem::path log;
    pid_t pid = 0;
  };

  Child& Find(const std::string& address);
  std::string Addresses() const;
  bool IsHealthy() const;

  const Options options_;
  std::vector<Child> children_;
};

}  // namespace underway::cli
