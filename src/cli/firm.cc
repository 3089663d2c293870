#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "cli/firm_moves.h"
#include "cli/firm_top.h"

namespace underway::cli {

void AddFirm(CLI::App& app) {
  CLI::App& firm = *app.add_subcommand("firm", "Move firms, find them, and see what they cost")
                        ->require_subcommand(1);
  AddFirmMoves(firm);
  Add<FirmTop>(firm, "top", "List the firms that take the most time, reads and writes");
}

}  // namespace underway::cli
