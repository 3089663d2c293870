// The read-only page that shows sets, members, jobs and latency.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "web/http.h"

namespace underway::web {

// `sets_json` gives what the page shows: see assets/app.js. With a `password`, every request needs
// it, under any user name.
Server::Handler Dashboard(std::function<std::string()> sets_json,
                          std::optional<std::string> password);

}  // namespace underway::web
