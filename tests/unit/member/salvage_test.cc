#include "member/salvage.h"

#include <gmock/gmock.h>

#include <fstream>

#include "support/applied_store.h"
#include "support/random_log.h"
#include "support/temp_dir.h"

namespace underway::member {
namespace {

namespace fs = std::filesystem;

const std::string kNs = "db.invoices";

// Empties each table of the family, whose name is among its properties.
void LoseTables(const fs::path& checkpoint, std::string_view family) {
  for (const fs::directory_entry& file : fs::directory_iterator(checkpoint)) {
    if (file.path().extension() != ".sst") continue;
    std::ifstream in(file.path(), std::ios::binary);
    const std::string bytes(std::istreambuf_iterator<char>{in}, {});
    if (bytes.find(family) == std::string::npos) continue;
    fs::remove(file);  // Other checkpoints share it.
    const std::ofstream empty(file.path());
  }
}

TEST(SalvageTest, AStoreThatLostPiecesIsLeftOut) {
  const test::TempDir dir;
  test::AppliedStore db(dir.path() / "store");
  db.Change(catalog::CreateCollection{kNs, {}});
  db.CommitIndex(kNs, test::Spec("tags", R"({"tags": 1})"));
  test::RandomLog writes(2, db.Current()->Find(kNs)->definition().id, 120);
  std::map<Position, std::string> log;
  const auto apply_until = [&](const auto& is_last) {
    for (bool last = false; !last;) {
      const std::string& entry = log[db.Current()->position() + 1] = writes.Next(1).front();
      db.Apply({entry});
      last = is_last(effect::Decode(entry));
    }
  };
  // Each piece is saved, since the log commits only some large changes.
  fs::path early;
  apply_until([&](const effect::Entry& entry) {
    if (std::holds_alternative<effect::Piece>(entry.body)) {
      db.store().Checkpoint(early = dir.path() / std::to_string(log.size()));
    }
    const auto* commit = std::get_if<effect::Writes>(&entry.body);
    return commit != nullptr && commit->pieces != 0;
  });
  SalvageInput input{.end = db.store().Checkpoint(dir.path() / "late")};
  input.read_after = [&](Position at, const History& /*history*/) {
    return std::vector<raft::Entry>{{.position = at + 1,
                                     .kind = raft::EntryKind::kData,
                                     .payload = raft::Payload(std::string(log.at(at + 1)))}};
  };
  LoseTables(early, "sessions");
  input.stores.push_back(std::make_unique<store::DamagedStore>(early));
  input.stores.push_back(std::make_unique<store::DamagedStore>(dir.path() / "late"));

  const Salvaged salvaged = Salvage(std::move(input), dir.path() / "saved", dir.path() / "scratch");
  EXPECT_THAT(salvaged.losses, testing::IsEmpty());
  test::AppliedStore restored(dir.path() / "restored");
  restored.store().Install(dir.path() / "saved");
  EXPECT_EQ(restored.Documents(kNs), db.Documents(kNs));
  EXPECT_EQ(restored.Sessions(), db.Sessions());
  EXPECT_THAT(restored.Errors(kNs), testing::IsEmpty());
}

}  // namespace
}  // namespace underway::member
