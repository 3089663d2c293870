#include "web/dashboard.h"

#include "auth/user.h"

// Makes a file of assets/ a C string in the binary.
#define EMBED(symbol, file)                                                      \
  asm(".pushsection .rodata\n" #symbol ":\n.incbin \"" ASSETS_DIRECTORY "/" file \
      "\"\n"                                                                     \
      ".byte 0\n.popsection");                                                   \
  extern "C" const char symbol[]  // NOLINT(bugprone-macro-parentheses)

EMBED(underway_page, "index.html");
EMBED(underway_script, "app.js");
EMBED(underway_style, "style.css");

namespace underway::web {

Server::Handler Dashboard(std::function<std::string()> sets_json,
                          std::optional<std::string> password) {
  return [sets_json = std::move(sets_json),
          password = std::move(password)](const Request& request) -> Response {
    if (password && !auth::SameSecret(request.password, *password)) {
      if (!request.password.empty()) auth::LogFailedLogin(nullptr, request.address);
      return Unauthorized();
    }
    if (request.path == "/") return {200, underway_page, "text/html; charset=utf-8"};
    if (request.path == "/app.js") return {200, underway_script, "text/javascript; charset=utf-8"};
    if (request.path == "/style.css") return {200, underway_style, "text/css; charset=utf-8"};
    if (request.path == "/sets.json") return {200, sets_json(), "application/json"};
    return NotFound();
  };
}

}  // namespace underway::web
