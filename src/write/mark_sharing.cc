#include "write/mark_sharing.h"

#include "base/logging.h"
#include "base/set_version.h"
#include "write/services.h"

namespace underway::write {
namespace {

constexpr size_t kCollectionsPerNote = 256;

}  // namespace

MarkSharing::MarkSharing(Services& services) : services_(services) {
  services.replica.OnNote([this](const MemberId& from, std::string_view note) {
    try {
      if (note.starts_with(kMarksNote)) Log(note.substr(kMarksNote.size()));
    } catch (const Error& error) {
      LogWarning("cannot read the marks of {}: {}", from, error.what());
    }
  });
}

void MarkSharing::Tell() {
  if (!services_.replica.AllMembersRead(kSetVersion9)) return;
  const catalog::AddMarks change{services_.store.Current()->UnloggedMarks(kCollectionsPerNote)};
  if (change.by_ns.empty()) return;
  services_.replica.SendToLeader(
      fmt::format("{}{}", kMarksNote, catalog::EncodeChange(change).bytes()));
}

void MarkSharing::Log(std::string_view encoded) {
  catalog::Change change = catalog::DecodeChange(bson::Validate(encoded, bson::kMaxMessageDepth));
  const replica::Replica& replica = services_.replica;
  if (!std::holds_alternative<catalog::AddMarks>(change) || !replica.AllMembersRead(kSetVersion9) ||
      replica.RefusalToGrow() || logging_.exchange(true)) {
    return;
  }
  services_.changes.Add(std::move(change), [this](const ChangeOutcome&) { logging_ = false; });
}

}  // namespace underway::write
