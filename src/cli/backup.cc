// `underway backup` and `underway restore`.
//
// A backup is a directory: the files of one checkpoint in store/, and a manifest of their sizes and
// checksums. The manifest is written last, so a backup without one is known to be unfinished.
#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <fstream>
#include <thread>

#include "archive/remote_checkpoint.h"
#include "archive/salvage.h"
#include "base/logging.h"
#include "bson/record.h"
#include "cli/archive.h"
#include "cli/commands.h"
#include "cli/key_option.h"
#include "cli/options.h"
#include "cli/terminal.h"
#include "log/disk.h"
#include "member/directory_lock.h"
#include "member/restore.h"
#include "member/stopped_members.h"
#include "replica/copy/manifest.h"
#include "replica/directory.h"
#include "replica/log_tail.h"
#include "replica/restored_store.h"
#include "replica/small_file.h"
#include "store/files/check.h"

namespace underway::cli {
namespace {

namespace fs = std::filesystem;
using archive::DespiteOverload;
using archive::SavedFile;
using client::Client;
using client::Command;
using Members = std::vector<std::string>;

// Since 2, a backup may hold the end of a log. One without it is still written as 1.
constexpr int32_t kVersion = 2;

struct Contents {
  Position position = 0;
  std::vector<SavedFile> files;
  std::optional<std::string> origin;  // What that file holds. Releases before 0.6.1 do not say.
};

void Fields(Contents& contents, auto&& field) {
  field("position", contents.position);
  field("files", contents.files);
  field("origin", contents.origin);
}

bool HasLogTail(const Contents& contents) {
  return std::ranges::any_of(contents.files, [](const SavedFile& file) {
    return file.name.starts_with(replica::kLogTailName);
  });
}

// Why a checkpoint will not do, if so. Its member may have come back on an old disk since the
// leader said that it had reached `pin`. Only the last choice may lack a unique index.
std::string_view FlawOf(bson::View opened, int64_t pin, bool last) {
  const auto contents = bson::record::GetFields<Contents>(opened);
  if (ToInteger(Field(opened, "position")) < pin) return "lacks acknowledged writes";
  if (HasLogTail(contents)) return "has just lost its leader";
  return last || ToBool(Field(opened, "hasUniqueIndexes")) ? "" : "lacks a unique index";
}

bool IsDamage(const Error& error) { return error.code() == Code::kDataCorruptionDetected; }

// Another member may do better.
bool IsTheMembersFault(const Error& error) {
  const bool is_its_reply = !error.details().empty();
  return is_its_reply || IsDamage(error) || client::MayRetry(error) ||
         error.code() == Code::kOperationFailed;
}

constexpr std::string_view kLacksUniqueIndex =
    "It is still building a unique index. A restored set holds that collection's writes until it "
    "has built it.\n";

struct Backup : SetOptions {
  void AddTo(CLI::App& command) {
    command.add_option("directory", directory, "Where to put it; missing or empty")
        ->check(LocalPath)
        ->required();
    CLI::Option* one = command.add_option(
        "--from", from,
        "The member to copy, as it is, even without a leader; else a follower that has every "
        "acknowledged write");
    command
        .add_option("--salvage", stopped,
                    "Instead, the directories of a set's stopped members, which may all be damaged")
        ->check(LocalPath)
        ->excludes(one);
    command.add_flag("--accept-data-loss", accept_loss,
                     "If every member is damaged, save what is left even if that is not all");
    key.AddTo(command);
    SetOptions::AddTo(command);
  }

  bool Run() {
    if (fs::exists(directory) && !fs::is_empty(directory)) {
      Fail(Code::kInvalidOptions, "{} is not empty", directory.string());
    }
    member::KeepFilesPrivate();  // It holds every database, and the users' credentials.
    const absl::Cleanup tidy = [this] {
      std::error_code ignored;
      fs::remove_all(scratch(), ignored);
    };
    return stopped.empty() ? FromRunningSet() : FromStoppedMembers();
  }

