#include "cli/set_configuration.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "bson/fields.h"
#include "client/jobs.h"

namespace underway::cli {

std::string ConfiguredMember::Text() const {
  std::vector<std::string> settings;
  if (!votes) settings.emplace_back("no vote");
  if (hidden) settings.emplace_back("hidden");
  if (settings.empty() && priority != 1) settings.push_back(fmt::format("priority {}", priority));
  for (const auto& [tag, value] : tags) settings.push_back(fmt::format("{}={}", tag, value));
  return settings.empty() ? host : fmt::format("{} ({})", host, fmt::join(settings, ", "));
}

SetConfiguration SetConfiguration::Read(client::Client& client, const std::string& address) {
  const bson::Document reply =
      client.RunOn(address, "admin", client::Command("replSetGetConfig", 1).Finish());
  const bson::View config = ToDocument(bson::Field(reply, "config"));
  SetConfiguration result{std::string(ToString(Field(config, "_id"))),
                          ToInteger(Field(config, "version"))};
  for (const bson::Element& element : ToArray(Field(config, "members"))) {
    const bson::View member = ToDocument(element);
    result.members.push_back({.host = std::string(ToString(Field(member, "host"))),
                              .priority = client::NumberIn(member, "priority"),
                              .votes = ToBool(Field(member, "votes")),
                              .hidden = ToBool(Field(member, "hidden"))});
    for (const bson::Element& tag : ToDocument(Field(member, "tags"))) {
      result.members.back().tags.emplace(tag.name, ToString(tag));
    }
  }
  return result;
}

std::optional<ConfiguredMember> SetConfiguration::Find(const std::string& host) const {
  const auto found = std::ranges::find(members, host, &ConfiguredMember::host);
  return found == members.end() ? std::nullopt : std::optional(*found);
}

void SetConfiguration::Put(const std::string& host, const std::optional<ConfiguredMember>& member) {
  auto place = std::ranges::find(members, host, &ConfiguredMember::host);
  if (place != members.end()) place = members.erase(place);
  if (member) members.insert(place, *member);
}

bson::Builder SetConfiguration::ReconfigCommand() const {
  bson::Builder command;
  command.Open("replSetReconfig").Add("_id", name).Add("version", version + 1).OpenArray("members");
  for (int32_t id = 0; const ConfiguredMember& member : members) {
    command.PushOpen().Add("_id", id++).Add("host", member.host).Add("priority", member.priority);
    command.Add("votes", member.votes ? 1 : 0).Add("hidden", member.hidden).Open("tags");
    for (const auto& [tag, value] : member.tags) command.Add(tag, value);
    command.Close().Close();
  }
  command.Close().Close();
  return command;
}

std::string SetConfiguration::Text() const {
  std::vector<std::string> texts(members.size());
  std::ranges::transform(members, texts.begin(), &ConfiguredMember::Text);
  return fmt::format("The members are {}.", fmt::join(texts, ", "));
}

void PlacementOptions::AddTo(CLI::App& command) {
  command.add_option("--priority", priority_, "The highest leads, and 0 never does. By default 1");
  command.add_option("--votes", votes_, "0 for a member that counts in no majority")
      ->check(CLI::Range(0, 1));
  command.add_flag("--hidden,!--visible", hidden_, "Whether drivers are kept from finding it");
  command.add_option("--tag", tags_, "NAME=VALUE, for read preferences. NAME= removes it")
      ->allow_extra_args(false)
      ->check([](const std::string& tag) {
        return tag.find('=') == std::string::npos || tag[0] == '=' ? "a tag is NAME=VALUE" : "";
      });
}

ConfiguredMember PlacementOptions::AppliedTo(ConfiguredMember member) const {
  const auto could_lead = [&] { return member.votes && !member.hidden; };
  const bool before = could_lead();
  if (votes_) member.votes = *votes_ != 0;
  member.hidden = hidden_.value_or(member.hidden);
  if (could_lead() != before) member.priority = could_lead() ? 1 : 0;
  member.priority = priority_.value_or(member.priority);
  for (const std::string& tag : tags_) {
    const std::string name = tag.substr(0, tag.find('='));
    member.tags[name] = tag.substr(name.size() + 1);
    if (member.tags[name].empty()) member.tags.erase(name);
  }
  return member;
}

}  // namespace underway::cli
