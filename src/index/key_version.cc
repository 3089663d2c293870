#include "index/key_version.h"

#include <algorithm>

#include "collation/collator.h"
#include "text/language.h"

namespace underway::index {
namespace {

bool HasStringPastAscii(bson::Value value) {
  if (value.is(bson::Type::kDocument) || value.is(bson::Type::kArray)) {
    return std::ranges::any_of(value.AsView(), HasStringPastAscii, &bson::Element::value);
  }
  return collation::HasString(value) &&
         std::ranges::any_of(value.AsString(), [](unsigned char byte) { return byte >= 0x80; });
}

// Release 0.6.0 judged a partial filter by ICU's own comparison, unless the collation was shifted
// or backwards. That differs from the order of keys under these options, and for some marks.
bool HeldOtherDocuments(bson::View filter, bson::View collation) {
  if (collation["backwards"].AsBool() || collation["alternate"].AsString() == "shifted") {
    return false;
  }
  const bool differs = collation["numericOrdering"].AsBool() ||
                       collation["normalization"].AsBool() || collation["strength"].AsInt32() == 5;
  return differs ? collation::HasString(filter.AsDocument())
                 : HasStringPastAscii(filter.AsDocument());
}

}  // namespace

std::string KeyVersion(const catalog::IndexSpec& spec) {
  if (!spec.text.empty()) return text::Version();
  if (spec.collator == nullptr) return "";
  const bool refiltered =
      spec.partial_filter && HeldOtherDocuments(*spec.partial_filter, spec.collator->spec());
  return spec.collator->KeyVersion() + (refiltered ? ", filter 2" : "");
}

}  // namespace underway::index
