#include "query/collection_scan.h"

#include <algorithm>
#include <atomic>
#include <deque>
#include <exception>
#include <functional>
#include <latch>
#include <optional>
#include <string>
#include <utility>

#include "base/coding.h"
#include "base/pool.h"
#include "expr/field_picker.h"

namespace underway::query {
namespace {

// A piece is at most about this large, and takes a few milliseconds.
constexpr int64_t kPieceDocuments = 16'384;
constexpr int64_t kPieceBytes = 16 << 20;
constexpr int64_t kMinPieces = 8;
// A scan reads this many documents alone, so that a short one pays nothing.
constexpr int64_t kDocumentsBeforeSplit = 4096;
// Past this much of results, a piece waits for the scan's own thread.
constexpr size_t kReadAheadBytes = 1 << 20;
constexpr size_t kPiecesPerThread = 2;

// Shared by all scans, which leaves half of the cores or more to other work.
size_t SpareThreads() {
  static const size_t count = std::clamp(AvailableCores() / 2, 1, 3);
  return count;
}

// Calls `work(i)`, which must not throw, for each i below `count`. The caller takes whatever the
// spare threads have not begun, so it never waits for another scan.
void RunTogether(size_t count, const std::function<void(size_t)>& work) {
  struct Round {
    explicit Round(size_t count) : done(static_cast<ptrdiff_t>(count)) {}
    std::atomic<size_t> next = 0;
    std::latch done;
  };
  static Pool pool("scan", static_cast<int>(SpareThreads()));
  const auto round = std::make_shared<Round>(count);
  const auto take_part = [round, count, work = &work] {
    for (size_t i = round->next++; i < count; i = round->next++) {
      (*work)(i);
      round->done.count_down();
    }
  };
  for (size_t i = pool.queued(); i < SpareThreads(); ++i) pool.Post(take_part);
  take_part();
  round->done.wait();
}

// The matching documents of a range of keys: those read ahead, and then the rest.
class Piece {
 public:
  Piece(const SourceContext& context, store::KeyRange range)
      : context_(context), range_(std::move(range)) {}

  std::optional<bson::View> Next(Operation& op, int64_t examine_at_most = INT64_MAX) {
    if (taken_ == ahead_.size()) return Read(op, examine_at_most);
    const std::string_view rest = std::string_view(ahead_).substr(taken_);
    const bson::View document(rest.substr(0, Load<uint32_t>(rest.data())));
    taken_ += document.bytes().size();
    op.Tick();
    return document;
  }

  // May run on another thread than that of `request`.
  void ReadAhead(const Operation& request, const expr::FieldPicker& picker) {
    Operation op(request.deadline());
    const Operation::Scope scope(op);
    size_t whole_bytes = 0;
    try {
      while (!ended_ && whole_bytes < kReadAheadBytes && !request.killed()) {
        if (const auto document = Read(op, 1)) picker.Append(*document, ahead_);
        whole_bytes = ahead_.size();
      }
    } catch (...) {
      ahead_.resize(whole_bytes);
      error_ = std::current_exception();
    }
  }

  int64_t TakeExamined() { return std::exchange(examined_, 0); }
  // Only after a Next that examined its most. Returns the least key that is left out.
  std::string EndHere() {
    ended_ = true;
    return std::string(cursor_->key()) + '\0';
  }

  size_t Park() {
    if (cursor_ && !error_) cursor_->Park();
    return ahead_.capacity();
  }

 private:
  std::optional<bson::View> Read(Operation& op, int64_t examine_at_most) {
    if (error_) std::rethrow_exception(error_);
    for (; !ended_ && examine_at_most > 0; --examine_at_most) {
      if (cursor_) {
        cursor_->Next();
      } else {
        cursor_ = context_.collection->ScanDocuments(range_, store::Direction::kForward,
                                                     WholeScanAccess(context_));
      }
      if (!cursor_->Valid()) {
        cursor_.reset();
        ended_ = true;
        break;
      }
      ++examined_;
      const bson::View document = cursor_->document();
      op.Tick(1 + TicksFor(document));
      if (context_.filter->Matches(document)) return document;
    }
    return std::nullopt;
  }

  const SourceContext& context_;
  const store::KeyRange range_;
  std::optional<store::Cursor> cursor_;
  bool ended_ = false;
  int64_t examined_ = 0;

  std::string ahead_;
  size_t taken_ = 0;          // bytes of ahead_
  std::exception_ptr error_;  // comes after ahead_
};

class CollectionScan : public Source {
 public:
  explicit CollectionScan(SourceContext& context) : context_(context) {
    pieces_.emplace_back(context, store::KeyRange());
  }

  bool Advance(Operation& op) override {
    while (!pieces_.empty()) {
      Piece& piece = pieces_.front();
      const std::optional<bson::View> document = piece.Next(op, until_split_);
      const int64_t examined = piece.TakeExamined();
      context_.stats.documents_examined += examined;
      until_split_ -= examined;
      if (until_split_ == 0) Split(piece.EndHere());
      if (document) {
        current_ = *document;
        return true;
      }
      pieces_.pop_front();
      if (pieces_.empty()) ReadAhead(op);
    }
    return false;
  }

  bson::View Current(Operation&) override { return current_; }

  size_t Park() override {
    size_t bytes = 0;
    for (const std::string& cut : cuts_) bytes += sizeof(std::string) + cut.size();
    for (Piece& piece : pieces_) bytes += piece.Park();
    return bytes;
  }

 private:
  void Split(std::string begin);
  void ReadAhead(const Operation& op);

  SourceContext& context_;
  int64_t until_split_ = kDocumentsBeforeSplit;
  std::deque<Piece> pieces_;
  std::deque<std::string> cuts_;  // where each later piece begins
  bson::View current_;
};

void CollectionScan::Split(std::string begin) {
  const store::CollectionView& collection = *context_.collection;
  const int64_t parts = std::max(
      {collection.count() / kPieceDocuments, collection.bytes() / kPieceBytes, kMinPieces});
  cuts_.push_back(begin);
  for (std::string& cut : collection.SplitPoints({.begin = std::move(begin)}, parts)) {
    if (cut > cuts_.back()) cuts_.push_back(std::move(cut));
  }
  until_split_ = INT64_MAX;
}

void CollectionScan::ReadAhead(const Operation& op) {
  while (!cuts_.empty() && pieces_.size() < (SpareThreads() + 1) * kPiecesPerThread) {
    store::KeyRange range{.begin = std::move(cuts_.front())};
    cuts_.pop_front();
    if (!cuts_.empty()) range.end = cuts_.front();
    pieces_.emplace_back(context_, std::move(range));
  }
  if (pieces_.size() < 2) return;
  const expr::FieldPicker picker(context_.fields);
  RunTogether(pieces_.size(), [&](size_t i) { pieces_[i].ReadAhead(op, picker); });
  op.Check();
}

}  // namespace

std::unique_ptr<Source> OpenCollectionScan(SourceContext& context) {
  return std::make_unique<CollectionScan>(context);
}

}  // namespace underway::query
