#include "unit/query/fixture.h"

#include "bson/json.h"
#include "bson/key.h"
#include "index/spec.h"

namespace underway::query {

TestCollection::TestCollection(const catalog::Format& format) : db_(directory_.path() / "store") {
  db_.Change(catalog::CreateCollection{kNs, format});
}

void TestCollection::Put(const std::vector<bson::Document>& documents) {
  db_.Put(kNs, documents);
  for (const bson::Document& document : documents) model_[bson::Key(document["_id"])] = document;
}

void TestCollection::Delete(bson::Value id) {
  db_.Delete(kNs, bson::ToJson(id));
  model_.erase(bson::Key(id));
}

void TestCollection::BeginIndex(const catalog::IndexSpec& spec) {
  CHECK(!model_.empty());  // Or the index would be complete at once.
  db_.Change(catalog::StartBuild{kNs, {spec}});
  const catalog::Collection definition = Current()->Find(kNs)->definition();
  Build& build = builds_[spec.name];
  db_.store().Run([&](store::Step& step) {
    build.prefix = step.BeginIndex(definition.id, definition.FindIndex(spec.name)->id);
  });
  // Writing every document afresh puts all the entries in the side buffer, in place of a scan.
  std::vector<bson::Document> documents;
  documents.reserve(model_.size());
  for (const auto& [key, document] : model_) documents.push_back(document);
  for (const bson::Document& document : documents) Delete(document["_id"]);
  Put(documents);
  db_.store().Run([&](store::Step& step) { step.BeginDrain(build.prefix); });
  db_.store().Run([&](store::Step& step) {
    build.drain_from = step.Drain(build.prefix, "", documents.size() / 2 + 1, UINT64_MAX).next;
  });
}

void TestCollection::CompleteIndex(const std::string& name) {
  const Build& build = builds_.at(name);
  db_.store().Run([&](store::Step& step) {
    if (build.drain_from) step.Drain(build.prefix, *build.drain_from, UINT64_MAX, UINT64_MAX);
    step.Complete(build.prefix);
  });
}

void TestCollection::CommitIndex(const std::string& name) {
  const catalog::Index index = *Current()->Find(kNs)->definition().FindIndex(name);
  if (index.spec.unique) db_.Change(catalog::Enforce{index.job});
  db_.Change(catalog::CommitJob{index.job});
}

void TestCollection::AddIndex(std::string_view definition_json) {
  catalog::IndexSpec spec = index::ParseSpec(bson::FromJson(definition_json));
  spec.keeps_marks = true;
  if (model_.empty()) return void(db_.CommitIndex(kNs, spec));
  BeginIndex(spec);
  CompleteIndex(spec.name);
  CommitIndex(spec.name);
}

std::vector<bson::Document> ReadAll(Stream& stream, size_t park_every) {
  Operation op;
  std::vector<bson::Document> documents;
  while (const std::optional<bson::View> document = stream.Next(op)) {
    documents.emplace_back(*document);
    if (documents.size() % park_every == 0) stream.Park();
  }
  return documents;
}

}  // namespace underway::query
