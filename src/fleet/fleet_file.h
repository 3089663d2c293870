// A fleet file lists one set's URI on each line. Blank lines and # comments are skipped.
#pragma once

#include <string_view>
#include <vector>

#include "client/uri.h"

namespace underway::fleet {

// Takes UTF-8, with or without a byte-order mark, and any line ends. Throws Code::kFailedToParse,
// naming the line, for anything else, and for a member that two lines name.
std::vector<client::Uri> ParseFleet(std::string_view text);
std::vector<client::Uri> ReadFleet(const std::string& path);

// All of a file or a pipe. Throws if it is larger.
std::string ReadText(const std::string& path, size_t most_mib);

// What to call a set before it has answered.
std::string SetName(const client::Uri& uri);

}  // namespace underway::fleet
