#include "store/document_scan.h"

#include <optional>

#include "store/flushed.h"
#include "store/rocks.h"

namespace underway::store {

struct DocumentSource::State {
  column::Paths paths;
  const Snapshot* snapshot = nullptr;
  Prefix documents;
  std::optional<Flushed> flushed;
};

DocumentSource::DocumentSource(const CollectionView& collection, column::Paths paths)
    : DocumentSource(collection.snapshot(), collection.layout().live.documents().prefix,
                     std::move(paths)) {}

DocumentSource::DocumentSource(const Snapshot& snapshot, Prefix documents, column::Paths paths)
    : state_(new State{std::move(paths), &snapshot, documents}) {}

DocumentSource::DocumentSource(Store& store, Prefix documents, column::Paths paths)
    : state_(new State{std::move(paths)}) {
  state_->flushed.emplace(store, documents);
}

DocumentSource::~DocumentSource() = default;

struct DocumentScan::State {
  void Load(DocumentScan& scan) {
    const auto load = [&](const auto& rows) {
      scan.valid_ = rows.Valid();
      if (!scan.valid_) return;
      scan.key_ = rows.key();
      document = bson::View(rows.value());
    };
    cursor ? load(*cursor) : load(*flushed);
  }

  const column::Paths& paths;
  std::optional<Cursor> cursor;
  std::optional<Flushed::Scan> flushed;
  bson::View document;
};

DocumentScan::DocumentScan(const DocumentSource& source, const KeyRange& range)
    : state_(new State{source.state_->paths}) {
  if (const Snapshot* snapshot = source.state_->snapshot) {
    const Prefix prefix = source.state_->documents;
    state_->cursor.emplace(*snapshot, prefix.family,
                           PrefixBytes(prefix) + static_cast<char>(Section::kData), range,
                           Direction::kForward, Access::kBulk);
  } else {
    state_->flushed.emplace(*source.state_->flushed,
                            KeyRange{range.begin, range.end.empty() ? "\xff\xff" : range.end});
  }
  state_->Load(*this);
}

DocumentScan::~DocumentScan() = default;

void DocumentScan::Next() {
  state_->cursor ? state_->cursor->Next() : state_->flushed->Next();
  state_->Load(*this);
}

bson::View DocumentScan::document() { return state_->document; }

uint32_t DocumentScan::checksum() { return static_cast<uint32_t>(Checksum(document().bytes())); }

bool DocumentScan::Plain(std::span<column::PlainValue> out) {
  return state_->paths.Plain(state_->document, out);
}

}  // namespace underway::store
