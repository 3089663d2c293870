#include "write/shipment.h"

#include <future>

#include "base/logging.h"

namespace underway::write {
namespace {

// Freeing it takes too long for whoever holds the sequencer.
std::shared_ptr<Shipped> FreedIn(Pool& pool) {
  return {new Shipped, [&pool](Shipped* shipped) { pool.Post([shipped] { delete shipped; }); }};
}

}  // namespace

Shipment::Shipment(Context& context, Term term, catalog::CollectionId collection,
                   Operation& operation)
    : context_(context),
      term_(term),
      collection_(collection),
      operation_(operation),
      cadence_(context.company),
      shipped_(FreedIn(context.pool)) {}

Shipment::~Shipment() {
  if (pieces_ == 0) return;
  try {
    context_.sequencer.Log(term_, effect::Encode({WallMillis(), effect::Piece{}}));
  } catch (const Wait& wait) {
    LogInfo("the pieces of a large write stay until the next: {}", wait.reason);
  } catch (const Error& error) {
    LogInfo("the pieces of a large write stay until the next: {}", error.what());
  }
}

void Shipment::Add(const Edit& edit) {
  part_.writes.push_back({edit.kind, edit.document, edit.old_bytes, edit.old_fields});
  weight_ += edit.weight();
  Remember(DocumentSlot(collection_, edit.id_key),
           edit.kind == effect::Kind::kDelete ? "" : edit.document.bytes());
  ++writes_;
}

void Shipment::AddSession(std::string_view key, std::string_view value) {
  part_.sessions.push_back({key, value});
  weight_ += value.size();
  Remember(SessionSlot(key), value);
}

void Shipment::Remember(const std::string& slot, std::string_view value) {
  shipped_bytes_ += value.size() + kItemOverheadBytes;
  CHECK(shipped_->try_emplace(slot, std::string(value), writes_).second);
}

void Shipment::Withdraw(std::string_view id_key) {
  const auto found = shipped_->find(DocumentSlot(collection_, id_key));
  CHECK(found != shipped_->end());
  part_.withdrawn.push_back(found->second.second);
  shipped_bytes_ -= found->second.first.size() + kItemOverheadBytes;
  shipped_->erase(found);
}

void Shipment::Send() {
  part_.collection = collection_;
  const std::string part = effect::Encode({0, std::exchange(part_, {})});
  const size_t weight = std::exchange(weight_, 0);
  for (std::string_view rest = part; !rest.empty();) {
    AwaitRoom();
    // A part of many documents ends a little past the weight of an entry, and is not cut for that.
    const size_t most = cadence_.EntryWeight();
    const std::string_view bytes =
        rest.substr(0, rest.size() < most + most / 2 ? rest.size() : most);
    rest.remove_prefix(bytes.size());
    const effect::Piece piece{collection_, pieces_, rest.size(), bytes};
    cadence_.Logged(context_.sequencer.Log(term_, effect::Encode({WallMillis(), piece})),
                    weight * bytes.size() / part.size());
    ++pieces_;
  }
}

void Shipment::AwaitRoom() {
  replica::Replica& replica = context_.replica;
  operation_.Check();
  while (const Position position =
             cadence_.Blocker(replica.applied(), 1 + context_.lane.queued())) {
    const auto ended = std::make_shared<std::promise<std::optional<Error>>>();
    replica.AwaitCommitted(term_, position,
                           [ended](const auto& error) { ended->set_value(error); });
    if (const auto error = ended->get_future().get()) throw Error(*error);
  }
}

void Shipment::Conclude(effect::Writes& writes, Batch& batch) const {
  CHECK(pieces_ != 0 && part_.writes.empty() && part_.sessions.empty());
  writes.collection = batch.collection = collection_;
  writes.pieces = pieces_;
  writes.withdrawn = part_.withdrawn;
  batch.shipped = shipped_;
  batch.bytes += shipped_bytes_;
}

}  // namespace underway::write
