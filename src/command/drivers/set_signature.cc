#include "command/drivers/set_signature.h"

#include <algorithm>

#include "base/coding.h"
#include "bson/fields.h"

namespace underway::command {
namespace {

constexpr size_t kHashBytes = 20;  // As in MongoDB. It holds the voters, and then zeros.

int64_t HashOf(const std::string& set_id) {
  return set_id.empty() ? 0 : static_cast<int64_t>(Checksum(set_id, 1));
}

}  // namespace

int64_t SetHash(const replica::Status& status) { return HashOf(status.set_id); }

int64_t FormerSetHash(const replica::Status& status) { return HashOf(status.former_set_id); }

SetSignature::SetSignature(const replica::Status& status)
    : set_hash_(SetHash(status)), former_set_hash_(FormerSetHash(status)) {
  std::string hash;
  for (const replica::MemberStatus& member : status.members) {
    if (!member.voter) continue;
    voters_.push_back(std::max<uint16_t>(1, static_cast<uint16_t>(Checksum(member.id))));
    PutFixed(hash, voters_.back());
  }
  hash.resize(kHashBytes);
  document_ = bson::Builder().Add("hash", bson::Binary{hash}).Add("keyId", set_hash_).Finish();
}

bool SetSignature::IsOfOtherSet(bson::View signature) const {
  if (signature.bytes() == document_.bytes()) return false;
  // Releases before 0.5 sign with zeros.
  const int64_t set_hash = bson::Optional(signature, "keyId", bson::ToInteger).value_or(0);
  if (set_hash == 0 || set_hash == set_hash_ || set_hash == former_set_hash_ || set_hash_ == 0)
    return false;
  Reader hash(ToBinary(Field(signature, "hash")).substr(0, kHashBytes));
  size_t theirs = 0, shared = 0;
  while (hash.rest().size() >= sizeof(uint16_t)) {
    const auto voter = hash.Fixed<uint16_t>();
    theirs += voter != 0;
    shared += std::ranges::find(voters_, voter) != voters_.end();
  }
  return 2 * shared <= theirs;
}

}  // namespace underway::command
