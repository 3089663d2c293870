// The entries of a text index, which are stored on disk. A document has one for each of its terms.
//
//   key    the fields before the text, then the term as a string
//   hint   the fields after the text as a document, if they are short; then the term's score
//
// So the entries of one term are in the order of their documents, and a search merges them.
#pragma once

#include <string_view>

#include "base/coding.h"
#include "bson/value.h"

namespace underway::index {

struct TextHint {
  static TextHint Decode(std::string_view hint) {
    const std::string_view suffix = hint.substr(0, hint.size() - sizeof(double));
    return {suffix, Load<double>(suffix.end())};
  }

  std::string_view suffix;  // Empty if the document must be read instead.
  double score;
};

// Whether a suffix has the top-level field `name`, under this stored key.
bool IsInSuffix(bson::View key, std::string_view name);

}  // namespace underway::index
