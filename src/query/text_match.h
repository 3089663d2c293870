// What a filter's $text means in one collection.
//
// Invariant: that depends only on the catalog's committed text index, and not on whether this
// member has built it. So every member gives the same answer, or the same error.
#pragma once

#include <memory>

#include "catalog/catalog.h"
#include "filter/filter.h"

namespace underway::text {
class Search;
}

namespace underway::query {

class TextMatch {
 public:
  // Borrows the bytes of `filter`, which has $text. Throws if the collection is null or has no text
  // index, or if the search is malformed.
  TextMatch(const filter::Filter& filter, const catalog::Collection* collection);

  // Throws as the constructor does.
  static const catalog::Index& IndexOf(const catalog::Collection* collection);

  // The whole filter, which can now test a document by itself.
  const filter::Filter& filter() const { return filter_; }
  const text::Search& search() const { return *search_; }
  // 0 if the document does not match $text.
  double Score(bson::View document) const;

 private:
  std::shared_ptr<const text::Search> search_;
  filter::Filter filter_;
};

}  // namespace underway::query