  bool FromRunningSet() {
    client::Uri source = Uri();
    const bool chosen = !from.empty();
    if (chosen) {
      Client of_set(source);
      RequireSameSet(of_set);
      // That client would break off requests to a member that a force has left out.
      source.hosts = {from};
      source.direct = true;
      source.set_name.clear();  // A removed member names no set.
    }
    Client client(source);
    const int64_t pin = chosen ? 0 : client::PinSnapshot(client);
    Members members = chosen ? Members{from} : CurrentMembers(client, pin);
    for (size_t i = 0;; ++i) {
      from = members[i];
      const bool last = i + 1 == members.size();
      try {
        if (!chosen) AwaitPosition(client, pin);
        origin = OriginOf(client);  // First: a force may follow, and lose what is in the backup.
        const bson::Document opened = DespiteOverload(
            [&] { return key.Run(client, from, Command("openCheckpoint", 1).Finish()); });
        archive::RemoteCheckpoint checkpoint(client, from, opened);
        const std::string_view flaw = chosen ? "" : FlawOf(opened, pin, last);
        if (flaw.empty()) return Save(client, checkpoint, opened, chosen);
        Fail(Code::kOperationFailed, "{} {}: try again", from, flaw);
      } catch (const Error& error) {
        if (chosen || !IsTheMembersFault(error)) throw;
        fs::remove_all(directory / "store");
        if (IsDamage(error)) {
          LogWarning("{}", error.what());
          damaged.push_back(from);
        }
        AddOtherFollowers(client, members, last);
        if (i + 1 < members.size()) continue;
        if (damaged_copies.empty()) throw;
        break;
      }
    }
    member::Salvaged salvaged = Salvage(archive::OpenCopies(client, damaged_copies));
    salvaged.cluster_time = std::max(salvaged.cluster_time, client.clock().time());
    return SaveSalvaged(salvaged, /*unconfirmed=*/false);
  }

  bool FromStoppedMembers() {
    member::StoppedMembers members(stopped);
    member::SalvageInput input = members.OpenStores();
    if (!members.doubt().empty() && !accept_loss) {
      Fail(Code::kInvalidOptions,
           "{}, so acknowledged writes may be missing. Name every member's directory, or add "
           "--accept-data-loss",
           members.doubt());
    }
    return SaveSalvaged(Salvage(std::move(input)), /*unconfirmed=*/!members.doubt().empty());
  }

  member::Salvaged Salvage(member::SalvageInput input) const {
    fs::create_directories(scratch());
    member::Salvaged salvaged =
        member::Salvage(std::move(input), scratch() / "salvaged", scratch() / "store");
    if (!salvaged.losses.empty() && !accept_loss) {
      Fail(Code::kDataCorruptionDetected,
           "every copy that was read is damaged, and none has {}. {}To save the rest, add "
           "--accept-data-loss",
           fmt::join(salvaged.losses, ", or "),
           stopped.empty() ? "With --salvage, more of the members' files are read. " : "");
    }
    replica::MoveDurably(scratch() / "salvaged", directory / "store");
    fs::remove_all(scratch());
    return salvaged;
  }

