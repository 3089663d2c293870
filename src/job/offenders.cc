#include "job/offenders.h"

#include "bson/shell_text.h"
#include "expr/utf8.h"
#include "index/keys.h"
#include "job/checkpoint.h"

namespace underway::job {
namespace {

// The list travels in an abort marker, and stays in the catalog.
constexpr size_t kMaxListBytes = 256 << 10;
constexpr size_t kMaxShownBytes = 200;
constexpr size_t kOffendersInMessage = 5;

bson::View Fetch(const store::CollectionView& collection, std::string_view key,
                 store::Record& record) {
  if (!collection.Fetch(key, record)) {
    Fail(Code::kDataCorruptionDetected, "an index entry names a document that does not exist");
  }
  return record.document();
}

std::string Shown(bson::Value value) {
  std::string text = bson::ToShellText(value);
  if (text.size() <= kMaxShownBytes) return text;
  return fmt::format("{}...", expr::Utf8Prefix(text, kMaxShownBytes));
}

// {key: {...}, ids: [...]}
bson::Document Describe(const store::CollectionView& collection,
                        const index::KeyGenerator& generator, const Offender& offender) {
  store::Record record;
  const bson::View first = Fetch(collection, offender.document_keys.front(), record);
  bson::Builder out;
  out.Add("key", generator.KeyValues(first, offender.index_key).view()).OpenArray("ids");
  for (const std::string& key : offender.document_keys) {
    if (out.size() > kMaxListBytes) break;
    out.Push(Fetch(collection, key, record).front().value);
  }
  return out.Close().Finish();
}

}  // namespace

void AddOffenders(bson::Builder& out, const store::CollectionView& collection,
                  const catalog::IndexSpec& spec, const std::vector<Offender>& offenders) {
  const index::KeyGenerator generator(spec);
  out.OpenArray("duplicates");
  for (const Offender& offender : offenders) {
    const bson::Document described = Describe(collection, generator, offender);
    if (out.size() + described.bytes().size() <= kMaxListBytes) out.Push(described.view());
  }
  out.Close();
}

Error DuplicateKeyError(const store::CollectionView& collection, const catalog::IndexSpec& spec,
                        const std::vector<Offender>& offenders) {
  const index::KeyGenerator generator(spec);
  std::string message = fmt::format("E11000 duplicate key error collection: {} index: {}",
                                    collection.definition().ns, spec.name);
  bson::Builder details;
  details.Add("keyPattern", spec.key.view());
  for (size_t i = 0; i < std::min(offenders.size(), kOffendersInMessage); ++i) {
    const bson::Document described = Describe(collection, generator, offenders[i]);
    message += fmt::format("{} dup key: {} in _id {}", i == 0 ? "" : ";", Shown(described["key"]),
                           Shown(described["ids"]));
    if (i == 0 && described.bytes().size() < kMaxListBytes / 2) {
      details.Add("keyValue", described["key"]);
    }
  }
  if (offenders.size() > kOffendersInMessage) {
    message += fmt::format("; and {}{} more", offenders.size() < kMaxOffenders ? "" : "at least ",
                           offenders.size() - kOffendersInMessage);
  }
  AddOffenders(details, collection, spec, offenders);
  return {Code::kDuplicateKey, message, details.FinishBytes()};
}

Error UnindexableError(const store::CollectionView& collection, const catalog::IndexSpec& spec,
                       std::string_view doc_key, std::string_view reason) {
  store::Record record;
  const std::string id = Shown(Fetch(collection, doc_key, record).front().value);
  const Error why =
      index::UnindexableError(static_cast<index::Unindexable>(reason.at(0)), spec.name);
  return {why.code(), fmt::format("{}, in _id {}", why.what(), id)};
}

std::optional<Error> FindUnindexable(const store::Snapshot& snapshot, const catalog::Job& job) {
  const store::CollectionView* collection = snapshot.FindCollection(job.collection);
  if (collection == nullptr) return std::nullopt;
  for (const catalog::Index& index : collection->definition().indexes) {
    if (index.job != job.id) continue;
    const store::Cursor cursor = collection->ScanUnindexable(*collection->CompleteIndex(index.id));
    if (!cursor.Valid()) continue;
    return UnindexableError(*collection, index.spec, cursor.key(), cursor.value());
  }
  return std::nullopt;
}

}  // namespace underway::job
