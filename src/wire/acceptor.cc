#include "wire/acceptor.h"

#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/logging.h"

namespace underway::wire {
namespace {

constexpr auto kSweepPeriod = std::chrono::seconds(1);
constexpr auto kWarningPeriod = std::chrono::seconds(10);
// Held past the limit until their first bytes come, so that clients cannot shut members out.
constexpr int64_t kSurplusConnections = 128;
constexpr Clock::duration kSurplusPatience = std::chrono::seconds(1);
// Fewer than the events of a turn, so that surplus clients leave as fast as they come.
constexpr int kAcceptsPerTurn = 32;
// A thread that ends a step finds its next one waiting.
constexpr size_t kStepsPerThread = 2;

// Clients get a third of the descriptors at most: the store and the log must never run out.
int64_t ConnectionLimit(int64_t wanted) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  return static_cast<int64_t>(std::min<rlim_t>(wanted, files.rlim_cur / 3));
}

// Where both want a core, a request's thread then gets three quarters of it.
void GiveWayToRequests() { [[maybe_unused]] thread_local const int niceness = nice(5); }

}  // namespace

struct Acceptor::Pending : runtime::EventLoop::Watcher {
  // While it is kInPool, the socket belongs to a thread of the pool.
  enum class State { kUnidentified, kHandshaking, kInPool, kGone };

  Pending(Acceptor& acceptor, int fd, Connection::Peer peer, bool surplus)
      : acceptor(acceptor),
        socket(fd),
        peer(std::move(peer)),
        surplus(surplus),
        deadline(Clock::now() + (surplus ? kSurplusPatience : acceptor.shared_.patience)) {}

