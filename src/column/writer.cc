#include "column/writer.h"

#include <algorithm>
#include <vector>

#include "column/format.h"
#include "column/tree.h"

namespace underway::column {
namespace {

constexpr uint64_t kMaxKeyBytes = 512 << 10;  // Of a group, with its overlays.
constexpr size_t kMaxOverlayBytes = 1 << 10;  // A longer one is left to the table.
// A group with more overlays than this has no columns: its table is about as quick to read, and
// every compaction would write them twice.
constexpr uint64_t kTableBytesPerOverlayByte = 3;
// A tree's first group records every path, so it is short. The groups after it skip what did not
// fit, which saves most of the work. Shapes drift, so a tree does not last.
constexpr uint32_t kFirstGroupDivisor = 8;
constexpr uint32_t kGroupsPerTree = 32;
constexpr uint64_t kUsualErrorBytes = 4 << 10;  // A row's place in the table is known to a block.
constexpr uint64_t kUsualStoredPercent = 70;
constexpr uint64_t kEntryBytes = 16;  // In the directory, besides the name.
constexpr uint32_t kLeastRows = 16;   // Fewer are read from the table as fast, if they are short.

// Values are short up to these means. The first fits a name, and the second a digest in hex.
constexpr double kShortProseBytes = 32;
constexpr double kShortWordBytes = 64;
constexpr double kProseSpaces = 2;
// As stored, for each document. An array of short values counts up to the first, and values of any
// length up to the second.
constexpr double kShortStoredBytes = 72;
constexpr double kSlightStoredBytes = 8;
constexpr double kSlightBytesPerRow = 2;  // Also those that few documents have.
constexpr double kColumnHeadBytes = 64;
constexpr double kIdentifierBytes = 17;  // A UUID and its subtype.

// A column of the group that is being written.
struct Candidate {
  Tree::Node* node;
  size_t parent;       // The root is its own.
  uint32_t documents;  // About how many have it.
  std::string stored;  // Empty if its values cannot be kept.
  bool kept = false;   // With its values.
  bool listed = false;
  size_t children = 0;  // That are listed.
  Extent extent;

