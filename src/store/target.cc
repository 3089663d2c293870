#include "store/target.h"

#include "bson/key.h"

namespace underway::store {
namespace {

// Stops at the first array.
bson::Value ClusterValue(bson::View document, std::string_view path) {
  while (true) {
    const size_t dot = path.find('.');
    const bson::Value value = document[path.substr(0, dot)];
    if (dot == std::string_view::npos || value.is(bson::Type::kArray)) return value;
    if (!value.is(bson::Type::kDocument)) return {};
    document = value.AsView();
    path.remove_prefix(dot + 1);
  }
}

}  // namespace

std::string_view ArrayClusterKey() {
  static const std::string key = bson::Key(bson::View().AsArray());
  return key;
}

void DocumentKey::Assign(const Copy& copy, bson::View document) {
  bytes_.clear();
  too_long_ = false;
  if (copy.format.version == 2) {
    const bson::Value value = ClusterValue(document, copy.format.cluster_by);
    too_long_ = copy.max_cluster_bytes != 0 && value.bytes().size() > copy.max_cluster_bytes;
    const bool apart = value.is(bson::Type::kArray) || too_long_;
    bson::AppendKey(bytes_, apart ? bson::View().AsArray() : value);
  }
  cluster_size_ = bytes_.size();
  bson::AppendKey(bytes_, document["_id"]);
}

void DocumentKey::Assign(std::string_view key, size_t cluster_size) {
  bytes_.assign(key);
  too_long_ = false;
  cluster_size_ = cluster_size;
}

void Entries::Compose(Section section, std::string_view first, std::string_view second) const {
  key_.clear();
  key_.push_back(static_cast<char>(section));
  key_.append(first);
  key_.append(second);
}

void Entries::Select(size_t i) const {
  Compose(Section::kData, keys_[i], doc_key_.view());
  const std::string_view own = keys_.own_hint(i);
  CopyBytes(own_value_.data() + own_value_.size() - own.size(), own);
}

size_t Entries::bytes() const {
  if (size_ <= 1) return size_ * (key_.size() + kEntryOverheadBytes);
  return keys_.bytes() + size_ * (1 + doc_key_.size() + kEntryOverheadBytes);
}

std::string MultikeyKey(int field) {
  return {static_cast<char>(Section::kMultikey), static_cast<char>(field)};
}

TargetFunction::TargetFunction(TargetKind kind, const catalog::IndexSpec* spec) : kind_(kind) {
  if (kind != TargetKind::kIndex) return;
  generator_ = std::make_unique<index::KeyGenerator>(*spec);
}

TargetFunction::TargetFunction(const Copy& live)
    : kind_(TargetKind::kLocator),
      live_{.format = live.format, .max_cluster_bytes = live.max_cluster_bytes} {}

bool TargetFunction::Generate(bson::View document, const DocumentKey& key, Entries& out,
                              size_t most_key_bytes) const {
  out.Clear();
  switch (kind_) {
    case TargetKind::kDocuments:
      out.size_ = 1;
      out.Compose(Section::kData, key.bytes());
      out.value_ = document.bytes();
      out.multikey_ = key.cluster() == ArrayClusterKey();
      break;
    case TargetKind::kIds:
      out.size_ = 1;
      out.Compose(Section::kData, key.id());
      out.own_value_.assign(key.cluster());
      out.value_ = out.own_value_.view();
      break;
    case TargetKind::kLocator: {
      DocumentKey live_key;
      live_key.Assign(live_, document);
      out.size_ = 1;
      out.Compose(Section::kData, live_key.bytes());
      out.own_value_.assign(key.cluster());
      out.value_ = out.own_value_.view();
      break;
    }
    case TargetKind::kIndex:
      if (!generator_->Generate(document, out.keys_, {.key_bytes = most_key_bytes})) return false;
      FillIndex(key, out);
      break;
  }
  return true;
}

void TargetFunction::FillIndex(const DocumentKey& key, Entries& out) {
  const index::Keys& keys = out.keys_;
  out.multikey_ = keys.multikey();
  out.own_value_.clear();
  if (keys.unindexable() != index::Unindexable::kNo) {
    out.size_ = 1;
    out.Compose(Section::kUnindexable, key.bytes());
    out.own_value_.push_back(static_cast<char>(keys.unindexable()));
  } else {
    out.size_ = keys.size();
    if (keys.size() == 1) out.Compose(Section::kData, keys[0], key.bytes());
    if (keys.size() > 1) out.doc_key_.assign(key.bytes());
    PutVarint(out.own_value_, key.bytes().size());
    out.own_value_.append(keys.hint());
    if (!keys.empty()) out.own_value_.append(keys.own_hint(0));
  }
  out.value_ = out.own_value_.view();
}

SideRecord SideRecord::Decode(std::string_view stored) {
  Reader reader(stored);
  return {reader.Fixed<char>() == kPut, reader.rest()};
}

}  // namespace underway::store
