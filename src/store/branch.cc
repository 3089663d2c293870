#include "store/branch.h"

#include <algorithm>

#include "store/batch.h"
#include "store/layers/layer.h"
#include "store/schema.h"

namespace underway::store {
namespace {

bool Unfinished(const Target& target) { return target.mode != Mode::kDirect; }

// Without the indexes that a job is still making, which no query reads. A branch writes nothing to
// a next copy, but may have to read it.
Layout Finished(Layout layout) {
  std::erase_if(layout.live.targets, Unfinished);
  if (layout.HasMoved()) return layout;
  return {.live = std::move(layout.live), .partial = layout.partial};
}

}  // namespace

Branch::Branch(std::shared_ptr<const Snapshot> base) : base_(std::move(base)), view_(base_) {}

size_t Branch::bytes() const { return layer_ ? layer_->bytes() : 0; }

void Branch::AddCollection(const CollectionView& later, catalog::CollectionId id) {
  const CollectionSchema& collection = *later.snapshot().schema_->Find(later.definition().id);
  std::shared_ptr<const catalog::Collection> definition = collection.definition;
  if (id != definition->id) {
    auto copy = std::make_shared<catalog::Collection>(*definition);
    copy->id = id;
    definition = std::move(copy);
  }
  auto catalog = std::make_shared<catalog::Catalog>(view_->catalog());
  catalog->Put(definition);
  auto schema = std::make_shared<Schema>(*view_->schema_);
  schema->catalog = std::move(catalog);
  // Under its own prefixes the base would show the tables that a job has ingested since.
  Layout layout = Finished({.live = collection.layout.live});
  for (Target& target : layout.live.targets) target.prefix.id = unused_prefix_++;
  schema->Put(std::make_shared<CollectionSchema>(std::move(definition), std::move(layout),
                                                 *schema->catalog, *base_->database_, nullptr,
                                                 MultikeyBits()));
  Publish(std::move(schema), view_->totals_);
}

void Branch::Write(catalog::CollectionId id, std::span<const Change> changes) {
  const auto rebind = [&](const MultikeyBits& added) {
    const CollectionSchema& old = *view_->schema_->Find(id);
    auto schema = std::make_shared<Schema>(*view_->schema_);
    schema->Put(std::make_shared<CollectionSchema>(
        old.definition, Finished(old.layout), *schema->catalog, *base_->database_, &old, added));
    return schema;
  };
  if (const Layout& layout = view_->FindCollection(id)->layout();
      (layout.next && !layout.HasMoved()) || std::ranges::any_of(layout.live.targets, Unfinished)) {
    Publish(rebind({}), view_->totals_);
  }
  Unshare();

  const CollectionView& collection = *view_->FindCollection(id);
  Totals totals{collection.count(), collection.bytes()};
  Batch batch(*view_);
  batch.Divert(layer_.get());
  batch.scratch_ = true;
  for (const Change& change : changes) {
    batch.Change(
        {&collection, change.id_key, change.before.has_value(), change.after, change.before});
    totals.count += int{change.after.has_value()} - int{change.before.has_value()};
    if (change.after) totals.bytes += std::ssize(change.after->bytes());
    if (change.before) totals.bytes -= std::ssize(change.before->bytes());
  }
  TotalsMap all_totals = view_->totals_;
  all_totals.Put(id, totals);
  Publish(batch.multikey_.empty() ? view_->schema_ : rebind(batch.multikey_),
          std::move(all_totals));
}

// Leaves the layer to any view that a cursor still reads, and goes on with a copy.
void Branch::Unshare() {
  // Counted on copies, since making one orders this after the last reader's release.
  const auto owners = [](const auto& pointer) { return std::shared_ptr(pointer).use_count() - 1; };
  if (layer_ && owners(view_) == 1 && owners(layer_) == 2) return;
  auto copy = std::make_shared<Layer>(*base_, 0);
  for (size_t family = 0; layer_ && family < kFamilyCount; ++family) {
    for (const auto& [key, item] : layer_->index(static_cast<Family>(family))) {
      copy->Set(item->family, key, {}, item->value, {});
    }
  }
  layer_ = std::move(copy);
}

void Branch::Publish(std::shared_ptr<const Schema> schema, TotalsMap totals) {
  view_ = std::make_shared<Snapshot>(base_, layer_, std::move(schema), std::move(totals));
}

}  // namespace underway::store
