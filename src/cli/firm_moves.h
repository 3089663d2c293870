// `underway firm move` and `underway firm where`.
#pragma once

namespace CLI {
class App;
}

namespace underway::cli {

void AddFirmMoves(CLI::App& firm);

}  // namespace underway::cli