  // It names no origin, since it may differ from that set's data at the same position.
  bool SaveSalvaged(const member::Salvaged& salvaged, bool unconfirmed) const {
    const Contents contents{salvaged.position, archive::SealCheckpoint(directory / "store"),
                            fmt::format("\n{}", salvaged.cluster_time >> kSecondsShift)};
    WriteManifest(contents);
    uint64_t bytes = 0;
    for (const SavedFile& file : contents.files) bytes += file.bytes;
    bson::Builder result = Command("ok", true);
    result.Add("salvaged", true).Add("position", contents.position.number());
    result.Add("clusterTime", bson::Timestamp{salvaged.cluster_time}).Add("bytes", bytes);
    result.Add("unconfirmed", unconfirmed).Add("hasUniqueIndexes", salvaged.has_unique_indexes);
    bson::record::Put(result, "damaged", damaged);
    bson::record::Put(result, "lost", salvaged.losses);
    std::string text = Printable(fmt::format("Salvaged {:.1f} MiB, at log position {}, in {}",
                                             static_cast<double>(bytes) / (1 << 20),
                                             contents.position, directory.string())) +
                       "\n" + DamageNote();
    for (const std::string& loss : salvaged.losses) text += Printable("It lacks " + loss) + ".\n";
    if (unconfirmed) text += "It may lack the latest acknowledged writes.\n";
    if (!unconfirmed && salvaged.losses.empty()) text += "Nothing is lost.\n";
    if (!salvaged.has_unique_indexes) text += kLacksUniqueIndex;
    Print(result.Finish(), text);
    return true;
  }

  // Unless its member was chosen, a damaged copy is fetched to its end and kept, for a salvage.
  void Fetch(archive::RemoteCheckpoint& checkpoint, bool chosen) {
    const fs::path store = directory / "store";
    fs::create_directories(directory);
    replica::MakeDirectory(store);
    double done_bytes = 0;
    ProgressDisplay display;
    const auto show = [&, total = static_cast<double>(checkpoint.bytes())](std::string_view block) {
      done_bytes += static_cast<double>(block.size());
      display.Show({{{from, Bar(100 * done_bytes / total)}, "copy"}});
    };
    std::optional<std::pair<size_t, Error>> damage;
    for (size_t number = 0; number < checkpoint.files().size() && !(damage && chosen); ++number) {
      const fs::path file = store / checkpoint.files()[number].name;
      checkpoint.Download(number, file, show);
      try {
        if (!damage) store::CheckFile(file);
      } catch (const Error& error) {
        if (!IsDamage(error)) throw;
        damage.emplace(number, error);
      }
    }
    if (!damage) return store::CheckCheckpoint(store);
    fs::create_directories(scratch());
    fs::rename(store, damaged_copies.emplace_back(scratch() / std::to_string(damaged.size())));
    throw checkpoint.ReportDamage(damage->first, damage->second);
  }

  void WriteManifest(const Contents& contents) const {
    log::Disk& disk = log::Disk::Real();
    fs::remove_all(scratch());
    if (contents.origin) disk.Replace(directory / replica::kOriginName, *contents.origin);
    disk.Replace(directory / "manifest",
                 bson::EncodeRecord(contents, HasLogTail(contents) ? kVersion : 1).bytes());
    disk.SyncDirectory(fs::absolute(directory) / "..");
  }

  std::string DamageNote() const {
    if (damaged.empty()) return "";
    return Printable(fmt::format("Damage was found on {}.", fmt::join(damaged, ", "))) + "\n";
  }

  fs::path scratch() const { return directory / "salvage"; }

