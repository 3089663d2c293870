#include "command/access/revocation.h"

#include <algorithm>

namespace underway::command {
namespace {

bson::Document WithoutDetails(bson::View error) {
  bson::Builder out;
  for (const char* name : {"index", "code", "codeName"}) out.Add(name, error[name]);
  return out.Add("errmsg", kRevoked).Finish();
}

}  // namespace

void UsedRights::Add(auth::Level level, std::string_view database) {
  Right right(level, database);
  const std::lock_guard lock(mutex_);
  const Right* const place = std::ranges::lower_bound(rights_, right);
  if (place == rights_.end() || *place != right) rights_.insert(place, std::move(right));
}

bool UsedRights::AllHeldBy(const auth::User& user) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::all_of(rights_, [&](const Right& right) {
    return Includes(user.LevelOn(right.second), right.first);
  });
}

void AddWithoutErrorDetails(bson::Builder& out, bson::View reply) {
  for (const auto& [name, value] : reply) {
    if (name == "writeErrors") {
      out.OpenArray(name);
      for (const bson::Element& error : value.AsView()) {
        out.Push(WithoutDetails(error.value.AsView()).view());
      }
      out.Close();
    } else if (name == "writeConcernError") {
      out.Add(name, WithoutDetails(value.AsView()).view());
    } else {
      out.Add(name, value);
    }
  }
}

}  // namespace underway::command
