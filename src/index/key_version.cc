#include "index/key_version.h"

#include "collation/collator.h"
#include "text/language.h"

namespace underway::index {

std::string KeyVersion(const catalog::IndexSpec& spec) {
  if (!spec.text.empty()) return text::Version();
  return spec.collator != nullptr ? spec.collator->KeyVersion() : "";
}

}  // namespace underway::index
