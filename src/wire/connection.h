// One client's socket: cuts its bytes into requests and sends the replies.
//
// Invariant: a request runs alone, after all before it have finished, unless the Handler lets it
// overlap with others of its like. So only replies to those can change their order. Replies that
// are ready together leave together, and no request begins while 32 KiB of them are unsent.
//
// A loop reads all its connections' requests, then runs them all, then sends all the replies. Each
// kind of code then stays in the processor's caches, and a client is woken once for several
// replies.
//
// Until its last request has finished, the Connection and its Handler stay alive. A request that
// runs alone keeps its bytes until Finish, and reply() belongs to whichever thread runs it. All
// else happens on the loop's thread.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/error.h"
#include "base/fair_shares.h"
#include "base/memory_hold.h"
#include "runtime/event_loop.h"
#include "tls/config.h"
#include "tls/socket.h"
#include "wire/message.h"
#include "wire/newcomers.h"

namespace underway::wire {

class Connection;

inline constexpr int kMaxOverlappingRequests = 1024;  // On one connection. Further ones wait.

using underway::IsOverload;
using underway::OverloadError;

// The refusal of a member whose SharedState is over its budget.
inline Error NoRoomError() { return OverloadError("too many large messages are in flight"); }

// Answers the requests of one connection. Each OnRequest and OnRefused is followed by one Finish.
class Handler {
 public:
  virtual ~Handler() = default;

  // Asked at each header. An error drops the message as it arrives, and comes back in OnRefused.
  virtual std::optional<Error> Screen(const Header& header) = 0;
  virtual void OnRequest(const Header& header, std::string_view message) = 0;
  // Whether a large message for which there is no room should wait in its socket, not be refused.
  virtual bool PrefersWaiting() const { return false; }
  // The next bytes of a message that is being dropped.
  virtual void OnDropped(std::string_view /*bytes*/) {}
  virtual void OnRefused(const Header& header, const Error& why) = 0;
  // Asked of a whole message of up to 32 KiB. If so, it goes to OnOverlapping instead of OnRequest,
  // is valid only during that call, and is followed by one FinishOverlapping.
  virtual bool MayOverlap(const Header& /*header*/, std::string_view /*message*/) { return false; }
  virtual void OnOverlapping(const Header& /*header*/, std::string_view /*message*/) {}
  // The client has gone while a request is unfinished. If it left before, see hung_up().
  virtual void OnHangUp() = 0;
};

// What all connections of a server share.
struct SharedState {
  // Counts the buffers larger than a connection always has.
  bool OverBudget() const;
  // Only replies that cannot be refused, since their writes were made, take it that far.
  bool FarOverBudget() const;
  // A refused message must still be read to its end. This keeps that from filling the link.
  bool MayDrop(size_t bytes);

  std::function<std::unique_ptr<Handler>(Connection&)> make_handler;
  // A connection that opens with these four bytes is another member's. They are left unread.
  std::string_view peer_magic;
  std::function<void(int fd)> adopt_peer;
  std::shared_ptr<const tls::Config> tls;  // If set, clients must use it.

  int64_t budget_bytes = int64_t{512} << 20;
  // How long a client may stall: before its first bytes, within a message, or taking a reply.
  Clock::duration patience = std::chrono::seconds(60);

  mutable std::atomic<int64_t> buffered_bytes = 0;  // A reply on its way to a buffer counts too.
  std::atomic<Clock::time_point> dropping_until{};  // At the rate allowed.
  mutable Newcomers newcomers;
};

// Each is written by one loop and read by any thread.
struct Traffic {
  std::atomic<uint64_t> requests = 0;
  std::atomic<uint64_t> bytes_in = 0;
  std::atomic<uint64_t> bytes_out = 0;
};

class Connection : public runtime::EventLoop::Watcher {
 public:
  struct Peer {
    int64_t number = 0;  // Counts from 1 in the order of arrival.
    std::string address;
  };

  // Posts `on_end` once it may be destroyed.
  Connection(tls::Socket socket, Peer peer, runtime::EventLoop& loop, SharedState& shared,
             Traffic& traffic, runtime::EventLoop::Task on_end);
  ~Connection() override;

