// The words that are too common to index.
#pragma once

#include <string_view>

namespace underway::text {

// Of the language with these two letters: in lower case, with a space between each two.
std::string_view StopWords(std::string_view code);

}  // namespace underway::text
