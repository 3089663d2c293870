#include "command/handlers/member_documents.h"

#include "base/error.h"
#include "bson/compare.h"
#include "bson/fields.h"
#include "bson/json.h"
#include "command/request.h"
#include "expr/number.h"
#include "tls/address.h"

namespace underway::command {
namespace {

constexpr double kMaxPriority = 1000;
constexpr size_t kMaxTagBytes = 1024;

// A configuration may repeat these values, and give no others.
bson::View FixedFields() {
  static const bson::Document fields =
      bson::FromJson(R"({"arbiterOnly": false, "buildIndexes": true, "secondaryDelaySecs": 0})");
  return fields;
}

std::map<std::string, std::string> ParseTags(bson::View document) {
  if (document.bytes().size() > kMaxTagBytes) {
    Fail(Code::kInvalidReplicaSetConfig, "a member's tags may take {} bytes", kMaxTagBytes);
  }
  std::map<std::string, std::string> tags;
  for (const bson::Element& tag : document) {
    if (!tags.emplace(tag.name, ToString(tag)).second) {
      Fail(Code::kInvalidReplicaSetConfig, "the tag '{}' is given twice", tag.name);
    }
  }
  return tags;
}

}  // namespace

raft::ConfigMember ParseMember(bson::View member) {
  CheckText(Field(member, "host"));
  raft::ConfigMember parsed{MemberId(ToString(Field(member, "host")))};
  tls::SplitAddress(parsed.id);
  const auto require = [&](bool holds, std::string_view rule) {
    if (!holds) Fail(Code::kInvalidReplicaSetConfig, "{}: {}", parsed.id, rule);
  };
  raft::Placement& placement = parsed.placement;
  for (const bson::Element& field : member) {
    if (field.name == "priority") {
      placement.priority = field.value.IsNumber() ? expr::Number(field.value).ToDouble() : -1;
      require(placement.priority >= 0 && placement.priority <= kMaxPriority,
              "priority must be a number from 0 to 1000");
    } else if (field.name == "votes") {
      const int64_t votes = ToInteger(field);
      require(votes == 0 || votes == 1, "votes must be 0 or 1");
      parsed.voting = votes == 0 ? raft::VotingRole::kLearner : raft::VotingRole::kVoter;
    } else if (field.name == "hidden") {
      placement.hidden = ToBool(field);
    } else if (field.name == "tags") {
      CheckText(field);
      placement.tags = ParseTags(ToDocument(field));
    } else if (field.name != "_id" && field.name != "host") {
      const bson::Value only = FixedFields()[field.name];
      if (!only.missing() && bson::Compare(field.value, only) == 0) continue;
      Unsupported(fmt::format("a member with {}: {}", field.name, bson::ToJson(field.value)));
    }
  }
  if (placement.priority > 0) {
    require(!placement.hidden, "priority must be 0 for a hidden member");
    require(parsed.voting == raft::VotingRole::kVoter, "priority must be 0 when votes is 0");
  }
  return parsed;
}

void AddMemberConfiguration(bson::Builder& out, const replica::MemberStatus& member) {
  out.Add("host", member.id).AddAll(FixedFields());
  out.Add("hidden", member.placement.hidden).Add("priority", member.placement.priority);
  AddTags(out, member.placement);
  out.Add("votes", member.learner ? 0 : 1);
}

void AddTags(bson::Builder& out, const raft::Placement& placement) {
  out.Open("tags");
  for (const auto& [name, value] : placement.tags) out.Add(name, value);
  out.Close();
}

}  // namespace underway::command