  void OnEvents(uint32_t epoll_events) override {
    hung_up |= (epoll_events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
    has_news = true;
    acceptor.Advance(*this);
    acceptor.StartSteps();
  }
  Rank rank() const { return {steps, peer.number}; }

  Acceptor& acceptor;
  tls::Socket socket;
  const Connection::Peer peer;
  const bool surplus;  // It came past the limit, and is kept only if it is a member.
  const Deadline deadline;
  State state = State::kUnidentified;
  int steps = 0;
  bool has_news = false;  // An event has come since its last step began.
  bool hung_up = false;
};

Acceptor::Acceptor(const std::string& address, int64_t max_connections, int handshake_threads,
                   const SharedState& shared, Admit admit)
    : max_connections_(max_connections),
      limit_(ConnectionLimit(max_connections)),
      shared_(shared),
      admit_(std::move(admit)),
      listener_(address),
      handshakes_("handshake", handshake_threads) {}

Acceptor::~Acceptor() { Stop(); }

void Acceptor::Start() {
  loop_.Watch(listener_.fd(), *this);
  loop_.Post([this] { Sweep(); });
  loop_.Start("acceptor");
}

void Acceptor::Stop() {
  loop_.Stop();
  handshakes_.Stop();
}

void Acceptor::NoteClosed(int64_t number) {
  shared_.newcomers.Remove(number);
  --open_;
}

void Acceptor::OnEvents(uint32_t /*epoll_events*/) {
  if (!std::exchange(accepting_, true)) loop_.PostBulk([this] { AcceptSome(); });
}

void Acceptor::AcceptSome() {
  accepting_ = false;
  for (int i = 0; i < kAcceptsPerTurn; ++i) {
    const auto client = listener_.Accept();
    if (!client) return;
    if (const int64_t past_limit = open_ - limit_; past_limit < kSurplusConnections) {
      Watch(*client, past_limit >= 0);
    } else {
      close(client->fd);
      NoteRejected();
    }
  }
  OnEvents(0);
}

void Acceptor::Watch(const tls::Listener::Accepted& client, bool surplus) {
  const Connection::Peer peer{++accepted_, client.address};
  ++open_;
  shared_.newcomers.Add(peer.number, peer.address, Clock::now());
  auto& pending = pending_[peer.number] =
      std::make_unique<Pending>(*this, client.fd, peer, surplus);
  try {
    loop_.Watch(client.fd, *pending);
  } catch (const Error&) {
    Close(*pending);
  }
}

void Acceptor::Advance(Pending& pending) {
  if (pending.state == Pending::State::kUnidentified && Identify(pending)) {
    if (!shared_.tls) return HandOver(pending);
    pending.state = Pending::State::kHandshaking;
  }
  if (pending.state != Pending::State::kHandshaking) return;
  if (pending.hung_up && !pending.socket.HasSentFinished()) return Close(pending);
  if (pending.has_news) ready_.insert(pending.rank());
}

// Returns whether the other end is known to be a client, and may stay.
bool Acceptor::Identify(Pending& pending) {
  std::array<char, 4> first;
  if (recv(pending.socket.fd(), first.data(), first.size(), MSG_PEEK) < std::ssize(first)) {
    if (pending.hung_up) Close(pending);
  } else if (std::string_view(first.data(), first.size()) == shared_.peer_magic) {
    Forget(pending);
    NoteClosed(pending.peer.number);
    shared_.adopt_peer(pending.socket.Release());
  } else if (pending.surplus) {
    NoteRejected();
    Close(pending);
  } else {
    return true;
  }
  return false;
}

void Acceptor::StartSteps() {
  while (!ready_.empty() && steps_in_pool_ < kStepsPerThread * handshakes_.most_threads()) {
    Pending& pending = *pending_.at(ready_.extract(std::prev(ready_.end())).value().second);
    pending.state = Pending::State::kInPool;
    pending.has_news = false;
    ++steps_in_pool_;
    handshakes_.Post([this, &pending, first = pending.steps++ == 0] {
      GiveWayToRequests();
      if (first) pending.socket.BeginAcceptTls(*shared_.tls);
      bool complete = false;
      bool failed = false;
      try {
        complete = pending.socket.ContinueHandshake();
      } catch (const Error&) {
        failed = true;
      }
      loop_.Post([=, this, &pending] { EndStep(pending, complete, failed); });
    });
  }
}

void Acceptor::EndStep(Pending& pending, bool complete, bool failed) {
  --steps_in_pool_;
  pending.state = Pending::State::kHandshaking;
  if (failed) {
    Close(pending);
  } else if (complete) {
    HandOver(pending);
  } else {
    Advance(pending);
  }
  StartSteps();
}

void Acceptor::HandOver(Pending& pending) {
  Forget(pending);
  admit_(std::move(pending.socket), pending.peer);
}

void Acceptor::Close(Pending& pending) {
  Forget(pending);
  NoteClosed(pending.peer.number);
}

// It may still hear of this turn's events, so it is destroyed after them.
void Acceptor::Forget(Pending& pending) {
  pending.state = Pending::State::kGone;
  ready_.erase(pending.rank());
  loop_.Forget(pending.socket.fd());
  loop_.Post([this, number = pending.peer.number] { pending_.erase(number); });
}

void Acceptor::NoteRejected() {
  ++rejected_;
  const Clock::time_point now = Clock::now();
  if (now < next_warning_) return;
  next_warning_ = now + kWarningPeriod;
  LogWarning("refusing connections at the limit of {}, {} so far: raise {}", limit_,
             rejected_.load(),
             limit_ < max_connections_ ? "the limit on open files, of which clients get a third"
                                       : "--max-connections");
}

void Acceptor::Sweep() {
  const Clock::time_point now = Clock::now();
  for (const auto& [number, pending] : pending_) {
    const bool waits = pending->state == Pending::State::kUnidentified ||
                       pending->state == Pending::State::kHandshaking;
    if (waits && now >= pending->deadline) Close(*pending);
  }
  OnEvents(0);  // See Listener::Accept.
  loop_.SetAlarm(now + kSweepPeriod, [this] { Sweep(); });
}

}  // namespace underway::wire
