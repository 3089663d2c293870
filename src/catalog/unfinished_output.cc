#include "catalog/unfinished_output.h"

#include <fmt/format.h>

#include <charconv>

namespace underway::catalog {
namespace {

constexpr std::string_view kPrefix = "tmp.underway_out.";

}  // namespace

std::optional<UnfinishedOutput> UnfinishedOutput::Parse(std::string_view name) {
  if (!name.starts_with(kPrefix)) return std::nullopt;
  uint64_t term = 0, id = 0;
  std::from_chars(name.begin() + kPrefix.size(), name.end(), term);
  std::from_chars(name.begin() + name.rfind('.') + 1, name.end(), id, 16);
  UnfinishedOutput output{Term(term), id};
  if (const size_t dash = name.rfind('-'); dash != std::string_view::npos)
    std::from_chars(name.begin() + dash + 1, name.end(), output.destination.emplace(), 16);
  return output.Name() == name ? std::optional(output) : std::nullopt;
}

std::string UnfinishedOutput::Name() const {
  return fmt::format("{}{}.{:016x}{}", kPrefix, term.number(), id,
                     destination ? fmt::format("-{:016x}", *destination) : "");
}

}  // namespace underway::catalog
