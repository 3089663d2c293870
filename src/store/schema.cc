#include "store/schema.h"

#include <algorithm>

#include "store/database.h"
#include "store/rocks.h"

namespace underway::store {
namespace {

uint32_t ReadMultikey(const Database& database, Prefix target) {
  const std::string base = PrefixBytes(target) + static_cast<char>(Section::kMultikey);
  const std::string limit = PrefixEnd(base);
  const rocksdb::Slice bound(limit);
  rocksdb::ReadOptions options = BaseReadOptions();
  options.iterate_upper_bound = &bound;
  const std::unique_ptr<rocksdb::Iterator> entry(
      database.db().NewIterator(options, database.handle(target.family)));
  uint32_t bits = 0;
  for (entry->Seek(base); entry->Valid(); entry->Next()) bits |= 1U << entry->key()[base.size()];
  Require(entry->status(), "read an index's multikey fields");
  return bits;
}

BoundTarget Bind(const Target& target, const catalog::Collection& definition,
                 const Database& database, const CollectionSchema* earlier) {
  BoundTarget bound{.target = target};
  if (earlier != nullptr) {
    for (const BoundTarget& known : earlier->targets) {
      if (known.target == target) return known;
      if (known.target.prefix != target.prefix) continue;
      bound.function = known.function;
      bound.buffered = known.buffered;
    }
  }
  if (!bound.function) {
    const catalog::Index* index = definition.FindIndex(target.index);
    CHECK((index != nullptr) == (target.kind == TargetKind::kIndex));
    bound.function = std::make_shared<TargetFunction>(target.kind, index ? &index->spec : nullptr);
  }
  if (target.mode == Mode::kDirect) bound.multikey = ReadMultikey(database, target.prefix);
  return bound;
}

std::optional<std::string> ReadRecord(const Database& database, std::string_view key) {
  std::string value;
  const rocksdb::Status status = database.db().Get({}, database.handle(Family::kMeta), key, &value);
  if (status.IsNotFound()) return std::nullopt;
  Require(status, "read the store's records");
  return value;
}

}  // namespace

CollectionSchema::CollectionSchema(std::shared_ptr<const catalog::Collection> definition_in,
                                   Layout layout_in, const Database& database,
                                   const CollectionSchema* earlier, const MultikeyBits& added)
    : definition(std::move(definition_in)), layout(std::move(layout_in)) {
  const auto bind_copy = [&](const Copy& copy, bool live) {
    for (const Target& target : copy.targets) {
      BoundTarget& bound = targets.emplace_back(Bind(target, *definition, database, earlier));
      bound.live = live;
      for (const auto& [prefix, bits] : added) {
        if (prefix == target.prefix) bound.multikey |= bits;
      }
    }
  };
  bind_copy(layout.live, true);
  for (const catalog::Index& index : definition->indexes) {
    const auto bound = std::ranges::find(targets, index.id,
                                         [](const BoundTarget& each) { return each.target.index; });
    if (bound == targets.end() || bound->target.mode != Mode::kDirect) continue;
    complete.push_back(
        {&index, bound->target.prefix, bound->multikey, bound->function->generator()});
    if (index.state == catalog::IndexState::kCommitted) ready.push_back(complete.back());
  }
  if (layout.next) bind_copy(*layout.next, false);
}

void Schema::BuildLookups() {
  for (size_t i = 0; i < collections.size(); ++i) {
    by_ns.emplace(collections[i]->definition->ns, i);
    by_id.emplace(collections[i]->definition->id, i);
  }
}

const CollectionSchema* Schema::Find(catalog::CollectionId id) const {
  const auto found = by_id.find(id);
  return found == by_id.end() ? nullptr : collections[found->second].get();
}

std::shared_ptr<const Snapshot> LoadSnapshot(const std::shared_ptr<Database>& database) {
  const auto read = [&](std::string_view key) { return ReadRecord(*database, key); };
  const auto schema = std::make_shared<Schema>();
  const std::optional<std::string> catalog = read(records::kCatalogKey);
  schema->catalog =
      std::make_shared<catalog::Catalog>(catalog ? catalog::Decode(*catalog) : catalog::Catalog());
  if (const auto stored = read(records::kPrefixesKey)) {
    schema->prefixes = records::DecodePrefixes(*stored);
  }

  std::vector<Totals> totals;
  for (const auto& [ns, definition] : schema->catalog->collections) {
    const std::optional<std::string> layout = read(records::LayoutKey(definition->id));
    if (!layout) Fail(Code::kDataCorruptionDetected, "the store has no layout for {}", ns);
    schema->collections.push_back(std::make_shared<CollectionSchema>(
        definition, records::DecodeLayout(*layout), *database, nullptr, MultikeyBits()));
    const std::optional<std::string> stored = read(records::TotalsKey(definition->id));
    totals.push_back(stored ? records::DecodeTotals(*stored) : Totals());
  }
  schema->BuildLookups();

  const std::optional<std::string> stored = read(records::kPositionKey);
  const Position position = stored ? records::DecodePosition(*stored) : 0;
  database->SetOpenedAt(position);
  return std::make_shared<Snapshot>(database, schema, position, totals);
}

}  // namespace underway::store