  bool Save(Client& client, archive::RemoteCheckpoint& checkpoint, bson::View opened, bool chosen) {
    Contents contents = bson::record::GetFields<Contents>(opened);
    const bool has_tail = HasLogTail(contents);
    // One that was not chosen has passed the leader's pin.
    const bool unconfirmed = has_tail || (chosen && IsTruthy(opened["unconfirmed"]));
    // It may hold writes that its set lacks if it is unconfirmed, or if a force came between.
    const bool of_origin = !unconfirmed && OriginOf(client) == origin;
    Fetch(checkpoint, chosen);
    contents.files = checkpoint.files();
    const uint64_t total_bytes = checkpoint.bytes();
    if (!origin.empty()) {
      const uint64_t seconds = client.clock().time() >> kSecondsShift;
      contents.origin = fmt::format("{}\n{}", of_origin ? origin : "", seconds);
    }
    WriteManifest(contents);
    bson::Builder result = Command("ok", true);
    result.Add("from", from).Add("position", contents.position.number());
    result.Add("clusterTime", client::OperationTime(opened)).Add("bytes", total_bytes);
    result.Add("unconfirmed", unconfirmed)
        .Add("hasUniqueIndexes", ToBool(Field(opened, "hasUniqueIndexes")));
    bson::record::Put(result, "damaged", damaged);
    Print(result.Finish(),
          Printable(fmt::format("Saved {:.1f} MiB from {}, at log position {}, in {}",
                                static_cast<double>(total_bytes) / (1 << 20), from,
                                contents.position, directory.string())) +
              (unconfirmed
                   ? "\nIt has no leader, so the backup may lack the latest acknowledged writes.\n"
                   : "\n") +
              (has_tail ? "It includes the end of that member's log, where some writes may never "
                          "have been acknowledged.\n"
                        : "") +
              std::string(ToBool(Field(opened, "hasUniqueIndexes")) ? "" : kLacksUniqueIndex) +
              DamageNote());
    return true;
  }

  bson::Document Ask(Client& client, bson::Builder command) const {
    const bson::Document request = command.Finish();
    return DespiteOverload([&] { return client.RunOn(from, "admin", request); });
  }

