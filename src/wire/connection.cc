#include "wire/connection.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/check.h"
#include "base/coding.h"
#include "base/pages.h"
#include "base/prefetch.h"
#include "bson/builder.h"
#include "tls/peer_account.h"
#include "wire/arrival.h"

namespace underway::wire {
namespace {

// What every connection may hold for input, and again for output, outside the shared budget.
constexpr size_t kOwnBufferBytes = 32 << 10;
// A header and an OP_MSG's flags. No valid message is shorter.
constexpr size_t kPrefixBytes = kHeaderBytes + sizeof(uint32_t);
// A client that sends without pause yields its thread after this many reads and requests.
constexpr int kStepsPerTurn = 16;
// About what a request in flight holds besides its message.
constexpr size_t kRequestOverheadBytes = 2 << 10;
constexpr size_t kSliceBytes = 256 << 10;
constexpr size_t kDroppedBytesPerMicrosecond = 64;
constexpr auto kDropBurst = std::chrono::seconds(8);
constexpr auto kPostponement = std::chrono::milliseconds(100);
constexpr size_t kUsualHandlerBytes = 384;
// A slow client that moves this much starts its time anew.
constexpr size_t kProgressBytes = 256 << 10;

void Add(std::atomic<uint64_t>& only_this_thread_writes, uint64_t amount) {
  only_this_thread_writes.store(only_this_thread_writes.load(std::memory_order_relaxed) + amount,
                                std::memory_order_relaxed);
}

int64_t Excess(size_t bytes) { return bytes > kOwnBufferBytes ? static_cast<int64_t>(bytes) : 0; }

// The buffer that a thread has sent last is still in its processor's cache, unlike the
// connection's.
thread_local std::vector<std::string> spare_buffers;

// Leaves `buffer` empty.
void Recycle(std::string& buffer) {
  constexpr size_t kMaxSpares = 128;
  std::string spare;
  spare.swap(buffer);
  if (spare.empty() || spare.capacity() > kOwnBufferBytes || spare_buffers.size() == kMaxSpares)
    return;
  spare.clear();
  spare_buffers.push_back(std::move(spare));
}

bool IsPast(const SharedState& shared, int64_t slack) {
  const int64_t bytes = shared.buffered_bytes.load(std::memory_order_relaxed) - slack;
  return bytes > shared.budget_bytes ||
         (std::cmp_greater(bytes, MemoryHold::kAssuredBytes) && MemoryHold::Overdrawn());
}

}  // namespace

bool SharedState::OverBudget() const { return IsPast(*this, 0); }

bool SharedState::FarOverBudget() const { return IsPast(*this, int64_t{256} << 20); }

bool SharedState::MayDrop(size_t bytes) {
  const Clock::time_point now = Clock::now();
  Clock::time_point until = dropping_until;
  const auto takes = std::chrono::microseconds(bytes / kDroppedBytesPerMicrosecond);
  return until < now + kDropBurst &&
         dropping_until.compare_exchange_strong(until, std::max(until, now) + takes);
}

Connection::Connection(tls::Socket socket, Peer peer, runtime::EventLoop& loop, SharedState& shared,
                       Traffic& traffic, runtime::EventLoop::Task on_end)
    : fd_(socket.fd()),
      peer_(std::move(peer)),
      loop_(loop),
      shared_(shared),
      traffic_(traffic),
      on_end_(std::move(on_end)),
      socket_(std::move(socket)) {
  NameClient({});
  StampArrivals(fd_);
  handler_ = shared_.make_handler(*this);
  // The socket is writable, so an event follows, even if TLS has read the first request ahead.
  try {
    loop_.Watch(fd_, *this);
  } catch (const Error&) {
    Close();
  }
}

Connection::~Connection() { shared_.buffered_bytes -= accounted_; }

void Connection::NameClient(std::string_view description) {
  const std::string_view host = std::string_view(peer_.address).substr(0, peer_.address.rfind(':'));
  client_id_ = Checksum(description, Checksum(host));
}

std::string Connection::TakeBuffer() {
  if (spare_buffers.empty()) return {};
  std::string buffer = std::move(spare_buffers.back());
  spare_buffers.pop_back();
  return buffer;
}

void Connection::OnEvents(uint32_t epoll_events) {
  Prefetch(this, sizeof *this);
  Prefetch(handler_.get(), kUsualHandlerBytes);
  if (closed_) return;
  // TLS may have to write in order to read, so any edge is a reason to try.
  readable_ = true;
  hung_up_ |= (epoll_events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  if (!idle() && hung_up_) handler_->OnHangUp();
  if (!ExpectsRequest()) return Pump();
  try {
    Receive();
    PumpLater();
  } catch (const Error&) {
    Close();
  }
}

void Connection::Finish(bool repeat) {
  CHECK(busy_);
  busy_ = false;
  if (!repeat) {
    if (!refusal_) Consume(header_->length);
    header_.reset();
    refusal_.reset();
  }
  QueueReply();
  replied_ = pumping_ && !output_.empty();
  PumpLater();
}

void Connection::FinishOverlapping(const Header& header) {
  CHECK(overlapping_ > 0);
  --overlapping_;
  overlapping_bytes_ -= header.length + kRequestOverheadBytes;
  QueueReply();
  PumpLater();
}

void Connection::QueueReply() {
  if (closed_) {
    if (idle()) loop_.Post(std::move(on_end_));
  } else if (output_.empty()) {
    output_.swap(reply_);
  } else {
    output_ += reply_;
  }
  Recycle(reply_);
  if (output_.size() > kOwnBufferBytes) Account();
}

void Connection::CheckPatience(Clock::time_point now) {
  const bool midway = end_ > begin_ || header_ || !output_.empty();
  if (!idle() || closed_ || !midway) return;
  if (moved_ >= kProgressBytes) {
    moved_ = 0;
    impatient_at_ = kNoDeadline;
  }
  impatient_at_ = std::min(impatient_at_, now + shared_.patience);
  if (now >= impatient_at_ && !yielded_) Close();
}

void Connection::PumpLater() {
  if (pumping_ || closed_ || std::exchange(yielded_, true)) return;
  loop_.Post([this] {
    yielded_ = false;
    Pump();
  });
}

// Does all that can be done without waiting.
void Connection::Pump() {
  if (pumping_ || yielded_ || closed_) return;
  pumping_ = true;
  int steps = 0;
  try {
    while (steps < kStepsPerTurn && !replied_ && Step()) ++steps;
  } catch (const Error&) {
    Close();
  }
  pumping_ = false;
  has_slice_ = false;
  if (input_ && begin_ == end_ && !header_) ReleaseInput();
  const bool replied = std::exchange(replied_, false);
  const bool postponed = std::exchange(postponed_, false);
  if (std::exchange(wants_slice_, false) && !closed_) {
    yielded_ = true;
    loop_.PostBulk([this] {
      yielded_ = false;
      has_slice_ = true;
      Pump();
    });
  } else if ((postponed || steps == kStepsPerTurn) && !closed_) {
    yielded_ = true;
    if (postponed) impatient_at_ = kNoDeadline;
    // Unlike a posted task, an alarm waits until the other sockets have had their turn.
    loop_.SetAlarm(Clock::now() + (postponed ? kPostponement : Clock::duration()), [this] {
      yielded_ = false;
      Pump();
    });
  } else if (replied) {
    PumpLater();
  }
}

bool Connection::TakeSlice() {
  wants_slice_ = !has_slice_;
  return std::exchange(has_slice_, false);
}

// Returns whether it got anywhere.
bool Connection::Step() {
  if (!dismissed_ && Deliver()) return true;
  const bool was_full = output_.size() >= kOwnBufferBytes;
  if (!Send()) return false;
  if (!dismissed_) return was_full || Receive();
  Close();
  return false;
}

// Returns whether all replies have left.
bool Connection::Send() {
  while (sent_ < output_.size() && (output_.size() <= kSliceBytes || TakeSlice())) {
    const size_t size = socket_->WriteSome(std::string_view(output_).substr(sent_, kSliceBytes));
    if (size == 0) break;
    sent_ += size;
    moved_ += size;
    Add(traffic_.bytes_out, size);
  }
  if (sent_ != 0 && sent_ == output_.size()) {
    Recycle(output_);
    sent_ = 0;
    impatient_at_ = kNoDeadline;
  }
  Account();
  return output_.empty();
}

// Returns whether any bytes came.
bool Connection::Receive() {
  // A request that runs alone points into the buffer. One that waits its turn must not be lost to
  // the end of the stream.
  if (!readable_ || postponed_ || (header_ && IsWhole())) return false;
  if (header_ && header_->length > kSliceBytes && !TakeSlice()) return false;
  if (!input_) ReplaceInput(read_bytes_);
  if (end_ == capacity_) {
    std::memmove(input_.get(), input_.get() + begin_, end_ - begin_);
    end_ -= std::exchange(begin_, 0);
  }
  const size_t room = std::min(capacity_ - end_, kSliceBytes);
  if (!header_ && !sent_ahead_) late_ = SampleWait(fd_, client_id_);
  const size_t size = socket_->ReadSome({input_.get() + end_, room});
  end_ += size;
  moved_ += size;
  Add(traffic_.bytes_in, size);
  if (end_ >= read_bytes_) read_bytes_ = std::min(std::bit_ceil(end_ + 1), kOwnBufferBytes);
  // That saves the read which would find nothing.
  if (size == 0 || (socket_->emptied() && !hung_up_)) readable_ = false;
  return size != 0;
}

// Returns whether a message was whole, and went to the handler.
bool Connection::Deliver() {
  if (busy_ || postponed_ || output_.size() >= kOwnBufferBytes) return false;
  if (!header_ && !ReadHeader()) return false;
  if (refusal_) {
    const size_t size = std::min(end_ - begin_, header_->length - dropped_);
    handler_->OnDropped({input_.get() + begin_, size});
    Consume(size);
    dropped_ += size;
  }
  if (!IsWhole()) return false;
  if (!refusal_ && header_->length <= kOwnBufferBytes &&
      handler_->MayOverlap(*header_, {input_.get() + begin_, header_->length})) {
    return DeliverOverlapping();
  }
  if (overlapping_ > 0) return false;
  busy_ = true;
  impatient_at_ = kNoDeadline;
  Add(traffic_.requests, 1);
  const Header header = *header_;
  if (refusal_) {
    handler_->OnRefused(header, Error(*refusal_));
  } else {
    handler_->OnRequest(header, {input_.get() + begin_, header.length});
  }
  return true;
}

bool Connection::DeliverOverlapping() {
  if (overlapping_ >= (shared_.OverBudget() ? 1 : kMaxOverlappingRequests)) return false;
  const Header header = *std::exchange(header_, std::nullopt);
  ++overlapping_;
  overlapping_bytes_ += header.length + kRequestOverheadBytes;
  impatient_at_ = kNoDeadline;
  Add(traffic_.requests, 1);
  handler_->OnOverlapping(header, {input_.get() + begin_, header.length});
  Consume(header.length);
  return true;
}

bool Connection::ReadHeader() {
  if (end_ - begin_ < kHeaderBytes) return false;
  const Header header = ParseHeader({input_.get() + begin_, end_ - begin_});
  if (end_ - begin_ < kPrefixBytes) return false;
  header_ = header;
  sent_ahead_ = (header.flags & kMoreToCome) != 0;
  dropped_ = 0;
  refusal_ = handler_->Screen(header);
  if (header.length <= capacity_) return true;
  if (refusal_ || header.length <= kOwnBufferBytes) {
    if (capacity_ < kOwnBufferBytes) ReplaceInput(kOwnBufferBytes);
    return true;
  }
  // Nobody would hear of the refusal of one that wants no reply.
  const bool waits = sent_ahead_ || (handler_->PrefersWaiting() && !hung_up_);
  if (!shared_.OverBudget()) {
    ReplaceInput(header.length);
  } else if (!waits &&
             (header.length <= kSliceBytes || hung_up_ || shared_.MayDrop(header.length))) {
    refusal_ = NoRoomError();
  } else {
    header_.reset();
    postponed_ = true;
  }
  return header_.has_value();
}

void Connection::Consume(size_t bytes) {
  begin_ += bytes;
  if (begin_ != end_) return;
  begin_ = end_ = 0;
  if (capacity_ > kOwnBufferBytes) ReplaceInput(kOwnBufferBytes);
}

std::unique_ptr<char[]> Connection::ReplaceInput(size_t bytes) {
  auto resized = std::make_unique_for_overwrite<char[]>(bytes);
  PreferSmallPages(resized.get(), bytes);
  if (input_) std::memcpy(resized.get(), input_.get() + begin_, end_ - begin_);
  end_ -= std::exchange(begin_, 0);
  capacity_ = bytes;
  Account();
  return std::exchange(input_, std::move(resized));
}

void Connection::ReleaseInput() {
  input_.reset();
  capacity_ = begin_ = end_ = 0;
  Account();
}

void Connection::Account() {
  const int64_t held = Excess(capacity_) + Excess(output_.capacity()) + Excess(overlapping_bytes_);
  if (held != accounted_) shared_.buffered_bytes += held - std::exchange(accounted_, held);
  memory_.Set(held);
}

bool Connection::HasClientLeft() const {
  if (hung_up_) return true;  // Then `fd_` may be closed.
  pollfd watched{.fd = fd_, .events = POLLRDHUP};
  return poll(&watched, 1, 0) > 0;
}

std::optional<ino_t> Connection::SocketOfOwnAccount() const {
  ino_t inode = 0;
  if (closed_ || tls::PeerAccount(fd_, &inode) != geteuid()) return std::nullopt;
  return inode;
}

void Connection::Sever() {
  if (!closed_) shutdown(fd_, SHUT_RDWR);
}

void Connection::Close() {
  closed_ = true;
  loop_.Forget(fd_);
  socket_.reset();
  hung_up_ = true;
  idle() ? loop_.Post(std::move(on_end_)) : handler_->OnHangUp();
}

}  // namespace underway::wire
