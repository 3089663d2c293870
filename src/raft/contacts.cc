#include "raft/contacts.h"

#include "raft/election.h"
#include "raft/quorum.h"

namespace underway::raft {
namespace {

constexpr size_t kMaxContacts = 4 * kMaxMembers;  // Past this, all are forgotten and heard anew.

}  // namespace

void Contacts::Hear(const MemberId& from, const Message& message, bool other_set) {
  if (contacts_.size() > kMaxContacts) contacts_.clear();
  Contact& contact = contacts_[from];
  contact.heard = context_.now;
  contact.sender = message.sender;
  contact.other_set = other_set;
  if (const auto* reply = std::get_if<VoteReply>(&message.body)) {
    contact.other_seeds = reply->other_seeds;
  }
}

const Contacts::Contact* Contacts::Recent(const MemberId& id) const {
  const auto contact = contacts_.find(id);
  const bool recent = contact != contacts_.end() &&
                      context_.now - contact->second.heard <= context_.limits().election_ticks;
  return recent ? &contact->second : nullptr;
}

void Contacts::Describe(MemberStatus& member) const {
  const auto contact = contacts_.find(member.id);
  member.silent_ticks = context_.now - (contact == contacts_.end() ? 1 : contact->second.heard);
  if (const Contact* recent = Recent(member.id); recent != nullptr && !recent->other_set) {
    member.live = true;
    member.verified = recent->sender.verified;
  }
}

Wait Contacts::Explain(const std::vector<MemberId>& voters, bool forcing) const {
  using Reason = Wait::Reason;
  Ballots present;
  std::vector<MemberId> silent, other_set, other_seeds;
  size_t verified = 0;
  for (const MemberId& voter : voters) {
    const Contact own{.sender = context_.AsSender()};
    const Contact* contact = voter == context_.self() ? &own : Recent(voter);
    if (contact == nullptr) {
      silent.push_back(voter);
    } else if (contact->other_set) {
      other_set.push_back(voter);
    } else {
      if (contact->other_seeds) other_seeds.push_back(voter);
      present[voter] = contact->sender;
      verified += contact->sender.verified;
    }
  }
  if (!forcing && verified >= MajorityOf(voters.size())) return {Reason::kElection};
  if (!other_set.empty()) return {Reason::kOtherSet, other_set};
  if (!forcing && !context_.being_forced()) {
    if (auto lost = LostLogs(voters, present); !lost.empty()) return {Reason::kOperator, lost};
    if (!other_seeds.empty()) return {Reason::kOtherSeeds, other_seeds};
  }
  return {silent.empty() ? Reason::kElection : Reason::kMembers, silent};
}

}  // namespace underway::raft
