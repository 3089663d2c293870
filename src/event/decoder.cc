#include "event/decoder.h"

#include <algorithm>
#include <array>

#include "update/description.h"

namespace underway::event {
namespace {

using Verb = effect::Details::Verb;

constexpr size_t kLeastSharedBytes = 16 << 10;

size_t ShareOf(size_t bytes, const auto& shared) {
  const size_t holders = shared.use_count();
  return holders > 1 ? bytes / holders : bytes;
}

void RequireFit(bool fits) {
  if (!fits) Fail(Code::kDataCorruptionDetected, "the pieces of a large change do not fit");
}

// Pieces that were logged just before the set reached version 7 have no details.
effect::Details DetailsOf(const effect::Write& write) {
  if (!write.details.empty()) return effect::Details::Decode(write.details);
  if (write.kind == effect::Kind::kUpdate) return {Verb::kReplace};
  return {write.kind == effect::Kind::kInsert ? Verb::kInsert : Verb::kDelete};
}

}  // namespace

Decoder::Decoder(Position position, std::string_view payload, const Owner& owner,
                 SharedEntries* shared)
    : position_(position),
      shared_(shared),
      entry_(Decode(position, std::array{std::pair(payload, owner)})) {
  const std::optional<Stamp> stamp = effect::StampOf(payload);
  if (!stamp) {
    Fail(Code::kChangeStreamHistoryLost, "the history before the upgrade to 0.6.0 has no events");
  }
  event_.cluster_time = stamp->ClusterTime(position);
  event_.wall_ms = stamp->wall_ms;
  if (const auto* transaction = std::get_if<effect::Transaction>(&entry_->entry.body)) {
    ticks_left_ = transaction->events_at;
    if (ticks_left_.empty()) own_ = transaction->parts;
    event_.session = transaction->session;
    event_.txn_number = transaction->number;
  } else if (const auto* writes = std::get_if<effect::Writes>(&entry_->entry.body)) {
    own_ = {writes, 1};
    pieces_left_ = writes->pieces;
    wanted_ = writes->first_piece;
  }
}

const Event* Decoder::Next() {
  if (event_.number < entry_->entry.outcome.size()) {
    event_.notice = &entry_->entry.outcome[event_.number++];
    event_.ns = event_.notice->ns;
    event_.collection = event_.notice->collection;
    return &event_;
  }
  while (next_write_ < writes_.size() || NextWrites()) {
    const effect::Write& write = writes_[next_write_++];
    if (part_ && std::ranges::binary_search(own_.front().all_withdrawn, piece_writes_++)) continue;
    Describe(write);
    ++event_.number;
    return &event_;
  }
  return nullptr;
}

void Decoder::CountPassed(size_t writes) {
  const auto& withdrawn = own_.front().all_withdrawn;
  const auto first = std::ranges::lower_bound(withdrawn, piece_writes_);
  piece_writes_ += writes;
  event_.number += writes - (std::ranges::lower_bound(withdrawn, piece_writes_) - first);
}

void Decoder::PassPart(size_t writes) {
  CHECK(awaits_part());
  RequireFit(wanted_ < position_);
  ++wanted_;
  --pieces_left_;
  CountPassed(writes);
}

void Decoder::VisitPart(absl::FunctionRef<void(const Event&)> visit) {
  for (const effect::Write& write : writes_) {
    Describe(write);
    visit(event_);
  }
}

void Decoder::PassWrites(size_t until) {
  CHECK(part_ && next_write_ <= until && until <= writes_.size());
  CountPassed(until - next_write_);
  next_write_ = until;
}

Position Decoder::wanted() const {
  if (!ticks_left_.empty()) return ticks_left_.front();
  return pieces_left_ != 0 ? wanted_ : Position(0);
}

std::span<const std::string_view> Decoder::earlier_namespaces() const {
  const auto& body = entry_->entry.body;
  if (const auto* commit = std::get_if<effect::Writes>(&body)) return {&commit->ns, 1};
  return std::get<effect::Transaction>(body).event_namespaces;
}

void Decoder::TakeBack() {
  --event_.number;
  if (event_.notice != nullptr) return;
  --next_write_;
  if (part_) --piece_writes_;
}

size_t Decoder::bytes() const {
  size_t bytes = made_.size() + ShareOf(entry_->memory.bytes(), entry_);
  if (tick_) bytes += ShareOf(tick_->memory.bytes(), tick_);
  if (part_) bytes += ShareOf(part_->memory.bytes(), part_);
  for (const auto& [piece, owner] : pieces_) bytes += ShareOf(piece.size(), owner);
  return bytes;
}

SharedEntries::Pointer Decoder::Decode(Position last,
                                       std::span<const Pieces::value_type> pieces) const {
  size_t bytes = 0;
  for (const auto& [piece, owner] : pieces) bytes += piece.size();
  const auto decode = [&]() -> SharedEntries::Pointer {
    if (pieces.size() == 1)
      return std::make_shared<DecodedEntry>(pieces[0].first, pieces[0].second);
    const auto joined = std::make_shared<std::string>();
    joined->reserve(bytes);
    for (const auto& [piece, owner] : pieces) *joined += piece;
    return std::make_shared<DecodedEntry>(*joined, joined);
  };
  return shared_ != nullptr && bytes >= kLeastSharedBytes ? shared_->Get(last, decode) : decode();
}

bool Decoder::NextWrites() {
  writes_ = {};
  next_write_ = 0;
  part_.reset();
  for (; pieces_left_ == 0 && writes_.empty() && !own_.empty(); own_ = own_.subspan(1)) {
    writes_ = own_.front().writes;
    event_.ns = own_.front().ns;
    event_.collection = own_.front().collection;
  }
  return !writes_.empty();
}

void Decoder::Describe(const effect::Write& write) {
  event_.id = write.id();
  event_.details = DetailsOf(write);
  const std::optional<bson::View>& old = event_.details.old_document;
  const bool only_id = write.is_relative() || (write.kind == effect::Kind::kSuperseded &&
                                               event_.details.verb == Verb::kUpdate && !old);
  event_.document.reset();
  if (event_.details.described_by_overlay) {
    event_.details.description = made_ = update::WithValues(bson::Overlay(write.overlay));
  } else if (write.is_relative() && old) {
    effect::ApplyTo(*old, write, made_);
    event_.document.emplace(made_);
  } else if (!only_id && event_.details.verb != Verb::kDelete) {
    event_.document = write.document;
  }
}

void Decoder::Supply(std::string_view payload, Owner owner) {
  if (!ticks_left_.empty()) {
    RequireFit(ticks_left_.front() < position_ && !payload.empty());
    tick_ = Decode(ticks_left_.front(), std::array{std::pair(payload, std::move(owner))});
    const auto* tick = std::get_if<effect::Tick>(&tick_->entry.body);
    RequireFit(tick != nullptr && !tick->events_ahead.empty());
    own_ = tick->events_ahead;
    ticks_left_ = ticks_left_.subspan(1);
    return;
  }
  CHECK(pieces_left_ != 0 && !part_);
  RequireFit(wanted_ < position_);
  ++wanted_;
  if (payload.empty()) return;
  const effect::Entry entry = effect::Decode(payload);
  const auto* piece = std::get_if<effect::Piece>(&entry.body);
  if (piece == nullptr) return;
  const effect::Writes& commit = own_.front();
  RequireFit(piece->number == commit.pieces - pieces_left_--);
  pieces_.emplace_back(piece->bytes, std::move(owner));
  if (piece->bytes_to_come != 0) return;
  part_ = Decode(wanted_ - 1, std::exchange(pieces_, {}));
  const auto* part = std::get_if<effect::Writes>(&part_->entry.body);
  RequireFit(part != nullptr);
  writes_ = part->writes;
  event_.ns = commit.ns;
  event_.collection = commit.collection;
}

}  // namespace underway::event
