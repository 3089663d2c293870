#include "store/indexes/group_heads.h"

#include "base/coding.h"
#include "base/error.h"
#include "bson/key.h"
#include "bson/key_tags.h"
#include "store/target.h"

namespace underway::store {
namespace {

using engine::Epoch;

constexpr size_t kBaseBytes = sizeof(Prefix::id) + sizeof(Section);
// So that a few deletes do not make a head too short.
constexpr size_t kSpareEntries = 2;
// A kind of head that nobody reads in this many steps is given up.
constexpr Epoch kStepsPerReview = 4096;

size_t KindOf(const GroupHeads::Group& group) {
  return 2 * (group.fields - 1) + (group.forward ? 0 : 1);
}

// The group's key and its kind.
class HeadKey {
 public:
  explicit HeadKey(const GroupHeads::Group& group) : size_(group.key.size() + 1) {
    *CopyBytes(bytes_.data(), group.key) = static_cast<char>(KindOf(group));
  }
  std::string_view view() const { return {bytes_.data(), size_}; }

 private:
  std::array<char, GroupHeads::kMostGroupBytes + 1> bytes_;
  size_t size_;
};

bool IsKept(const GroupHeads::Group& group) {
  return group.fields <= GroupHeads::kMostFields && group.key.size() <= GroupHeads::kMostGroupBytes;
}

// 0 if there is none. An index with fewer fields than another in its slot is read past its last.
size_t FirstFieldSize(std::string_view key) try {
  return key.empty() ? 0 : bson::KeySize(key, bson::tag::IsInverted(key.front()));
} catch (const Error&) {
  return 0;
}

}  // namespace

void Head::Start(Epoch read_at, size_t wanted) {
  bytes_.assign(kEntriesAt, '\0');
  StoreAt(bytes_.data(), read_at);
  bytes_[kWantedAt] = static_cast<char>(std::min(wanted, kMostEntries));
}

void Head::Add(std::string_view key, std::string_view value) {
  PutBytes(bytes_, key);
  PutBytes(bytes_, value);
  ++bytes_[kCountAt];
}

GroupHeads::Slot::Slot() {
  for (std::atomic<Epoch>& each : since) each = kNever;
}

GroupHeads::Slot& GroupHeads::SlotOf(std::string_view key) {
  return slots_[LoadBigEndian32(key.data()) % slots_.size()];
}

Epoch GroupHeads::FollowedSince(const Group& group) {
  return SlotOf(group.key).since[KindOf(group)];
}

void GroupHeads::NoteRead(const Group& group) {
  std::atomic<uint8_t>& read = SlotOf(group.key).read;
  const auto bit = static_cast<uint8_t>(1 << KindOf(group));
  if ((read & bit) != 0) return;
  read |= bit;
  newly_read_ = true;
}

bool GroupHeads::Get(const Group& group, Epoch snapshot, Head& head) {
  if (!IsKept(group)) return false;
  const Epoch since = FollowedSince(group);
  if (snapshot < since || !heads_.Get(HeadKey(group).view(), snapshot, head.bytes_)) return false;
  // Asked again, since the head may be from after a time in which writes were not followed.
  if (Load<Epoch>(head.bytes_.data()) < since || FollowedSince(group) != since) return false;
  NoteRead(group);
  return true;
}

void GroupHeads::Offer(const Group& group, Epoch snapshot, const Head& head) {
  if (!IsKept(group)) return;
  NoteRead(group);
  if (snapshot >= FollowedSince(group))
    heads_.Replace(HeadKey(group).view(), snapshot, head.bytes_);
}

void GroupHeads::Write(std::string_view key, std::optional<std::string_view> value, Epoch step) {
  unsigned followed = SlotOf(key).followed.load(std::memory_order_relaxed);
  if (followed == 0 || static_cast<Section>(key[kBaseBytes - 1]) != Section::kData) return;
  for (size_t fields = 1, size = kBaseBytes; followed != 0; ++fields, followed >>= 2) {
    const size_t field_size = FirstFieldSize(key.substr(size));
    size += field_size;
    if (field_size == 0 || size > kMostGroupBytes) return;
    for (const bool forward : {true, false}) {
      if ((followed & (forward ? 1 : 2)) == 0) continue;
      heads_.Edit(HeadKey({key.substr(0, size), fields, forward}).view(), step,
                  [&](std::string_view head) {
                    return Edited(head, forward, key.substr(kBaseBytes), value);
                  });
    }
  }
}

// Valid until the thread's next call.
std::string_view GroupHeads::Edited(std::string_view head, bool forward, std::string_view key,
                                    std::optional<std::string_view> value) {
  Reader rest(head.substr(Head::kEntriesAt));
  size_t before = 0;
  size_t kept_bytes = Head::kEntriesAt;
  bool replaces = false;
  for (Reader next = rest; !next.done() && !replaces; rest = next) {
    const int order = next.Bytes().compare(key);
    next.Bytes();
    if (forward ? order > 0 : order < 0) break;
    replaces = order == 0;
    if (replaces) continue;
    ++before;
    kept_bytes = head.size() - next.rest().size();
  }
  const bool past_the_head = rest.done() && head[Head::kWholeAt] == 0;
  if (!replaces && (!value || past_the_head)) return head;

  thread_local Head edited;
  edited.bytes_.assign(head.substr(0, kept_bytes));
  edited.bytes_[Head::kCountAt] = static_cast<char>(before);
  const size_t most = static_cast<size_t>(head[Head::kWantedAt]) + kSpareEntries;
  const bool left_out = value && before == most;
  if (value && !left_out) edited.Add(key, *value);
  const std::string_view later = rest.rest();
  for (; !rest.done() && edited.count() < most; ++edited.bytes_[Head::kCountAt]) {
    rest.Bytes();
    rest.Bytes();
  }
  edited.bytes_.append(later.substr(0, later.size() - rest.rest().size()));
  if (left_out || !rest.done()) edited.bytes_[Head::kWholeAt] = 0;
  return edited.bytes_;
}

void GroupHeads::EndStep(Epoch step) {
  const bool reviews = step % kStepsPerReview == 0;
  if (!reviews && !newly_read_) return;
  newly_read_ = false;
  for (Slot& slot : slots_) {
    const uint8_t before = slot.followed;
    const uint8_t now = reviews ? slot.read.exchange(0) : before | slot.read;
    if (now == before) continue;
    slot.followed = now;
    for (size_t kind = 0; kind < kKinds; ++kind) {
      if (((now ^ before) >> kind & 1) != 0)
        slot.since[kind] = (now >> kind & 1) != 0 ? step : kNever;
    }
  }
}

}  // namespace underway::store