  // 0 if its values are short. Otherwise it is low for the columns that are cheap and most likely
  // to be asked for.
  double Cost(uint32_t all_documents) const {
    const auto [bytes, spaces] = node->column.MeanLengths();
    const double each = (static_cast<double>(stored.size()) - kColumnHeadBytes) / documents;
    const bool is_short = bytes <= (spaces < kProseSpaces ? kShortWordBytes : kShortProseBytes);
    if (each <= (is_short ? kShortStoredBytes : kSlightStoredBytes)) return 0;
    if (each * documents <= kSlightBytesPerRow * all_documents) return 0;
    return each * std::max(1.0, bytes / kIdentifierBytes) * (1 + spaces);
  }
};

// Parents come before their children.
void List(Tree::Node& node, size_t parent, uint32_t documents, std::vector<Candidate>& out) {
  const size_t own = out.size();
  documents = std::clamp(node.uses, 1U, documents);
  out.push_back({&node, parent, documents});
  if (node.column.unfit() > node.uses / 2) node.skipped = true;
  if (node.skipped || node.repeated) return;
  out[own].stored = node.column.Encode();
  for (auto& [name, child] : node.children) {
    if (child->uses != 0) List(*child, own, documents, out);
  }
}

// Returns about how many bytes the group takes, of which `spent` are given.
uint64_t Choose(std::vector<Candidate>& all, uint64_t spent, uint64_t budget) {
  std::vector<std::pair<double, size_t>> order;
  for (size_t i = 0; i < all.size(); ++i) {
    spent += kEntryBytes + all[i].node->name.size();
    if (!all[i].stored.empty()) order.emplace_back(i == 0 ? 0 : all[i].Cost(all[0].documents), i);
  }
  // Ties go by name, so that the tables of a collection tend to keep the same columns.
  std::ranges::sort(order, {}, [&](const auto& entry) {
    return std::tie(entry.first, all[entry.second].node->name);
  });
  for (const auto& [cost, chosen] : order) {
    std::vector<size_t> chain;  // It needs its ancestors.
    uint64_t bytes = 0;
    for (size_t i = chosen; !all[i].kept; i = all[i].parent) {
      chain.push_back(i);
      bytes += all[i].stored.size();
      if (i == 0) break;
    }
    if (cost != 0 && spent + bytes > budget) continue;
    spent += bytes;
    for (const size_t i : chain) all[i].kept = true;
  }
  return spent;
}

// Lists the children of the columns that are kept. One that is not says where its values are, but
// fetching most documents one by one is no faster than reading them all.
void StandIn(std::vector<Candidate>& all) {
  for (Candidate& column : all) {
    column.listed = all[column.parent].kept;
    if (column.listed && &column != all.data()) ++all[column.parent].children;
    if (column.kept) continue;
    const bool sparse = column.documents <= all[0].documents / 2;
    column.stored = column.listed && sparse ? column.node->column.EncodePresence() : "";
  }
}

}  // namespace

Writer::Writer(std::function<void(std::string_view)> append, Limits limits)
    : append_(std::move(append)), limits_(limits) {}

Writer::~Writer() = default;

void Writer::Add(std::string_view key, std::optional<bson::View> document, uint64_t table_bytes) {
  StartRow(key, table_bytes);
  if (document) {
    tree_->Add(rows_, key, *document);
    document_bytes_ += document->bytes().size();
  }
  last_is_overlay_ = false;
  ++rows_;
}

void Writer::AddOverlay(std::string_view key, std::string_view overlay, uint64_t table_bytes) {
  StartRow(key, table_bytes);
  overlays_.Add(rows_++, overlay.size() <= kMaxOverlayBytes ? overlay : "");
  last_is_overlay_ = true;
}

void Writer::AddOlderVersion() {
  if (last_is_overlay_) overlays_.LeaveLastToTable();
}

void Writer::StartRow(std::string_view key, uint64_t table_bytes) {
  if (rows_ != 0 && (new_collection_ || rows_ == most_rows_ ||
                     key_bytes_ + overlays_.bytes() > kMaxKeyBytes || tree_->full())) {
    EndGroup(table_bytes);
  }
  if (rows_ == 0) {
    table_start_ = table_bytes;
    StartGroup(key);
  }
  keys_.Add(key);
  key_bytes_ += key.size();
}

void Writer::StartGroup(std::string_view key) {
  PutBytes(index_, key);
  most_rows_ = limits_.group_rows;
  if (std::exchange(new_collection_, false) || ++groups_of_tree_ == kGroupsPerTree) {
    tree_ = std::make_unique<Tree>();
    groups_of_tree_ = 0;
    most_rows_ = std::max(most_rows_ / kFirstGroupDivisor, 1U);
  }
}

void Writer::EndGroup(uint64_t table_bytes) {
  // Dense blocks take as little as half the bytes, and no less time to read. So they count as the
  // documents usually would under LZ4.
  const uint64_t stored = std::max(table_bytes, table_start_) - table_start_;
  WriteGroup(std::clamp(document_bytes_ * kUsualStoredPercent / 100, stored, 2 * stored))
      .Put(index_);
  tree_->NextGroup(rows_);
  keys_ = {};
  overlays_ = {};
  document_bytes_ = key_bytes_ = rows_ = 0;
}

// Returns where its directory is.
Extent Writer::WriteGroup(uint64_t table_bytes) {
  if (overlays_.bytes() * kTableBytesPerOverlayByte > table_bytes + kUsualErrorBytes) return {};
  const std::string keys = keys_.Encode();
  std::vector<Candidate> all;
  List(tree_->root(), 0, rows_, all);
  const auto budget = static_cast<uint64_t>(static_cast<double>(table_bytes + kUsualErrorBytes) *
                                            limits_.table_share);
  if (Choose(all, keys.size(), budget) > budget && rows_ < kLeastRows) return {};
  // A group that is tiny, or mostly tombstones, says little about the next one.
  if (table_bytes >= 8 * kUsualErrorBytes && tree_->root().uses > rows_ / 2) {
    for (const Candidate& column : all) {
      if (!column.stored.empty()) column.node->skipped = !column.kept;
    }
  }
  StandIn(all);

  std::string bytes;
  const auto place = [&](std::string_view part) {
    bytes.append(part);
    return Extent{file_bytes_ + bytes.size() - part.size(), part.size(), Checksum(part)};
  };
  // The smallest lie last, in the pages that every scan reads for the keys and the directory.
  std::vector<Candidate*> by_size;
  for (Candidate& column : all) {
    if (!column.stored.empty()) by_size.push_back(&column);
  }
  std::ranges::sort(by_size, std::greater(), [](const Candidate* c) { return c->stored.size(); });
  for (Candidate* column : by_size) column->extent = place(column->stored);

  std::string directory;
  place(keys).Put(directory);
  for (const Candidate& column : all) {
    if (!column.listed) continue;
    PutBytes(directory, column.node->name);
    column.extent.Put(directory);
    PutVarint(directory, column.children);
  }
  if (!overlays_.empty()) place(overlays_.Encode()).Put(directory);
  const Extent extent = place(directory);
  append_(bytes);
  file_bytes_ += bytes.size();
  return extent;
}

void Writer::Finish(uint64_t identity, uint64_t table_bytes) {
  if (rows_ != 0) EndGroup(table_bytes);
  const uint64_t size = index_.size();
  const uint64_t checksum = Checksum(index_, identity);
  PutFixed(index_, size);
  PutFixed(index_, checksum);
  append_(index_.append(kMagic));
}

}  // namespace underway::column
