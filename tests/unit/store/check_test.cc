// Checks of copies, and starts that must not take a failure for damage or remove a table.
#include "store/files/check.h"

#include <rocksdb/env.h>
#include <rocksdb/file_system.h>

#include <fstream>

#include "engine/table_file.h"
#include "engine/table_reads.h"
#include "unit/store/fixture.h"

namespace underway::store {
namespace {

namespace fs = std::filesystem;

std::vector<fs::path> FilesNamed(const fs::path& directory, std::string_view part) {
  std::vector<fs::path> found;
  for (const auto& file : fs::recursive_directory_iterator(directory)) {
    if (file.path().filename().string().find(part) != std::string::npos) found.push_back(file);
  }
  std::ranges::sort(found, {}, [](const fs::path& file) { return fs::file_size(file); });
  return found;
}

void Flip(const fs::path& path, uint64_t offset, int bits = 1) {
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  const int byte = file.seekg(offset).get();
  file.seekp(offset).put(static_cast<char>(byte ^ bits));
}

class CheckTest : public StoreTest {
 protected:
  std::shared_ptr<std::atomic<int>> CountFaults() {
    auto faults = std::make_shared<std::atomic<int>>();
    db_.reset();
    db_.emplace(Options{.directory = path(),
                        .fills_small_collections = false,
                        .on_fault = [faults](const Error&) { ++*faults; }},
                1);
    return faults;
  }

  fs::path MakeCheckpoint() {
    Create(kFormat2);
    db_->CommitIndex(kNs, test::Spec("firm", R"({"firm": 1})"));
    Fill(0, 1500, 20);
    store().Checkpoint(dir_.path() / "copy");
    return dir_.path() / "copy";
  }
};

// The top bit of a block's last word tells RocksDB how to parse the rest.
TEST_F(CheckTest, NoTopBitNearATablesEndAborts) {
  constexpr uint64_t kFooterBytes = 53;
  const fs::path table = FilesNamed(MakeCheckpoint(), ".sst").back();
  db_.reset();
  const uint64_t end = fs::file_size(table) - kFooterBytes;
  for (uint64_t offset = end - 400; offset < end; ++offset) {
    Flip(table, offset, 0x80);
    EXPECT_EQ(CodeOf([&] { CheckFile(table); }), Code::kDataCorruptionDetected) << offset;
    Flip(table, offset, 0x80);
  }
}

TEST_F(CheckTest, FindsAFlippedBitInAnyBlock) {
  constexpr uint64_t kFooterBytes = 53;  // Much of it is padding.
  const fs::path copy = MakeCheckpoint();
  db_.reset();
  for (const fs::path& table : FilesNamed(copy, ".sst")) {
    CheckFile(table);
    const uint64_t size = fs::file_size(table);
    for (uint64_t offset = 0; offset < size - kFooterBytes; offset += 1 + size / 100) {
      Flip(table, offset);
      EXPECT_EQ(CodeOf([&] { CheckFile(table); }), Code::kDataCorruptionDetected)
          << table << " at " << offset << " of " << size;
      Flip(table, offset);
    }
    Flip(table, size - 1);
    EXPECT_EQ(CodeOf([&] { CheckFile(table); }), Code::kDataCorruptionDetected);
  }
}

TEST_F(CheckTest, FindsAMissingFileOrAShortManifest) {
  const fs::path copy = MakeCheckpoint();
  db_.reset();
  CheckCheckpoint(copy);
  for (const char* name : {".sst", "CURRENT", "VERSION", "MANIFEST"}) {
    const fs::path file = FilesNamed(copy, name).back();
    fs::rename(file, dir_.path() / "away");
    EXPECT_EQ(CodeOf([&] { CheckCheckpoint(copy); }), Code::kDataCorruptionDetected) << name;
    fs::rename(dir_.path() / "away", file);
  }
  const fs::path manifest = FilesNamed(copy, "MANIFEST").back();
  fs::resize_file(manifest, fs::file_size(manifest) - 1);
  EXPECT_EQ(CodeOf([&] { CheckCheckpoint(copy); }), Code::kDataCorruptionDetected);
}

TEST_F(CheckTest, ADonorReportsOnlyDamageThatItReadsItself) {
  const auto faults = CountFaults();
  Create();
  Fill(0, 100, 1000);
  store().Checkpoint(dir_.path() / "copy");
  const fs::path table = FilesNamed(dir_.path() / "copy", ".sst").back();
  store().Recheck(table);
  EXPECT_EQ(*faults, 0);
  Flip(table, 100);
  store().Recheck(table);
  EXPECT_GE(*faults, 1);
}

TEST_F(CheckTest, DamageInASideBufferIsReportedOnRequest) {
  const auto faults = CountFaults();
  Create();
  Fill(0, 1);
  const catalog::IndexId index = db_->CommitIndex(kNs, test::Spec("firm", R"({"firm": 1})"));
  store().Run([&](Step& step) { step.BeginIndex(id(), index); });
  Fill(1, 100);
  store().Barrier();
  for (const fs::path& table : FilesNamed(path(), ".sst")) Flip(table, 10);
  store().RecheckSideBuffers();
  EXPECT_GE(*faults, 1);
}

TEST_F(CheckTest, AScanTakesAMissingTableForDamage) {
  rocksdb::FileSystem& files = *engine::LocalEnv().GetFileSystem();
  EXPECT_EQ(CodeOf([&] { const engine::TableFile table(files, path() / "9.sst", 1000, {}); }),
            Code::kDataCorruptionDetected);
}

TEST_F(CheckTest, AMarkerThatNamesNoGenerationCostsNoTable) {
  MakeCheckpoint();
  const std::vector<std::string> documents = db_->Documents(kNs);
  db_.reset();
  std::ofstream(path() / "VERSION") << "underway-store 5\ngeneration 0\n";
  Reopen();
  EXPECT_EQ(db_->Documents(kNs), documents);
}

TEST_F(CheckTest, AGenerationStaysUntilANewerOneOpens) {
  MakeCheckpoint();
  const std::vector<std::string> documents = db_->Documents(kNs);
  db_.reset();
  fs::create_directory(path() / "generation-2");
  EXPECT_EQ(CodeOf([&] { Reopen(); }), Code::kDataCorruptionDetected);
  fs::remove_all(path() / "generation-2");
  Reopen();
  EXPECT_EQ(db_->Documents(kNs), documents);
}

class CannotOpenCurrent : public rocksdb::FileSystemWrapper {
 public:
  CannotOpenCurrent() : FileSystemWrapper(engine::LocalEnv().GetFileSystem()) {}
  const char* Name() const override { return "test"; }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path,
                                        const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                        rocksdb::IODebugContext* debug) override {
    if (path.ends_with("CURRENT")) return rocksdb::IOStatus::IOError("Too many open files");
    return target()->NewRandomAccessFile(path, options, file, debug);
  }
};

TEST_F(CheckTest, AFileThatCannotBeOpenedIsNotDamaged) {
  Create();
  db_.reset();
  const auto env = rocksdb::NewCompositeEnv(std::make_shared<CannotOpenCurrent>());
  EXPECT_EQ(CodeOf([&] { const Store opened({.directory = path(), .env = env.get()}); }),
            Code::kFileStreamFailed);
}

}  // namespace
}  // namespace underway::store
