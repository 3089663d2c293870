// The filter of a partial index. Immutable, and shared by all indexes that have it.
//
// Invariant: the filters that a process keeps parsed fit in kMaxDefinitionsBytes. Earlier releases
// accepted more, and those are parsed at each use.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "bson/value.h"
#include "expr/field_set.h"
#include "filter/filter.h"

namespace underway::index {

class PartialFilter {
 public:
  // While one exists, its filters share one pass when this thread matches that document. It is
  // for a stored document, which may be older than its indexes, so that no limit bounds its cost.
  class Together {
   public:
    // `filter_of` gives the filter of each of `indexes`, or null.
    Together(std::optional<bson::View> document, const auto& indexes, const auto& filter_of) {
      if (!document || document->bytes().size() < kLeastBytes) return;
      for (const auto& index : indexes) Add(filter_of(index));
      Begin(*document);
    }
    ~Together() {
      if (begun_) End();
    }
    Together(const Together&) = delete;
    Together& operator=(const Together&) = delete;

   private:
    friend class PartialFilter;
    static constexpr size_t kLeastBytes = 256 << 10;

    void Add(const PartialFilter* filter);
    void Begin(bson::View document);
    static void End();
    std::optional<bool> Matches(const filter::Node& root, bson::View document);

    bool begun_ = false;
    std::string_view document_;
    std::vector<const filter::Node*> roots_;
    std::vector<bool> answers_;  // Empty until one is wanted.
  };

  static std::shared_ptr<const PartialFilter> For(bson::View spec,
                                                  const collation::Collator* collator = nullptr);

  explicit PartialFilter(bson::View spec, const collation::Collator* collator = nullptr);
  ~PartialFilter();
  PartialFilter(const PartialFilter&) = delete;
  PartialFilter& operator=(const PartialFilter&) = delete;

  // No request's limits cut it short.
  bool Matches(bson::View document) const;
  // Bounds the work of Matches without doing it, as bytes of index entries that take as long.
  size_t CostOf(bson::View document) const;
  // Likewise for its comparisons of strings. See collation/work.h.
  size_t CollationWork(bson::View document) const;

  // It borrows from this object.
  std::shared_ptr<const filter::Filter> Parsed() const;
  // The whole document, unless it is kept parsed.
  const expr::FieldSet& fields() const { return fields_; }

 private:
  size_t BytesVisited(bson::View document) const;

  const bson::Document spec_;
  const collation::Collator* const collator_;
  std::shared_ptr<const filter::Filter> kept_;
  size_t conditions_ = 0;
  size_t operands_work_ = 0;  // Of its long strings.
  expr::FieldSet fields_;
};

}  // namespace underway::index
