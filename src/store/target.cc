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

// `out` must have room, or earlier views would dangle.
std::string_view AppendEntryKey(ByteBuffer& out, Section section, std::string_view first,
                                std::string_view second = {}) {
  const size_t start = out.size();
  out.push_back(static_cast<char>(section));
  out.append(first);
  out.append(second);
  return out.view().substr(start);
}

}  // namespace

std::string_view ArrayClusterKey() {
  static const std::string key = bson::Key(bson::View().AsArray());
  return key;
}

void DocumentKey::Assign(const Copy& copy, bson::View document) {
  bytes_.clear();
  if (copy.format.version == 2) {
    const bson::Value value = ClusterValue(document, copy.format.cluster_by);
    const bool apart =
        value.is(bson::Type::kArray) ||
        (copy.max_cluster_bytes != 0 && value.bytes().size() > copy.max_cluster_bytes);
    bson::AppendKey(bytes_, apart ? bson::View().AsArray() : value);
  }
  cluster_size_ = bytes_.size();
  bson::AppendKey(bytes_, document["_id"]);
}

void DocumentKey::Assign(std::string_view key, size_t cluster_size) {
  bytes_.assign(key);
  cluster_size_ = cluster_size;
}

void Entries::Clear() {
  entries_.clear();
  bytes_.clear();
  multikey_ = 0;
}

std::string MultikeyKey(int field) {
  return {static_cast<char>(Section::kMultikey), static_cast<char>(field)};
}

TargetFunction::TargetFunction(TargetKind kind, const catalog::IndexSpec* spec) : kind_(kind) {
  if (kind != TargetKind::kIndex) return;
  generator_ = std::make_unique<index::KeyGenerator>(*spec);
}

void TargetFunction::Generate(bson::View document, const DocumentKey& key, Entries& out) const {
  out.Clear();
  switch (kind_) {
    case TargetKind::kDocuments:
      out.entries_.push_back(
          {AppendEntryKey(out.bytes_, Section::kData, key.bytes()), document.bytes()});
      out.multikey_ = key.cluster() == ArrayClusterKey();
      return;
    case TargetKind::kIds:
      out.bytes_.reserve(1 + key.bytes().size());
      out.bytes_.append(key.cluster());
      out.entries_.push_back({AppendEntryKey(out.bytes_, Section::kData, key.id()),
                              {out.bytes_.data(), key.cluster().size()}});
      return;
    case TargetKind::kIndex:
      GenerateIndex(document, key, out);
      return;
  }
}

void TargetFunction::GenerateIndex(bson::View document, const DocumentKey& key,
                                   Entries& out) const {
  const index::Keys& keys = out.keys_;
  generator_->Generate(document, out.keys_);
  out.multikey_ = keys.multikey();
  const bool unindexable = keys.unindexable() != index::Unindexable::kNo;

  // All entries share one value, which comes first.
  ByteBuffer& bytes = out.bytes_;
  if (unindexable) {
    bytes.push_back(static_cast<char>(keys.unindexable()));
  } else {
    PutVarint(bytes, key.bytes().size());
    bytes.append(keys.hint());
  }
  size_t room = bytes.size() + (keys.size() + 1) * (1 + key.bytes().size());
  for (size_t i = 0; i < keys.size(); ++i) room += keys[i].size();
  bytes.reserve(room);
  const std::string_view value = bytes.view();

  if (unindexable) {
    out.entries_.push_back({AppendEntryKey(bytes, Section::kUnindexable, key.bytes()), value});
  }
  for (size_t i = 0; i < keys.size(); ++i) {
    out.entries_.push_back({AppendEntryKey(bytes, Section::kData, keys[i], key.bytes()), value});
  }
}

SideRecord SideRecord::Decode(std::string_view stored) {
  Reader reader(stored);
  return {reader.Fixed<char>() == kPut, reader.rest()};
}

}  // namespace underway::store
