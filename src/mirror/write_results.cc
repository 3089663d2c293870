#include "mirror/write_results.h"

#include "bson/record.h"

namespace underway::mirror {

void WriteResults::Copy(Link& source, Link& target, const Scope& scope) {
  if (!source.set().is_underway || !target.set().is_underway) return;
  bson::Document page;
  do {
    bson::Builder ask = Command("exportWriteResults", 1);
    bson::record::Put(ask.Add("from", page["next"]), "scope", scope);
    page = source.Run("admin", ask.Finish());
    std::vector<uint64_t> sums;
    bson::Builder command;
    command.OpenArray("importWriteResults");
    for (const bson::Element& result : bson::ToArray(bson::Field(page, "results"))) {
      const uint64_t sum = Checksum(result.value.bytes());
      if (copied_.contains(sum)) continue;
      sums.push_back(sum);
      command.Push(result.value);
    }
    if (!sums.empty()) target.Run("admin", command.Close().Finish());
    copied_.insert(sums.begin(), sums.end());
  } while (!page["next"].missing());
}

}  // namespace underway::mirror
