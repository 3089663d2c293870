#include "raft/contacts.h"

#include "raft/quorum.h"

namespace underway::raft {
namespace {

constexpr size_t kMaxContacts = 4 * kMaxMembers;  // Past this, all are forgotten and heard anew.

}  // namespace

void Contacts::Hear(const MemberId& from, const Message& message, bool other_set) {
  if (contacts_.size() > kMaxContacts) contacts_.clear();
  Contact& contact = contacts_[from];
  contact.heard = node_.now;
  contact.sender = message.sender;
  contact.other_set = other_set;
  if (const auto* reply = std::get_if<VoteReply>(&message.body)) {
    contact.other_seeds = reply->other_seeds;
  }
}

const Contacts::Contact* Contacts::Recent(const MemberId& id) const {
  const auto contact = contacts_.find(id);
  const bool recent = contact != contacts_.end() &&
                      node_.now - contact->second.heard <= node_.limits().election_ticks;
  return recent ? &contact->second : nullptr;
}

void Contacts::Describe(MemberStatus& member) const {
  if (const Contact* recent = Recent(member.id); recent != nullptr && !recent->other_set) {
    member.live = true;
    member.verified = recent->sender.verified;
  }
}

bool Contacts::SeedsAgreeOn(uint64_t set_id) const {
  const std::vector<MemberId>& seeds = node_.options.seeds;
  const size_t agree = std::ranges::count_if(seeds, [&](const MemberId& seed) {
    const Contact* contact = Recent(seed);
    return contact != nullptr && contact->sender.set_id == set_id;
  });
  return agree > 0 && agree >= std::min(MajorityOf(seeds.size()), seeds.size() - 1);
}

std::vector<MemberId> Contacts::Absent(std::vector<MemberId> members) const {
  std::erase_if(members, [&](const MemberId& member) {
    const Contact* contact = Recent(member);
    return member == node_.self() || (contact != nullptr && !contact->other_set);
  });
  return members;
}

Wait Contacts::Explain(const Election& election) const {
  using Reason = Wait::Reason;
  const std::vector<MemberId> voters = election.Voters();
  const bool forcing = election.forcing();
  Ballots present;
  std::vector<MemberId> other_set, other_seeds;
  size_t verified = 0;
  for (const MemberId& voter : voters) {
    const Contact own{.sender = node_.AsSender()};
    const Contact* contact = voter == node_.self() ? &own : Recent(voter);
    if (contact == nullptr) continue;
    if (contact->other_set) {
      other_set.push_back(voter);
    } else {
      if (contact->other_seeds) other_seeds.push_back(voter);
      present[voter] = contact->sender;
      verified += contact->sender.verified;
    }
  }
  if (!forcing && verified >= MajorityOf(voters.size())) return {Reason::kElection};
  if (!other_set.empty()) return {Reason::kOtherSet, other_set};
  if (!forcing && !node_.being_forced()) {
    if (auto others = election.OfOtherHistory(); !others.empty()) {
      return {Reason::kOtherHistory, others};
    }
    if (auto holders = election.Holders(); !holders.empty()) return {Reason::kHolders, holders};
    if (auto lost = LostLogs(voters, present); !lost.empty()) return {Reason::kOperator, lost};
    if (!other_seeds.empty()) return {Reason::kOtherSeeds, other_seeds};
  }
  if (auto absent = Absent(election.Everyone()); !absent.empty()) return {Reason::kMembers, absent};
  const std::vector<MemberId> absent = Absent(election.Witnesses());
  return {absent.empty() ? Reason::kElection : Reason::kWitnesses, absent};
}

}  // namespace underway::raft
