#include "command/handlers/prepare_unique.h"

#include <algorithm>

#include "job/engine.h"
#include "member/member.h"
#include "store/store.h"

namespace underway::command {
namespace {

// Members report a change of the catalog as soon as they have applied it.
constexpr std::chrono::seconds kPatience{5};
constexpr std::chrono::milliseconds kRetryInterval{20};
constexpr Code kUnsatisfiableCommitQuorum{278};

struct Attempt {
  void operator()(Call& call) const {
    const auto check = [change = change, &member = call.member()](const catalog::Catalog& catalog) {
      const catalog::Collection* collection = catalog.Find(change.ns);
      const catalog::Index* index = collection ? collection->FindIndex(change.index) : nullptr;
      if (index == nullptr || index->RefusesDuplicates()) return;
      const auto voters =
          std::ranges::count_if(member.replica().status().members, &replica::MemberStatus::voter);
      if (2 * std::ssize(member.jobs().Enforcers(catalog, index->job)) > voters) return;
      Fail(kUnsatisfiableCommitQuorum,
           "prepareUnique needs a majority of members that each have '{}' and every unique index: "
           "wait for their builds, and ask again",
           index->spec.name);
    };
    const auto answered = [attempt = *this](Call& call, const write::ChangeOutcome& outcome) {
      attempt.Answered(call, outcome);
    };
    call.member().writer().Change(change, call.Await<write::ChangeOutcome>(answered),
                                  MayChange(call, change, check));
  }

  void Answered(Call& call, const write::ChangeOutcome& outcome) const {
    if (!outcome.error) {
      call.set_snapshot(call.member().store().Current());
      return next(call, outcome.applied);
    }
    const Code code = outcome.error->code();
    if (code == kUnsatisfiableCommitQuorum && Clock::now() < give_up) {
      return call.WakeAt(Clock::now() + kRetryInterval, *this);
    }
    if ((code == Code::kNamespaceNotFound || code == Code::kIndexNotFound) &&
        Clock::now() < give_up) {
      const auto now = call.member().store().Current();
      const store::CollectionView* renamed = now->FindCollection(collection_id);
      if (renamed != nullptr && renamed->definition().FindIndex(change.index) != nullptr) {
        Attempt again = *this;
        again.change.ns = renamed->definition().ns;
        return again(call);
      }
    }
    throw Error(code == Code::kNotWritablePrimary ? deposed : *outcome.error);
  }

  catalog::CollectionId collection_id;  // It may be renamed before the change is logged.
  catalog::SetUniqueness change;
  Error deposed;
  AfterChange next;
  Deadline give_up = Clock::now() + kPatience;
};

}  // namespace

void PrepareUnique(Call& call, const catalog::Collection& collection, const catalog::Index& index,
                   const Error& deposed, AfterChange next) {
  Attempt{collection.id,
          {collection.ns, index.id, catalog::Uniqueness::kPrepared},
          deposed,
          std::move(next)}(call);
}

}  // namespace underway::command
