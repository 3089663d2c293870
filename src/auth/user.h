// A user: the credential that proves it, and what its roles allow in each database.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "auth/scram.h"
#include "bson/value.h"

namespace underway::auth {

inline constexpr std::string_view kAdminDatabase = "admin";

// A set of rights, each a bit.
enum class Level : uint8_t {
  kNone = 0,
  kMonitor = 1,  // Names, sizes and progress, but no documents.
  kRead = kMonitor | 2,
  kEdit = kRead | 4,   // Changing documents.
  kWrite = kEdit | 8,  // Creating and dropping collections and indexes.
  kArchive = 16,       // Copying the store and the log, with the users' credentials.
  kBackup = kArchive | kRead,
  kAdmin = kWrite | kArchive | 32,
};

inline Level operator|(Level a, Level b) {
  return Level{static_cast<uint8_t>(static_cast<uint8_t>(a) | static_cast<uint8_t>(b))};
}
inline bool Includes(Level held, Level wanted) { return (held | wanted) == held; }

struct Role {
  // Throws Code::kRoleNotFound unless `name` is a role that `database` can have.
  Role(std::string_view name, std::string_view database);
  static std::vector<Role> AllOf(std::string_view database);

  bool operator==(const Role&) const = default;

  std::string name;
  std::string database;
  Level level = Level::kNone;
  bool every_database = false;
};

struct User {
  // The key of the catalog's users.
  static std::string Id(std::string_view database, std::string_view name);

  // The catalog's record: versioned BSON.
  static User Decode(bson::View record);
  bson::Document Encode() const;

  Level LevelOn(std::string_view database) const;

  std::string database;
  std::string name;
  // Random. A user that is dropped and made again inherits no connection, session or cursor.
  std::string uuid;
  Credential credential;
  std::vector<Role> roles;
  // What a dump brought that gives no right here: `customData`, and as `inactiveRoles` the built-in
  // roles of MongoDB that Underway lacks.
  bson::Document extras;
};

// `user` is null if there is no such user, whose name is then left out: it may be a password.
void LogFailedLogin(const User* user, std::string_view address);

}  // namespace underway::auth
