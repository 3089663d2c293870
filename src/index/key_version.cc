#include "index/key_version.h"

#include "collation/collator.h"

namespace underway::index {

std::string KeyVersion(const catalog::IndexSpec& spec) {
  return spec.collator != nullptr ? spec.collator->KeyVersion() : "";
}

}  // namespace underway::index
