// How a set's schema differs from the wanted one, as the changes that would close the gap. No I/O.
//
// Invariants: no change drops a collection, or touches one that the wanted schema does not name.
// An index that queries can use is dropped only after it has been hidden, unless it stands in the
// way of a wanted one.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "fleet/schema.h"

namespace underway::fleet {

struct Change {
  // In the order in which they are made.
  enum class Kind : uint8_t {
    kImpossible,  // `text` says why.
    kCreate,      // A collection.
    kAbort,       // The build of a successor that is not wanted.
    kClear,       // Drops an index at once.
    kMigrate,
    kBuild,
    kReplace,
    kAlter,  // Whether an index is hidden, and when it expires documents.
    kOptions,
    kView,
    kDropView,
    kHide,
    kStatement,  // An update or a delete.
    kOther,      // What only an older command does, and no request can feel.
    kDrop,       // After the soak.
  };

  // Whether requests could suffer from it, and there are any that it could touch.
  bool NeedsSoak() const;

  Kind kind = Kind::kImpossible;
  std::string ns;
  std::string text;  // For people.
  // The state that it leads to. It is the same for every set, whatever that set has now.
  std::string goal;
  std::optional<catalog::IndexSpec> index;  // As it will be.
  std::optional<catalog::IndexSpec> old;    // As it is.
  const collation::Collator* inherited = nullptr;
  catalog::Format format;
  bson::Document fields;    // A collection's options, a view's definition, or a filter.
  bson::Document previous;  // The options or the view as they are. Empty if there is no such view.
  int64_t job = 0;          // To abort first.
  bool joins = false;       // It is under way, and only has to be waited for.
  bool fresh = false;       // Its collection is yet to be created.
  bool updates = false;     // Of a statement.

  // What needs consent, if the set's data bears it out.
  bool loses_uniqueness = false;
  bool drops_visible = false;
  bool expires = false;
};
using Changes = std::vector<Change>;

std::vector<std::string> Texts(const Changes& changes);

Changes Diff(const Schema& wanted, const Schema& present);

// The part of Diff that concerns one index. Without `wanted` it is dropped.
Changes DiffIndex(const std::string& ns, const std::string& name,
                  const std::optional<catalog::IndexSpec>& wanted, const Collection& present);
Change Impossible(const std::string& ns, std::string_view why);
// Builds it, whatever the collection has.
Change Build(const std::string& ns, const catalog::IndexSpec& wanted, const Collection& present);
std::optional<Change> DiffFormat(const std::string& ns, const catalog::Format& wanted,
                                 const Collection& present);

// Takes back as much of `tried` as can be at once, and without loss: it hides new indexes, shows
// hidden ones, and restores options and views.
Changes Undo(const Changes& tried);

}  // namespace underway::fleet
