#include "mirror/late_changes.h"

#include <algorithm>

#include "bson/fields.h"
#include "mirror/record_store.h"
#include "mirror/route.h"
#include "mirror/schema.h"

namespace underway::mirror {
namespace {

struct Request {
  Route route;
  std::string uuid;  // Of the one collection that it can change, if it names that.
  std::string description;
};

void Fields(Request& request, auto&& field) {
  field("route", request.route);
  field("uuid", request.uuid);
  field("description", request.description);
}

bson::Document KeyOf(const Request& request) {
  return Command("_id", "change/" + request.route.session).Finish();
}

std::vector<Request> LoadRequests(Link& target) {
  if (target.set().is_underway) return {};
  bson::Builder filter;
  filter.Open("_id").Add("$regex", "^change/").Close();
  return FindRecords<Request>(target, filter.Finish(), "local");
}

bool MayTakeEffect(Link& target, const Request& request) {
  const auto is_named = [&](const auto& entry) { return entry.second.uuid == request.uuid; };
  return IsInFlight(target, request.route) &&
         (request.uuid.empty() || std::ranges::any_of(List(target, {}), is_named));
}

}  // namespace

void SendRecorded(Link& target, std::string_view database, bson::View command,
                  const std::function<void()>& check) {
  Request request{
      .uuid = Hex(bson::Optional(command, "collectionUUID", bson::ToBinary).value_or("")),
      .description =
          fmt::format("{} of {} in {}", command.front().name, ToString(command.front()), database)};
  target.Retry([&] {
    request.route = NewRoute(target);
    ReplaceRecord(target, KeyOf(request), Encode(request), /*upsert=*/true);
    bool ended = true;
    try {
      check();
      ended = false;
      SendOn(target, request.route, database, command, ended);
    } catch (const Error&) {
      if (ended) DeleteRecord(target, KeyOf(request));
      throw;
    }
    DeleteRecord(target, KeyOf(request));
  });
}

LateChanges SweepLateChanges(Link& target) {
  LateChanges late;
  for (const Request& request : LoadRequests(target)) {
    if (MayTakeEffect(target, request)) {
      late.pending = request.description;
    } else {
      DeleteRecord(target, KeyOf(request));
      late.ended = true;
    }
  }
  return late;
}

void ForgetLateChanges(Link& target) {
  for (const Request& request : LoadRequests(target)) DeleteRecord(target, KeyOf(request));
}

}  // namespace underway::mirror
