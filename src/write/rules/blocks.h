// Applies the catalog's write blocks. Only the leader does, before it logs a write.
//
// Invariant: a change of a block redefines every collection that it covers. So a write is judged by
// the blocks in force at its own place in the log.
#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "catalog/change.h"
#include "filter/filter.h"

namespace underway::write {

// The blocks on one collection. Immutable. Each check throws Code::kUserWritesBlocked.
class Blocks {
 public:
  Blocks(const catalog::Catalog& catalog, std::string_view ns);
  Blocks(const Blocks&) = delete;
  Blocks& operator=(const Blocks&) = delete;

  bool CoverAll() const { return parsed_ && parsed_->cover_all; }
  bool Cover(bson::View document) const {
    return parsed_ && (parsed_->cover_all || parsed_->any.Matches(document));
  }

  // Of a statement, whatever it matches: its client must not take a firm that has left for one with
  // no documents. A pass that no block has is refused too, since its mirror has been replaced.
  void CheckStatement(const filter::Filter& filter, std::string_view pass) const {
    if (parsed_ || !pass.empty()) JudgeStatement(filter, pass);
  }
  // Of a document as it is before a write, or after.
  void CheckDocument(std::optional<bson::View> document, std::string_view pass) const {
    if (document && Cover(*document)) JudgeDocument(*document, pass);
  }

 private:
  struct Block {
    const catalog::WriteBlock* definition;
    std::string pass;
    filter::Filter where;
  };
  // Shared by all collections that have the same blocks.
  using Definitions = std::vector<const catalog::WriteBlock*>;
  struct Parsed {
    Parsed(const catalog::Catalog& catalog, const Definitions& definitions);

    decltype(catalog::Catalog::write_blocks) all;  // Keeps the definitions at their addresses.
    std::vector<Block> blocks;
    bool cover_all = false;
    // One list of values for each path, so that other firms' writes pay little for many blocks.
    bson::Document any_spec;
    filter::Filter any;
  };

  void JudgeStatement(const filter::Filter& filter, std::string_view pass) const;
  void JudgeDocument(bson::View document, std::string_view pass) const;

  std::shared_ptr<const Parsed> parsed_;  // Null if there are none.
};

// Throws Code::kUserWritesBlocked if a client with this pass, or with none, may not make the
// change.
void CheckBlocks(const catalog::Catalog& catalog, const catalog::Change& change,
                 std::string_view pass);

}  // namespace underway::write