  // A follower that was slow to catch up gets a few seconds more.
  void AwaitPosition(Client& client, int64_t position) const {
    const Deadline until = Clock::now() + std::chrono::seconds(5);
    while (ToInteger(Field(Ask(client, Command("replSetGetStatus", 1)), "applied")) < position &&
           Clock::now() < until) {
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
  }

  // Empty if the member does not say.
  std::string OriginOf(Client& client) const {
    const bson::Document status = Ask(client, Command("replSetGetStatus", 1));
    const std::string_view id = bson::Optional(status, "setId", bson::ToString).value_or("");
    const Term term(static_cast<uint64_t>(ToInteger(Field(status, "term"))));
    return id.empty() ? "" : replica::Origin(id, term);
  }

  // A mistyped address must not save another set's data as this one's.
  void RequireSameSet(Client& client) const {
    const auto identity = [&](const std::string& address) {
      const auto status = client.RunOn(address, "admin", Command("replSetGetStatus", 1).Finish());
      return std::pair(std::string(ToString(Field(status, "set"))),
                       std::string(bson::Optional(status, "setId", bson::ToString).value_or("")));
    };
    const client::TopologyView view = client.topology()->Current();
    const auto known = std::ranges::find_if(view.servers, &client::Server::answers);
    if (view.Reaches(from)) return;
    if (known == view.servers.end())
      Fail(Code::kHostUnreachable, "no member answers ({})", view.Describe());
    const auto [name, id] = identity(from);
    const auto [own_name, own_id] = identity(known->address);
    if (name == own_name && (id == own_id || id.empty() || own_id.empty())) return;
    // One that a force left out keeps the set's former id.
    if (name == own_name && !known->former_set_hash.empty() &&
        Ask(client, Command("hello", 1))["setHash"].bytes() == known->former_set_hash) {
      return;
    }
    Fail(Code::kInvalidOptions, "{} is of another set, \"{}\", than the URI's \"{}\"", from, name,
         own_name);
  }

  // The followers that are first to catch up, within a few seconds, to spare the leader. Then the
  // leader.
  static Members CurrentMembers(Client& client, int64_t position) {
    if (client.topology()->uri().direct) return {client.Leader()};
    Members current;
    for (const auto until = Clock::now() + std::chrono::seconds(5);;) {
      const bson::Document status = client.Run("admin", Command("replSetGetStatus", 1).Finish());
      const bson::View members = ToArray(Field(status, "members"));
      for (const bson::Element& element : members) {
        const bson::View member = ToDocument(element);
        if (ToString(Field(member, "stateStr")) == "SECONDARY" &&
            ToInteger(Field(member, "appliedPosition")) >= position) {
          current.emplace_back(ToString(Field(member, "name")));
        }
      }
      if (!current.empty() || members.Count() == 1 || Clock::now() > until) break;
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
    current.push_back(client.Leader());
    return current;
  }

  // Once a member has failed, those that were slow to catch up get a turn too.
  static void AddOtherFollowers(Client& client, Members& members, bool tried_all) {
    const client::TopologyView view = client.topology()->Current();
    for (const client::Server& server : view.servers) {
      if (server.role == client::Role::kFollower && !std::ranges::count(members, server.address)) {
        members.insert(members.end() - (tried_all ? 0 : 1), server.address);
      }
    }
  }

  fs::path directory;
  std::vector<fs::path> stopped;
  bool accept_loss = false;
  Members damaged;
  std::vector<fs::path> damaged_copies;
  std::string from;
  std::string origin;
  KeyOption key;
};

struct Restore : CommonOptions {
  void AddTo(CLI::App& command) {
    command.add_option("backup", backup, "What `underway backup` or `underway archive` made")
        ->check(LocalPath)
        ->required();
    command.add_option("--dir", directory, "A new member's directory; missing or empty")
        ->check(LocalPath)
        ->required();
    command.add_option("--at", time, "For an archive: the time, such as 2027-01-08T13:05:00.250Z");
    AddJson(command);
  }

  bool Run() const {
    if (time) {
      RestoreArchive(backup, *time, directory);
    } else {
      fs::exists(backup / replica::kLeftOutName) ? VerifyLeftOut() : Verify();
      member::RestoreBackup(backup / "store", directory);
    }
    return PrintDone(
        fmt::format("Restored into {}. Serve it to found a new set. Its TTL indexes and unfinished "
                    "statements stay held until you resume them.",
                    directory.string()));
  }

  // Its other files check themselves.
  void VerifyLeftOut() const {
    const std::string digest = replica::ReadIfPresent(backup / replica::kLeftOutName);
    const fs::path tail = backup / "store" / replica::kLogTailName;
    if (!digest.empty() && (!fs::exists(tail) || digest != replica::DigestLogTail(tail))) {
      Fail(Code::kDataCorruptionDetected, "the log in {} is damaged", tail.string());
    }
  }

  void Verify() const {
    std::ifstream in(backup / "manifest", std::ios::binary);
    if (!in && errno != ENOENT) FailErrno("read " + backup.string());
    if (!in) {
      Fail(Code::kInvalidOptions,
           "{} has no manifest: it is not a finished backup. An archive needs --at",
           backup.string());
    }
    const auto contents = bson::DecodeRecord<Contents>(
        std::string(std::istreambuf_iterator(in), {}), kVersion, "the backup");
    for (const SavedFile& file : contents.files) {
      replica::CheckFileName(file.name);
      if (!archive::Matches(backup / "store" / file.name, file)) {
        Fail(Code::kDataCorruptionDetected, "the backup's {} is damaged", file.name);
      }
    }
    if (contents.origin &&
        *contents.origin != replica::ReadIfPresent(backup / replica::kOriginName)) {
      Fail(Code::kDataCorruptionDetected, "the backup's {} is damaged", replica::kOriginName);
    }
    const auto present =
        std::ranges::count_if(fs::recursive_directory_iterator(backup / "store"),
                              [](const auto& entry) { return entry.is_regular_file(); });
    if (present != std::ssize(contents.files)) {
      Fail(Code::kDataCorruptionDetected, "the backup holds files that its manifest does not list");
    }
  }

  fs::path backup;
  std::optional<std::string> time;
  fs::path directory;
};

}  // namespace

void AddBackup(CLI::App& app) {
  Add<Backup>(app, "backup", "Save one consistent snapshot of a live set");
  Add<Restore>(app, "restore",
               "Make the directory of a new set's member from a backup or an archive");
}

}  // namespace underway::cli
