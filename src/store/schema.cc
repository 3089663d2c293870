#include "store/schema.h"

#include <algorithm>

#include "engine/key_filters.h"
#include "store/database.h"
#include "store/documents/moved_documents.h"
#include "store/rocks.h"

namespace underway::store {
namespace {

// Calls `visit(rest_of_key, value)` for the present state.
void ForEachUnder(const Database& database, Family family, std::string_view base,
                  const auto& visit) {
  const std::string limit = PrefixEnd(base);
  const rocksdb::Slice bound(limit);
  rocksdb::ReadOptions options = BaseReadOptions();
  options.iterate_upper_bound = &bound;
  const std::unique_ptr<rocksdb::Iterator> entry(
      database.db().NewIterator(options, database.handle(family)));
  for (entry->Seek(base); entry->Valid(); entry->Next()) {
    visit(entry->key().ToStringView().substr(base.size()), entry->value().ToStringView());
  }
  Require(entry->status(), "read the store's records");
}

uint32_t ReadMultikey(const Database& database, Prefix target) {
  uint32_t bits = 0;
  ForEachUnder(database, target.family, PrefixBytes(target) + static_cast<char>(Section::kMultikey),
               [&](std::string_view field, std::string_view /*value*/) { bits |= 1U << field[0]; });
  return bits;
}

std::map<catalog::IndexId, uint32_t> ReadKeptMarks(const Database& database,
                                                   catalog::CollectionId collection) {
  std::map<catalog::IndexId, uint32_t> marks;
  ForEachUnder(database, Family::kMeta, records::MarksBase(collection),
               [&](std::string_view key, std::string_view /*value*/) {
                 const auto [index, bit] = records::DecodeMark(key);
                 marks[index] |= 1U << bit;
               });
  return marks;
}

BoundTarget Bind(const Target& target, const catalog::Collection& definition, const Copy& live,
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
    bound.function =
        target.kind == TargetKind::kLocator
            ? std::make_shared<TargetFunction>(live)
            : std::make_shared<TargetFunction>(target.kind, index ? &index->spec : nullptr);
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

uint64_t CollectionSchema::NewVersion() {
  static std::atomic<uint64_t> last = 0;
  return ++last;
}

CollectionSchema::CollectionSchema(std::shared_ptr<const catalog::Collection> definition_in,
                                   Layout layout_in, const catalog::Catalog& catalog,
                                   const Database& database, const CollectionSchema* earlier,
                                   const MultikeyBits& added)
    : definition(std::move(definition_in)),
      layout(std::move(layout_in)),
      desired{.format = definition->format, .max_cluster_bytes = kMaxClusterBytes},
      writes_for_jobs(earlier != nullptr ? earlier->writes_for_jobs
                                         : std::make_shared<std::atomic<uint64_t>>()) {
  const auto is_reread = [](const auto& each) { return each.second == 0; };
  kept_marks = earlier != nullptr && std::ranges::none_of(added, is_reread)
                   ? earlier->kept_marks
                   : ReadKeptMarks(database, definition->id);
  const auto bind_copy = [&](const Copy& copy, bool live) {
    for (const Target& target : copy.targets) {
      BoundTarget& bound =
          targets.emplace_back(Bind(target, *definition, layout.live, database, earlier));
      bound.live = live;
      const catalog::Index* index = definition->FindIndex(target.index);
      if (target.kind == TargetKind::kIndex && index != nullptr && index->spec.unique) {
        database.key_filters().Want(target.prefix.id);
      }
      for (const auto& [prefix, bits] : added) {
        if (prefix == target.prefix) bound.multikey |= bits;
      }
    }
  };
  bind_copy(layout.live, true);
  static const catalog::Marks none;
  const catalog::Marks* const found = catalog.marks.Find(definition->id);
  const catalog::Marks& logged = found != nullptr ? *found : none;
  const auto add = [&](const catalog::Index& index) {
    const auto bound = std::ranges::find(targets, index.id,
                                         [](const BoundTarget& each) { return each.target.index; });
    if (bound == targets.end() || bound->target.mode != Mode::kDirect) return;
    complete.push_back({&index, bound->target.prefix,
                        bound->multikey | KeptMarks(index.id) | logged.Of(index.id),
                        bound->function->generator()});
    if (index.state == catalog::IndexState::kCommitted) ready.push_back(complete.back());
  };
  std::ranges::for_each(definition->indexes, add);
  std::ranges::for_each(definition->retired, add);
  if (layout.next) bind_copy(*layout.next, false);
  cluster_multikey = targets.front().multikey != 0 ||
                     logged.cluster_paths.contains(layout.live.format.cluster_by) ||
                     (layout.live.format == desired.format && KeptMarks(kClusterMarks) != 0);
  ListUnloggedMarks(logged);
  ListUnfed(earlier);
}

void CollectionSchema::ListUnloggedMarks(const catalog::Marks& logged) {
  unlogged_marks.collection = definition->id;
  const auto add_index = [&](catalog::IndexId index, uint32_t bits) {
    if (definition->FindIndex(index) == nullptr || (bits & ~logged.Of(index)) == 0) return;
    unlogged_marks.indexes[index] |= bits;
  };
  for (const IndexView& index : complete) add_index(index.definition->id, index.multikey);
  for (const auto& [index, bits] : kept_marks) add_index(index, bits);
  const auto add_format = [&](const catalog::Format& format, bool is_marked) {
    if (is_marked && format.version == 2 && !logged.cluster_paths.contains(format.cluster_by))
      unlogged_marks.cluster_paths.insert(format.cluster_by);
  };
  add_format(layout.live.format, cluster_multikey);
  add_format(desired.format, KeptMarks(kClusterMarks) != 0);
}

uint32_t CollectionSchema::KeptMarks(catalog::IndexId index) const {
  const auto found = kept_marks.find(index);
  return found == kept_marks.end() ? 0 : found->second;
}

void CollectionSchema::ListUnfed(const CollectionSchema* earlier) {
  if (desired.format.version == 2 && layout.live.format != desired.format) {
    unfed.emplace_back();
  }
  for (const catalog::Index& index : definition->indexes) {
    if (layout.live.Completes(index.id)) continue;
    Unfed& added = unfed.emplace_back(index.id);
    for (const BoundTarget& bound : targets) {
      if (bound.target.index == index.id) added.function = bound.function;
    }
    for (size_t i = 0; earlier != nullptr && i < earlier->unfed.size(); ++i) {
      if (earlier->unfed[i].index == index.id) added.function = earlier->unfed[i].function;
    }
    if (!added.function)
      added.function = std::make_shared<TargetFunction>(TargetKind::kIndex, &index.spec);
  }
}

void Schema::Put(const std::shared_ptr<const CollectionSchema>& collection) {
  const catalog::Collection& definition = *collection->definition;
  if (const CollectionSchema* old = Find(definition.id)) {
    for (const BoundTarget& bound : old->targets) {
      buffering.Erase(bound.target.prefix.id);
      moved.Erase(bound.target.prefix.id);
      if (!collection->layout.Find(bound.target.prefix)) owners.Erase(bound.target.prefix.id);
    }
  }
  for (const BoundTarget& bound : collection->targets) {
    if (bound.target.mode == Mode::kBuffer || bound.target.frozen)
      buffering.Put(bound.target.prefix.id, {});
    if (!owners.contains(bound.target.prefix.id)) owners.Put(bound.target.prefix.id, definition.id);
  }
  collections.Put(definition.id, collection);
  const Layout& layout = collection->layout;
  if (layout.HasMoved()) {
    moved.Put(layout.live.documents().prefix.id, std::make_shared<MovedDocuments>(layout));
    buffering.Put(layout.next->documents().prefix.id,
                  {});  // Its parts are merged after the switch.
  }
  const auto complete = [&](const catalog::Index& index) {
    return layout.live.Completes(index.id);
  };
  if (layout.next || layout.deferral || layout.live.format != definition.format ||
      !std::ranges::all_of(definition.indexes, complete)) {
    unfinished.Put(definition.id, {});
  } else {
    unfinished.Erase(definition.id);
  }
  with_frontier.Erase(definition.id);
  if (layout.frontier) with_frontier.Put(definition.id, {});
  if (layout.HasUnboundedCopy()) {
    with_unbounded_copy.Put(definition.id, {});
  } else {
    with_unbounded_copy.Erase(definition.id);
  }
  with_unlogged_marks.Erase(definition.id);
  if (!collection->unlogged_marks.empty()) with_unlogged_marks.Put(definition.id, {});
}

void Schema::Erase(catalog::CollectionId id) {
  for (const BoundTarget& bound : Find(id)->targets) {
    owners.Erase(bound.target.prefix.id);
    buffering.Erase(bound.target.prefix.id);
    moved.Erase(bound.target.prefix.id);
  }
  collections.Erase(id);
  unfinished.Erase(id);
  with_frontier.Erase(id);
  with_unbounded_copy.Erase(id);
  with_unlogged_marks.Erase(id);
}

const CollectionSchema* Schema::Find(catalog::CollectionId id) const {
  const auto* found = collections.Find(id);
  return found == nullptr ? nullptr : found->get();
}

std::function<bool(uint32_t)> Schema::UnusedPrefixes(std::set<uint32_t> still_read) const {
  return [next = prefixes.next, owners = owners, still_read = std::move(still_read)](uint32_t id) {
    return id < next && !owners.contains(id) && !still_read.contains(id);
  };
}

std::shared_ptr<const Snapshot> LoadSnapshot(const std::shared_ptr<Database>& database) {
  const auto read = [&](std::string_view key) { return ReadRecord(*database, key); };
  const auto schema = std::make_shared<Schema>();
  const auto catalog = std::make_shared<catalog::Catalog>();
  if (const std::optional<std::string> stored = read(records::kCatalogKey)) {
    *catalog = catalog::Decode(*stored);
    if (catalog::IsHead(*stored)) {
      schema->catalog_form = CatalogForm::kParts;
      ForEachUnder(*database, Family::kMeta, records::kCatalogPartBase,
                   [&](auto key, auto bytes) { catalog::DecodePart(key, bytes, *catalog); });
    }
  }
  schema->catalog = catalog;
  if (const auto stored = read(records::kPrefixesKey)) {
    schema->prefixes = records::DecodePrefixes(*stored);
  }
  const auto add_garbage = [&](Prefix prefix) { schema->garbage.Put(prefix.id, prefix.family); };
  std::ranges::for_each(schema->prefixes.garbage, add_garbage);
  ForEachUnder(*database, Family::kMeta, records::kGarbageBase,
               [&](auto key, auto /*value*/) { add_garbage(records::DecodeGarbage(key)); });
  schema->leftovers = LoadLeftovers(*database);

  TotalsMap totals;
  for (const auto& [ns, definition] : schema->catalog->collections) {
    const std::optional<std::string> layout = read(records::LayoutKey(definition->id));
    if (!layout) Fail(Code::kDataCorruptionDetected, "the store has no layout for {}", ns);
    schema->Put(std::make_shared<CollectionSchema>(definition, records::DecodeLayout(*layout),
                                                   *catalog, *database, nullptr, MultikeyBits()));
    const std::optional<std::string> stored = read(records::TotalsKey(definition->id));
    if (stored) totals.Put(definition->id, records::DecodeTotals(*stored));
  }

  for (const auto& [id, moved] : schema->moved) {
    database->remover().SetFreed(moved->begin(), moved->end());
  }
  database->remover().SetTorn(schema->UnusedPrefixes({}));

  const std::optional<std::string> stored = read(records::kPositionKey);
  const Position position = stored ? records::DecodePosition(*stored) : 0;
  if (stored) schema->history = records::DecodeHistory(*stored);
  const auto starts = std::make_shared<std::vector<HistoryStart>>();
  ForEachUnder(*database, Family::kMeta, records::kHistoryBase,
               [&](auto key, auto id) { starts->push_back(records::DecodeHistoryStart(key, id)); });
  schema->history_starts = starts;
  database->SetOpenedAt(position);
  return std::make_shared<Snapshot>(database, schema, position, totals);
}

}  // namespace underway::store
