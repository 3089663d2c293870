// The subcommands of `underway`. Each adds its options and a callback that does its work.
//
// Exit codes: 0 if the callback returns, 1 if it throws (main prints the message), 2 for a wrong
// command line. A callback that has already said what failed throws CLI::RuntimeError(1).
#pragma once

namespace CLI {
class App;
}

namespace underway::cli {

void AddServe(CLI::App& app);
void AddDev(CLI::App& app);
void AddBench(CLI::App& app);
void AddDemo(CLI::App& app);
void AddStatus(CLI::App& app);
void AddIndex(CLI::App& app);
void AddMigrate(CLI::App& app);
void AddStatements(CLI::App& app);
void AddJobs(CLI::App& app);
void AddExpiry(CLI::App& app);
void AddMirror(CLI::App& app);
void AddMember(CLI::App& app);
void AddUser(CLI::App& app);
void AddFleet(CLI::App& app);
void AddRollouts(CLI::App& fleet, CLI::App& index);  // Of `fleet`, and of `fleet index`.
void AddFirm(CLI::App& app);
void AddDashboard(CLI::App& app);
void AddBackup(CLI::App& app);
void AddArchive(CLI::App& app);

}  // namespace underway::cli