  // An empty string to build a reply in.
  static std::string TakeBuffer();
  // Empty at the start of a request. Left empty, nothing is sent.
  std::string& reply() { return reply_; }
  // Sends reply(). With `repeat`, the same request is then delivered again: a stream of replies.
  void Finish(bool repeat = false);
  void FinishOverlapping(const Header& header);
  // Has the next Finish close the connection instead.
  void Dismiss() { dismissed_ = true; }
  // Ends the connection as if the client had left, though a request is unfinished.
  void Sever();
  // Hands over the memory that holds the request, for work that outlives Finish.
  std::unique_ptr<char[]> TakeRequest() { return ReplaceInput(capacity_); }

  bool hung_up() const { return hung_up_; }
  // Like hung_up(), but asks the kernel, which may know before the loop does.
  bool HasClientLeft() const;
  // The inode of the client's socket, if that is on this machine and of this process's account.
  std::optional<ino_t> SocketOfOwnAccount() const;
  // Whether the request waited long in its socket, behind a standing queue of others.
  bool late() const { return late_ && !sent_ahead_; }
  runtime::EventLoop& loop() { return loop_; }
  // Its machine, and what the client has told of itself. Overload is shared out by it.
  ClientId client_id() const { return client_id_; }
  void NameClient(std::string_view description);
  const Peer& peer() const { return peer_; }
  const SharedState& shared() const { return shared_; }

  void OnEvents(uint32_t epoll_events) override;
  // Call about once a second. Closes a connection that has outlasted SharedState::patience.
  void CheckPatience(Clock::time_point now);

 private:
  bool idle() const { return !busy_ && overlapping_ == 0; }
  bool ExpectsRequest() const {
    return idle() && !yielded_ && !dismissed_ && !header_ && begin_ == end_ && output_.empty();
  }
  bool IsWhole() const { return (refusal_ ? dropped_ : end_ - begin_) >= header_->length; }
  void QueueReply();
  void PumpLater();
  void Pump();
  bool TakeSlice();
  bool Step();
  bool Send();
  bool Receive();
  bool Deliver();
  bool DeliverOverlapping();
  bool ReadHeader();
  void Consume(size_t bytes);
  std::unique_ptr<char[]> ReplaceInput(size_t bytes);
  void ReleaseInput();
  void Account();
  void Close();

  const int fd_;
  const Peer peer_;
  ClientId client_id_ = 0;
  MemoryHold memory_;
  runtime::EventLoop& loop_;
  SharedState& shared_;
  Traffic& traffic_;
  runtime::EventLoop::Task on_end_;
  std::optional<tls::Socket> socket_;  // Until it is closed.
  std::unique_ptr<Handler> handler_;

  std::unique_ptr<char[]> input_;  // Null between requests, so that an idle connection is small.
  size_t capacity_ = 0;
  size_t read_bytes_ = 1 << 10;  // The next buffer's capacity. It grows when reads fill it.
  size_t begin_ = 0;             // input_[begin_, end_) is received and not yet consumed.
  size_t end_ = 0;
  std::optional<Header> header_;  // Of the message being received or answered.
  std::optional<Error> refusal_;  // Why that message is being dropped.
  size_t dropped_ = 0;
  std::string reply_;
  std::string output_;
  size_t sent_ = 0;
  int overlapping_ = 0;
  size_t overlapping_bytes_ = 0;
  int64_t accounted_ = 0;

  size_t moved_ = 0;  // Bytes sent and received since progress was last noted.
  Deadline impatient_at_ = kNoDeadline;
  bool readable_ = true;  // False once a read has emptied the socket, until the next edge.
  bool hung_up_ = false;
  bool busy_ = false;  // With a request that runs alone.
  bool late_ = false;
  bool sent_ahead_ = false;  // The last request wanted no reply, so the next did not wait for one.
  bool has_slice_ = false;   // A large message moves only in slices, which the loop hands out.
  bool wants_slice_ = false;
  bool postponed_ = false;  // The next message is left unread: there is no room to take or drop it.
  bool replied_ = false;    // Within Pump, which leaves the sending to the loop's next round.
  bool pumping_ = false;
  bool yielded_ = false;
  bool dismissed_ = false;
  bool closed_ = false;
};

}  // namespace underway::wire
