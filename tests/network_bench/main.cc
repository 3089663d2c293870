// A control for latencies: the load generator's schedule and connections, with no database behind
// them. What it measures is the network's and the machines' own.
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <deque>
#include <future>
#include <thread>

#include "base/coding.h"
#include "base/error.h"
#include "bench/histogram.h"
#include "runtime/event_loop.h"
#include "tls/address.h"
#include "tls/socket.h"

namespace underway {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kHeaderBytes = 8;  // The sizes of the request and of its reply.
constexpr uint32_t kMaxBytes = 1 << 20;

struct Settings {
  std::string address;
  bool serve = false;
  int threads = 2;
  int connections = 256;
  double rate = 1000;
  double seconds = 10;
  uint32_t request_bytes = 256;
  uint32_t reply_bytes = 1024;
};

using runtime::EventLoop;

struct Link : EventLoop::Watcher {
  void OnEvents(uint32_t /*epoll_events*/) override { readable(); }

  std::unique_ptr<tls::Socket> socket;
  std::function<void()> readable;
  uint32_t missing = 0;  // Bytes of the message that is arriving.
  uint32_t reply_bytes = 0;
  Deadline due;
};

void Answer(Link& link) {
  thread_local std::string buffer(kMaxBytes, '\0');
  try {
    const size_t size = link.socket->ReadSome(buffer);
    if (size == 0) return;
    if (link.missing == 0) {
      link.missing = Load<uint32_t>(buffer.data());
      link.reply_bytes = Load<uint32_t>(buffer.data() + sizeof(uint32_t));
    }
    link.missing -= size;
    if (link.missing != 0) return;
    link.socket->WriteAll(std::string_view(buffer).substr(0, link.reply_bytes), Clock::now() + 10s);
  } catch (const Error&) {
    link.socket.reset();
  }
}

[[noreturn]] void Serve(const Settings& settings) {
  const tls::AddressList found = tls::Resolve(settings.address);
  const addrinfo& chosen = tls::ToListenOn(found);
  const int listener = socket(chosen.ai_family, SOCK_STREAM, 0);
  if (listener < 0) FailErrno("create a socket");
  if (bind(listener, chosen.ai_addr, chosen.ai_addrlen) != 0 || listen(listener, SOMAXCONN) != 0) {
    FailErrno("listen on " + settings.address);
  }
  std::vector<EventLoop> loops(settings.threads);
  for (EventLoop& loop : loops) loop.Start("network");
  for (std::deque<Link> links;;) {
    const int fd = accept(listener, nullptr, nullptr);
    if (fd < 0) FailErrno("accept");
    Link& link = links.emplace_back();
    link.socket = std::make_unique<tls::Socket>(fd);
    link.readable = [&link] { Answer(link); };
    loops[links.size() % loops.size()].Watch(fd, link, EPOLLIN);
  }
}

// One thread's share. Latency counts from the time due, and the first second is left out.
bench::Histogram Ask(const Settings& settings) {
  prctl(PR_SET_TIMERSLACK, 1000);
  EventLoop loop(EventLoop::Timing::kExact);
  std::vector<Link> links(std::max(1, settings.connections / settings.threads));
  std::vector<Link*> idle;
  for (Link& link : links) {
    link.socket = tls::Socket::Connect(settings.address, Clock::now() + 10s);
    loop.Watch(link.socket->fd(), link, EPOLLIN);
    idle.push_back(&link);
  }
  std::string request;
  PutFixed(request, settings.request_bytes);
  PutFixed(request, settings.reply_bytes);
  request.resize(settings.request_bytes);
  std::string buffer(kMaxBytes, '\0');
  const auto interval = std::chrono::round<Clock::duration>(1s * settings.threads / settings.rate);
  const Deadline begin = Clock::now() + 1s;
  const Deadline end = begin + std::chrono::round<Clock::duration>(1s * settings.seconds);
  bench::Histogram latency;
  for (Link& link : links) {
    link.readable = [&] {
      const size_t size = link.socket->ReadSome(buffer);
      link.missing -= size;
      if (size == 0 || link.missing != 0) return;
      if (const Deadline now = Clock::now(); now >= begin) latency.Add((now - link.due) / 1us);
      idle.push_back(&link);
    };
  }
  for (Deadline due = begin - 1s; Clock::now() < end;) {
    for (; !idle.empty() && due <= Clock::now(); due += interval, idle.pop_back()) {
      idle.back()->due = due;
      idle.back()->missing = settings.reply_bytes;
      idle.back()->socket->WriteAll(request, end + 10s);
    }
    loop.Turn(idle.empty() ? end : due);
  }
  return latency;
}

void Measure(const Settings& settings) {
  std::vector<std::future<bench::Histogram>> shares(settings.threads);
  for (auto& share : shares) share = std::async(std::launch::async, Ask, settings);
  bench::Histogram latency;
  for (auto& share : shares) latency.Merge(share.get());
  const auto millis = [&](double share) {
    return static_cast<double>(latency.Percentile(share)) / 1000;
  };
  fmt::print("{:.0f} of {:.0f} a second; p50 {:.2f} ms, p99 {:.2f}, longest {:.1f}\n",
             static_cast<double>(latency.count()) / settings.seconds, settings.rate, millis(0.5),
             millis(0.99), millis(1));
}

}  // namespace
}  // namespace underway

int main(int argc, char** argv) {
  underway::Settings settings;
  CLI::App app("Measures requests that do no work, at a fixed rate and one to a connection.");
  app.option_defaults()->always_capture_default();
  const CLI::Range bytes(underway::kHeaderBytes, underway::kMaxBytes);
  app.add_option("address", settings.address, "HOST:PORT")->required();
  app.add_flag("--serve", settings.serve, "Listen there, and answer until killed");
  app.add_option("--threads", settings.threads)->check(CLI::PositiveNumber);
  app.add_option("--connections", settings.connections)->check(CLI::PositiveNumber);
  app.add_option("--rate", settings.rate, "Requests a second")->check(CLI::PositiveNumber);
  app.add_option("--seconds", settings.seconds)->check(CLI::PositiveNumber);
  app.add_option("--request-bytes", settings.request_bytes)->check(bytes);
  app.add_option("--reply-bytes", settings.reply_bytes)->check(bytes);
  CLI11_PARSE(app, argc, argv);
  std::signal(SIGPIPE, SIG_IGN);
  settings.serve ? underway::Serve(settings) : underway::Measure(settings);
}
