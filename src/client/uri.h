// MongoDB connection strings. An option that we do not honour is refused, never ignored.
#pragma once

#include <chrono>
#include <string>
#include <string_view>
#include <vector>

namespace underway::client {

struct Uri {
  // Throws Code::kFailedToParse. No message repeats the password.
  static Uri Parse(std::string_view text);

  std::vector<std::string> hosts;  // "host:port"
  std::string set_name;            // Empty accepts any set.
  bool direct = false;             // Talk to the one host, and discover no other.
  std::string user;
  std::string password;
  std::string auth_database = "admin";
  bool tls = false;
  std::string ca_file;
  std::chrono::milliseconds connect_timeout{5'000};     // Also for a member to answer `hello`.
  std::chrono::milliseconds selection_timeout{30'000};  // How long to look for a leader.
};

// The password within a connection string, or nothing. It never throws.
std::string_view PasswordIn(std::string_view text);

}  // namespace underway::client
