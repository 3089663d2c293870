// What the catalog's write blocks mean for the statements and documents of one collection.
//
// A firm that has moved leaves a block behind, which is its departure. From then on its documents
// here are stale, and later they are gone. So a request that names the firm is refused, and a read
// that does not is answered as if they had gone already: see departed.h.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"
#include "filter/filter.h"

namespace underway::query {

// Immutable, and cheap to copy. Each check throws Code::kUserWritesBlocked.
class Blocks {
 public:
  Blocks() = default;
  Blocks(const catalog::Catalog& catalog, std::string_view ns);

  bool CoverAll() const { return parsed_ && parsed_->cover_all; }
  bool Cover(bson::View document) const {
    return parsed_ && (parsed_->cover_all || parsed_->any.filter.Matches(document));
  }

  // Of a write, whatever it matches: its client must not take a firm that has left for one with
  // no documents. A pass that no block has is refused too, since its mirror has been replaced.
  void CheckStatement(const filter::Filter& filter, std::string_view pass) const {
    if (parsed_ || !pass.empty()) JudgeStatement(filter, pass);
  }
  // Of a document as it is before a write, or after.
  void CheckDocument(std::optional<bson::View> document, std::string_view pass) const {
    if (document && Cover(*document)) JudgeDocument(*document, pass);
  }

  bool HasDepartures() const { return parsed_ && !parsed_->departures.empty(); }
  // Refuses a filter that asks for a departed firm by its value, even among others.
  void RefuseDeparted(const filter::Filter& filter) const {
    if (HasDepartures()) JudgeNames(filter.root(), "");
  }
  // Matches what departed firms have left here. Null if that is nothing.
  const filter::Filter* Remains() const {
    return parsed_ && !parsed_->remains.spec.empty() ? &parsed_->remains.filter : nullptr;
  }

 private:
  struct Block {
    const catalog::WriteBlock* definition;
    std::string pass;
    bson::Document spec;
    filter::Filter where;
  };
  // One list of values for each path, so that other firms pay little for many blocks.
  struct AnyOf {
    void Parse(const std::vector<const Block*>& blocks);

    bson::Document spec;
    filter::Filter filter;
  };
  // Each has its key in the collection.
  using Definitions = std::vector<std::pair<const catalog::WriteBlock*, std::string_view>>;
  // Shared by all collections that have the same blocks and keys.
  struct Parsed {
    Parsed(const catalog::Catalog& catalog, std::string_view ns, const Definitions& definitions);

    decltype(catalog::Catalog::write_blocks) all;  // Keeps the definitions at their addresses.
    std::vector<Block> blocks;
    bool cover_all = false;
    AnyOf any;
    AnyOf remains;
    // By path, and then in order of value.
    std::map<std::string_view, std::vector<const Block*>> departures;
  };

  static bson::Value FirmOf(const Block* block) { return block->spec.view().front().value; }
  void JudgeStatement(const filter::Filter& filter, std::string_view pass) const;
  void JudgeDocument(bson::View document, std::string_view pass) const;
  void JudgeNames(const filter::Node& node, std::string_view parent) const;
  void JudgeValue(std::string_view path, bson::Value value,
                  const collation::Collator* collator) const;

  std::shared_ptr<const Parsed> parsed_;  // Null if there are none.
};

}  // namespace underway::query
