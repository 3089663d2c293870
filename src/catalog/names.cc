#include "catalog/change.h"

namespace underway::catalog {
namespace {

constexpr size_t kMaxDatabaseBytes = 63;
constexpr size_t kMaxNamespaceBytes = 255;
constexpr size_t kMaxClusterPathBytes = 255;

using namespace std::string_view_literals;

}  // namespace

bool IsReserved(std::string_view ns) {
  return ns.starts_with("config.") || ns.starts_with("local.");
}

void CheckNamespace(std::string_view ns) {
  const size_t dot = ns.find('.');
  const std::string_view database = ns.substr(0, dot);
  if (database.empty() || database.size() > kMaxDatabaseBytes ||
      database.find_first_of("/\\ \"$\0"sv) != std::string_view::npos) {
    Fail(Code::kInvalidNamespace, "a database name has 1 to {} bytes, and none of /\\. \"$",
         kMaxDatabaseBytes);
  }
  const std::string_view name = dot == std::string_view::npos ? "" : ns.substr(dot + 1);
  if (name.empty() || name.front() == '.' ||
      name.find_first_of("$\0"sv) != std::string_view::npos) {
    Fail(Code::kInvalidNamespace, "a collection name cannot be empty, begin with '.' or hold '$'");
  }
  if (ns.size() > kMaxNamespaceBytes) {
    Fail(Code::kInvalidNamespace, "a namespace has at most {} bytes", kMaxNamespaceBytes);
  }
  if (name.starts_with("system.")) {
    Fail(Code::kInvalidNamespace, "'{}' is reserved: system collections are not supported", ns);
  }
}

bool IsPlainPath(std::string_view path) {
  const std::string framed = fmt::format(".{}.", path);
  return path.size() <= kMaxClusterPathBytes && framed.find("..") == std::string::npos &&
         framed.find(".$") == std::string::npos && framed.find('\0') == std::string::npos;
}

void CheckFormat(const Format& format) {
  if (format.version < 1 || format.version > kNewestFormat) {
    Fail(Code::kInvalidOptions, "storage format {} is unknown: this release has 1 to {}",
         format.version, kNewestFormat);
  }
  if (format.version == 1) {
    if (!format.cluster_by.empty()) Fail(Code::kInvalidOptions, "format 1 has no cluster field");
    return;
  }
  if (!IsPlainPath(format.cluster_by)) {
    Fail(Code::kInvalidOptions, "format 2 needs a field to cluster by, such as 'firm', not '{}'",
         format.cluster_by);
  }
}

}  // namespace underway::catalog
