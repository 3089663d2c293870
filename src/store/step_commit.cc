// Writes a step, and derives the snapshot that follows it.
#include <algorithm>
#include <set>

#include "store/batch.h"
#include "store/database.h"
#include "store/layer.h"
#include "store/step.h"
#include "store/step_edits.h"

namespace underway::store {
namespace {

std::set<Prefix> PrefixesOf(const Layout& layout) {
  std::set<Prefix> prefixes;
  const auto add = [&](const Copy& copy) {
    for (const Target& target : copy.targets) {
      prefixes.insert({target.prefix, target.side, target.frozen});
    }
  };
  add(layout.live);
  if (layout.next) add(*layout.next);
  prefixes.erase(Prefix());
  return prefixes;
}

bool Touches(const MultikeyBits& added, const Layout& layout) {
  return std::ranges::any_of(added, [&](const auto& bits) { return layout.Find(bits.first); });
}

}  // namespace

bool Step::begun_writing() const { return edits_->begun_writing; }

void Step::WriteAhead(Batch& batch) {
  Database& database = *before_->database_;
  {
    const std::lock_guard lock(edits_->ahead_mutex);
    if (!std::exchange(edits_->begun_writing, true)) {
      rocksdb::WriteBatch mark;
      CHECK(mark.Put(records::kPositionKey, records::EncodePosition(before_->position(), false))
                .ok());
      database.Write(mark);
    }
    edits_->multikey.insert(edits_->multikey.end(), batch.multikey_.begin(), batch.multikey_.end());
  }
  database.Write(*batch.writes_);
  batch.writes_->Clear();
  batch.multikey_.clear();
}

void Step::Adopt(std::shared_ptr<Layer> layer) {
  Database& database = *before_->database_;
  CHECK(!database.layer() && !edits_->begun_writing && layer->Fits(*before_));
  edits_->begun_writing = true;
  database.SetLayer(std::move(layer));
}

void Step::Settle(uint64_t max_bytes) {
  constexpr uint64_t kKeyCostBytes = 256;
  constexpr uint64_t kBatchBytes = 1 << 20;
  Database& database = *before_->database_;
  Batch batch(*before_);
  bool ended = false;
  for (uint64_t bytes = 0, written = 0; bytes < max_bytes;) {
    const Layer::Item* item = database.layer()->FirstUnsettled();
    ended = item == nullptr;
    if (ended || (max_bytes != UINT64_MAX && item->IsHuge() && !item->written)) break;
    database.layer()->Take();
    if (item->written) {
      database.NoteWrite(item->family, item->key, item->value);
      continue;
    }
    batch.Set(item->family, {}, item->key, item->value);
    bytes += kKeyCostBytes + item->value.value_or("").size();
    if (bytes - written < kBatchBytes) continue;
    WriteAhead(batch);
    written = bytes;
  }
  WriteAhead(batch);
  if (ended) database.SetLayer(nullptr);
}

void Step::SetRecord(std::string_view key, std::optional<std::string_view> value) {
  batch_->Set(Family::kMeta, {}, key, value);
}

// Whatever leaves a layout becomes garbage in the same write, so nothing can leak.
void Step::RecordLayouts() {
  const Schema& schema = *before_->schema_;
  for (const auto& collection : schema.collections) {
    const catalog::Collection& definition = *collection->definition;
    const catalog::Collection* now =
        edits_->catalog ? edits_->catalog->Find(definition.ns) : &definition;
    std::set<Prefix> kept;
    if (now == nullptr || now->id != definition.id) {
      SetRecord(records::LayoutKey(definition.id), std::nullopt);
      SetRecord(records::TotalsKey(definition.id), std::nullopt);
    } else if (edits_->layouts.contains(definition.id)) {
      kept = PrefixesOf(layout(definition.id));
    } else {
      continue;
    }
    std::ranges::set_difference(PrefixesOf(collection->layout), kept,
                                std::back_inserter(edits_->Prefixes(schema).garbage));
  }
  for (const auto& [id, edited] : edits_->layouts) {
    SetRecord(records::LayoutKey(id), records::EncodeLayout(edited));
  }
  if (edits_->catalog) SetRecord(records::kCatalogKey, catalog::Encode(*edits_->catalog));
  if (edits_->prefixes) SetRecord(records::kPrefixesKey, EncodePrefixes(*edits_->prefixes));
}

std::shared_ptr<const Schema> Step::NextSchema() const {
  const Schema& earlier = *before_->schema_;
  auto schema = std::make_shared<Schema>();
  schema->catalog = edits_->catalog ? edits_->catalog : earlier.catalog;
  schema->prefixes = edits_->prefixes.value_or(earlier.prefixes);
  for (const auto& [ns, definition] : schema->catalog->collections) {
    const CollectionSchema* known = earlier.Find(definition->id);
    if (edits_->layouts.contains(definition->id) || Touches(edits_->multikey, known->layout)) {
      schema->collections.push_back(std::make_shared<CollectionSchema>(
          definition, layout(definition->id), *before_->database_, known, edits_->multikey));
    } else {
      schema->collections.push_back(earlier.collections[earlier.by_id.at(definition->id)]);
    }
  }
  schema->BuildLookups();
  return schema;
}

std::vector<Totals> Step::NextTotals(const Schema& schema) const {
  const bool same_order = &schema == before_->schema_.get();
  std::vector<Totals> totals(schema.collections.size());
  for (size_t i = 0; i < totals.size(); ++i) {
    const CollectionView* known =
        same_order ? &before_->collections()[i]
                   : before_->FindCollection(schema.collections[i]->definition->id);
    if (known != nullptr) totals[i] = {known->count(), known->bytes()};
  }
  for (const auto& [id, changed] : edits_->totals) totals[schema.by_id.at(id)] = changed;
  return totals;
}

std::shared_ptr<const Snapshot> Step::Commit() {
  const bool reshaped = edits_->catalog || edits_->prefixes || !edits_->layouts.empty();
  if (reshaped) RecordLayouts();
  for (const auto& [id, totals] : edits_->totals) {
    SetRecord(records::TotalsKey(id), records::EncodeTotals(totals));
  }
  SetRecord(records::kPositionKey,
            records::EncodePosition(position_, !before_->database_->layer()));
  MultikeyBits& multikey = edits_->multikey;
  multikey.insert(multikey.end(), batch_->multikey_.begin(), batch_->multikey_.end());

  edits_->begun_writing = true;
  before_->database_->EndStep(*batch_->writes_, position_);

  const auto schema = reshaped || !multikey.empty() ? NextSchema() : before_->schema_;
  return std::make_shared<Snapshot>(before_->database_, schema, position_, NextTotals(*schema));
}

}  // namespace underway::store
