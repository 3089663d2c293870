// What a request may still tell a user that was dropped, or lost a right, while it ran.
#pragma once

#include <mutex>
#include <string_view>

#include "bson/builder.h"
#include "command/access/rights.h"

namespace underway::command {

// The rights that a request has asked about and found. Thread-safe.
class UsedRights {
 public:
  void Add(auth::Level level, std::string_view database);
  bool AllHeldBy(const auth::User& user) const;

 private:
  mutable std::mutex mutex_;
  Rights rights_;
};

inline constexpr const char* kRevoked =
    "the user was dropped or lost a right while this request ran";

// Copies a write's reply, without the texts and details of its errors, which may quote documents.
void AddWithoutErrorDetails(bson::Builder& out, bson::View reply);

}  // namespace underway::command
