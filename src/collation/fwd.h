// For headers that only hold a collator. See collator.h.
#pragma once

namespace underway::collation {
class Collator;
}
