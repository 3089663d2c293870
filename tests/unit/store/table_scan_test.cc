// A DocumentScan of whole documents, from the tables alone.
#include <fstream>
#include <random>

#include "store/documents/document_scan.h"
#include "unit/store/fixture.h"

namespace underway::store {
namespace {

using Pairs = std::vector<std::pair<std::string, std::string>>;

template <class Scan>
Pairs Collect(Scan&& scan) {
  Pairs pairs;
  for (; scan.Valid(); scan.Next()) pairs.emplace_back(scan.key(), scan.document().bytes());
  return pairs;
}

class TableScanTest : public StoreTest, public testing::WithParamInterface<catalog::Format> {
 protected:
  DocumentSource Tables() {
    return {store(), collection().layout().live.documents().prefix, column::Paths::Whole()};
  }

  // Of any size from tiny to several blocks, compressible or not.
  void Write(int id) {
    const size_t size = random_() % 50 == 0 ? 100'000 : random_() % 1500;
    const std::string pad = id / 500 % 2 == 0 ? std::string(size, 'x') : RandomBytes(size);
    bson::Builder out;
    out.Add("_id", id).Add("firm", static_cast<int>(random_() % 3)).Add("pad", bson::Binary{pad});
    db_->Put(kNs, {out.Finish()});
  }

  const KeyRange all_;
  std::mt19937 random_{7};
};

TEST_P(TableScanTest, AgreesWithACursorThroughFlushesAndCompactions) {
  db_->Change(catalog::CreateCollection{"db.before", GetParam()});
  Create(GetParam());
  db_->Change(catalog::CreateCollection{"db.after", GetParam()});
  EXPECT_FALSE(DocumentScan(Tables(), all_).Valid());
  for (int id = 0; id < 8000; ++id) Write(id);
  std::vector<std::shared_ptr<const Snapshot>> old;  // They keep several versions in one file.
  for (int round = 0; round < 12; ++round) {
    for (const char* other : {"db.before", "db.after"}) db_->Put(other, R"({"_id": 5})");
    for (int i = 0; i < 300; ++i) {
      const int id = static_cast<int>(random_() % (i % 2 == 0 ? 9000 : 20));
      Write(id);
      if (i % 30 == 0) old.push_back(db_->Current());
      if (i % 3 == 0) db_->Delete(kNs, std::to_string(id));
    }
    store().Barrier();
    const DocumentSource flushed = Tables();
    const Pairs expected = Collect(collection().ScanDocuments());
    Write(-1 - round);
    store().Barrier();

    ASSERT_TRUE(Collect(DocumentScan(flushed, all_)) == expected);
    for (int i = 0; i < 20; ++i) {
      const auto first = expected.begin() + static_cast<int>(random_() % (expected.size() - 300));
      const auto last = first + static_cast<int>(random_() % 300);
      ASSERT_TRUE(Collect(DocumentScan(flushed, {first->first, last->first})) ==
                  Pairs(first, last));
      ASSERT_TRUE(Collect(DocumentScan(flushed, {first->first + '\0', last->first + '\0'})) ==
                  Pairs(first + 1, last + 1));
    }
  }
}

TEST_P(TableScanTest, DamageIsNeverTakenForTheEnd) {
  Create(GetParam());
  Fill(0, 1000, 500);
  store().Barrier();
  std::filesystem::path largest;
  for (const auto& file : std::filesystem::recursive_directory_iterator(path())) {
    if (file.path().extension() == ".sst" && file.file_size() > 400'000) largest = file.path();
  }
  const DocumentSource flushed = Tables();
  const Pairs expected = Collect(DocumentScan(flushed, all_));
  const auto size = static_cast<std::streamoff>(std::filesystem::file_size(largest));
  int found = 0;
  for (std::streamoff at = 0; at < size; at += size - at > 100 ? (size - at) / 20 : 1) {
    const auto flip = [&] {
      std::fstream file(largest, std::ios::binary | std::ios::in | std::ios::out);
      const int byte = file.seekg(at).get();
      file.seekp(at).put(static_cast<char>(byte ^ 4));
    };
    flip();
    found += CodeOf([&] {
               EXPECT_TRUE(Collect(DocumentScan(flushed, all_)) == expected) << at;
             }).has_value();
    flip();
  }
  EXPECT_GT(found, 100);
}

INSTANTIATE_TEST_SUITE_P(Formats, TableScanTest, testing::Values(kFormat1, kFormat2));

}  // namespace
}  // namespace underway::store
