#include "mirror/write_results.h"

#include "bson/fields.h"

namespace underway::mirror {

void WriteResults::Copy(Link& source, Link& target) {
  bson::Document page;
  do {
    page = source.Run("admin", Command("exportWriteResults", 1).Add("from", page["next"]).Finish());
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
