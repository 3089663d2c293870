// A patch is the result's checksum and size, then splices: how many bytes to keep, how many to
// drop, and the bytes that take their place. What follows the last splice is kept.
#include "effect/patch.h"

#include <algorithm>

#include "base/coding.h"
#include "base/error.h"

namespace underway::effect {
namespace {

class Splicer {
 public:
  explicit Splicer(std::string& out) : out_(out) {}

  // The next stretch of both documents.
  void Add(std::string_view before, std::string_view after) {
    if (before == after) {
      kept_ += before.size();
      return;
    }
    const size_t head = std::ranges::mismatch(before, after).in1 - before.begin();
    before.remove_prefix(head);
    after.remove_prefix(head);
    const size_t tail =
        std::mismatch(before.rbegin(), before.rend(), after.rbegin(), after.rend()).first -
        before.rbegin();
    PutVarint(out_, kept_ + head);
    PutVarint(out_, before.size() - tail);
    PutBytes(out_, after.substr(0, after.size() - tail));
    kept_ = tail;
  }

 private:
  std::string& out_;
  size_t kept_ = 0;
};

// Cuts `rest` off where `value` ends.
std::string_view Through(bson::Value value, std::string_view& rest) {
  const std::string_view taken = rest.substr(0, value.bytes().end() - rest.begin());
  rest.remove_prefix(taken.size());
  return taken;
}

}  // namespace

std::string MakePatch(bson::View before, bson::View after) {
  std::string patch;
  PutFixed<uint64_t>(patch, Checksum(after.bytes()));
  PutVarint(patch, after.bytes().size());
  Splicer splicer(patch);
  std::string_view old_rest = before.bytes();
  std::string_view new_rest = after.bytes();
  // Field by field while the names agree, so that distant changes do not carry what lies between.
  for (auto from = before.begin(), to = after.begin();
       from != before.end() && to != after.end() && from->name == to->name; ++from, ++to) {
    splicer.Add(Through(from->value, old_rest), Through(to->value, new_rest));
  }
  splicer.Add(old_rest, new_rest);
  return patch;
}

bson::Document ApplyPatch(bson::View before, std::string_view patch) {
  Reader in(patch);
  const auto checksum = in.Fixed<uint64_t>();
  std::string after;
  after.reserve(std::min<uint64_t>(in.Varint(), bson::kMaxDocumentBytes));
  std::string_view rest = before.bytes();
  const auto take = [&rest](uint64_t size) {
    const std::string_view taken = rest.substr(0, size);
    rest.remove_prefix(taken.size());
    return taken;
  };
  while (!in.done()) {
    after.append(take(in.Varint()));
    take(in.Varint());
    after.append(in.Bytes());
  }
  after.append(rest);
  if (Checksum(after) != checksum) {
    Fail(Code::kDataCorruptionDetected, "the log changes a document that differs from the store's");
  }
  return bson::Document(std::move(after));
}

}  // namespace underway::effect
