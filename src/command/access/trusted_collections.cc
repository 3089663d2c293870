#include "command/access/trusted_collections.h"

#include <set>

#include "auth/dumped_user.h"
#include "command/cursors/change_streams.h"
#include "command/service.h"
#include "command/table.h"
#include "member/member.h"
#include "store/snapshot.h"
#include "store/store.h"

namespace underway::command {
namespace {

using auth::kAdminDatabase;
using auth::Level;

constexpr size_t kMaxIdBytes = 512;

// Any text may be a name, whatever stages there are now or later.
class Search {
 public:
  explicit Search(const catalog::Catalog& catalog) : catalog_(catalog) {}

  bool Reaches(bson::View body) {
    for (pending_ = {body}; !pending_.empty();) {
      const bson::View next = pending_.back();
      pending_.pop_back();
      if (Names(next)) return true;
    }
    return false;
  }

 private:
  bool Names(bson::View document) {
    constexpr size_t kMaxNameBytes = 1024;
    for (const auto& [name, value] : document) {
      if (value.is(bson::Type::kDocument) || value.is(bson::Type::kArray)) {
        if (Names(value.AsView())) return true;
      } else if (value.is(bson::Type::kString) && value.AsString().size() <= kMaxNameBytes) {
        const std::string ns = fmt::format("{}.{}", kAdminDatabase, value.AsString());
        if (IsTrusted(ns)) return true;
        const auto* view = catalog_.views.Find(ns);
        if (view != nullptr && views_.insert(ns).second) pending_.push_back(*view);
      }
    }
    return false;
  }

  const catalog::Catalog& catalog_;
  std::set<std::string> views_;
  std::vector<bson::View> pending_;
};

void NoteStaged(Call& call) {
  std::vector<std::string> ids;
  for (const bson::View user : call.request().batch) {
    if (!user["db"].is(bson::Type::kString) || !user["user"].is(bson::Type::kString)) continue;
    std::string id = auth::User::Id(user["db"].AsString(), user["user"].AsString());
    if (id.size() <= kMaxIdBytes && ids.size() < auth::kMaxUsers) ids.push_back(std::move(id));
  }
  call.service().users().staged().Add(std::move(ids));
}

}  // namespace

bool IsTrusted(std::string_view ns) {
  return ns.starts_with("admin.tempusers") || ns.starts_with("admin.temproles") ||
         ns.starts_with("admin.underway_mirror");
}

void GuardTrusted(Call& call) {
  const Request& request = call.request();
  if (OpensChangeStream(request)) return;
  const Kind kind = request.command->kind;
  const bson::Value first = request.body.front().value;
  const bool is_named = first.is(bson::Type::kString) &&
                        IsTrusted(fmt::format("{}.{}", kAdminDatabase, first.AsString()));
  if (is_named) {
    const bool reads = kind == Kind::kRead || kind == Kind::kInspect;
    call.Require(reads ? Level::kBackup : Level::kAdmin, kAdminDatabase);
    if (request.command->name == "insert") NoteStaged(call);
  } else if ((kind != Kind::kLocal && kind != Kind::kWrite) ||
             request.command->name == "aggregate") {
    const auto snapshot = call.member().store().Current();
    if (snapshot && Search(snapshot->catalog()).Reaches(request.body))
      call.Require(Level::kBackup, kAdminDatabase);
  }
}

void RequireChangeOfTrusted(const Call& call, std::string_view ns) {
  if (IsTrusted(ns)) call.Require(Level::kAdmin, kAdminDatabase);
}

}  // namespace underway::command
