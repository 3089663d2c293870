#include "event/decoder.h"

#include <algorithm>

#include "effect/patch.h"

namespace underway::event {
namespace {

using Verb = effect::Details::Verb;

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

Decoder::Decoder(Position position, std::string_view payload)
    : position_(position), entry_(effect::Decode(payload, effect::Superseded::kKept)) {
  const std::optional<Stamp> stamp = effect::StampOf(payload);
  if (!stamp) {
    Fail(Code::kChangeStreamHistoryLost, "the history before the upgrade to 0.6.0 has no events");
  }
  event_.cluster_time = stamp->ClusterTime(position);
  event_.wall_ms = stamp->wall_ms;
  if (auto* transaction = std::get_if<effect::Transaction>(&entry_.body)) {
    own_ = transaction->parts;
    event_.session = transaction->session;
    event_.txn_number = transaction->number;
  } else if (auto* writes = std::get_if<effect::Writes>(&entry_.body)) {
    own_ = {writes, 1};
    pieces_left_ = writes->pieces;
    wanted_ = writes->first_piece;
    std::ranges::sort(writes->all_withdrawn);
  }
}

const Event* Decoder::Next() {
  if (event_.number < entry_.outcome.size()) {
    event_.notice = &entry_.outcome[event_.number++];
    event_.ns = event_.notice->ns;
    event_.collection = event_.notice->collection;
    return &event_;
  }
  while (!writes_.empty() || NextWrites()) {
    const effect::Write& write = writes_.front();
    writes_ = writes_.subspan(1);
    if (part_ && std::ranges::binary_search(own_.front().all_withdrawn, piece_writes_++)) continue;
    Describe(write);
    ++event_.number;
    return &event_;
  }
  return nullptr;
}

bool Decoder::NextWrites() {
  if (part_) part_bytes_.clear();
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
  const bool only_id = !write.patch.empty() || (write.kind == effect::Kind::kSuperseded &&
                                                event_.details.verb == Verb::kUpdate && !old);
  event_.document.reset();
  if (!write.patch.empty() && old) {
    patched_ = effect::ApplyPatch(old->bytes(), write.patch);
    event_.document.emplace(patched_);
  } else if (!only_id && event_.details.verb != Verb::kDelete) {
    event_.document = write.document;
  }
}

void Decoder::Supply(std::string_view payload) {
  CHECK(pieces_left_ != 0 && !part_);
  RequireFit(wanted_ < position_);
  ++wanted_;
  if (payload.empty()) return;
  const effect::Entry entry = effect::Decode(payload);
  const auto* piece = std::get_if<effect::Piece>(&entry.body);
  if (piece == nullptr) return;
  const effect::Writes& commit = own_.front();
  RequireFit(piece->number == commit.pieces - pieces_left_--);
  part_bytes_ += piece->bytes;
  if (piece->bytes_to_come != 0) return;
  part_ = effect::Decode(part_bytes_, effect::Superseded::kKept);
  const auto* part = std::get_if<effect::Writes>(&part_->body);
  RequireFit(part != nullptr);
  writes_ = part->writes;
  event_.ns = commit.ns;
  event_.collection = commit.collection;
}

}  // namespace underway::event
