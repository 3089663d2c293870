#include "query/tie_order.h"

#include <algorithm>
#include <utility>

#include "bson/builder.h"
#include "bson/key.h"
#include "query/key_scan.h"
#include "query/union_source.h"

namespace underway::query {
namespace {

// An order by fields that have one value each, and then by the document key.
struct PlainOrder {
  bool operator==(const PlainOrder&) const = default;

  absl::InlinedVector<std::pair<std::string_view, int>, 2> fields;  // each path, and 1 or -1
  bool backward = false;                                            // of the document keys
};

// Whether all results whose order is open have one value there.
bool IsTied(std::string_view path, const Goal& goal) {
  return path == goal.distinct_path || !goal.sort[path].missing();
}

std::optional<PlainOrder> PlainOrderOf(const Candidate* candidate, const Goal& goal) {
  if (candidate == nullptr) return PlainOrder();
  if (candidate->disjunction != nullptr) return std::nullopt;
  const Table& table = candidate->table;
  PlainOrder order{.backward = candidate->direction == store::Direction::kBackward};
  if (table.kind() == Table::Kind::kDocuments) return order;
  // Results that tie under one collation need not tie under another.
  if (table.collator() != nullptr || goal.collator != nullptr) return std::nullopt;
  for (size_t i = candidate->merged_fields; i < table.fields().size(); ++i) {
    const index::KeyField& field = table.fields()[i];
    if (i < candidate->bounds.size() && OnePoint(candidate->bounds[i])) continue;
    if (table.multikey(i)) return std::nullopt;
    if (IsTied(field.path, goal)) continue;
    const bool descending = field.descending != order.backward;
    if (field.path == "_id" && goal.collection->format().cluster_by.empty()) {
      order.backward = descending;
      break;
    }
    order.fields.emplace_back(field.path, descending ? -1 : 1);
  }
  return order;
}

void AppendInOrder(std::string_view bytes, bool backward, std::string& key) {
  key += bytes;
  if (backward) bson::Invert(key, key.size() - bytes.size());
}

}  // namespace

bool HaveSameOrder(const Candidate* a, const Candidate* b, const Goal& goal) {
  if (a == b) return true;
  const std::optional<PlainOrder> order = PlainOrderOf(a, goal);
  return order && order == PlainOrderOf(b, goal);
}

TieOrder::TieOrder(const Goal& goal, const Candidate* model) : goal_(goal) {
  const std::optional<PlainOrder> plain = PlainOrderOf(model, goal);
  if (!plain) {
    irregular_ = model;
    backward_ = model->direction == store::Direction::kBackward;
    return;
  }
  backward_ = plain->backward;
  if (plain->fields.empty()) return;
  bson::Builder fields;
  for (const auto& [path, direction] : plain->fields) fields.Add(path, direction);
  fields_ = fields.Finish();
  by_fields_.emplace(fields_);
}

void TieOrder::AddFields(expr::FieldSet& fields) const {
  fields.whole_document = fields.whole_document || irregular_ != nullptr;
  for (const bson::Element& field : fields_) fields.AddPath(field.name);
  const Table documents = Table::Documents(*goal_.collection);
  for (const index::KeyField& field : documents.fields()) fields.AddPath(field.path);
}

bool TieOrder::IsCoveredBy(const Table& table) const {
  return irregular_ == nullptr && std::ranges::all_of(fields_, [&](const bson::Element& field) {
           return HasField(table, field.name);
         });
}

void TieOrder::Append(bson::View document, std::string_view doc_key, std::string& key) {
  if (by_fields_) {
    key += by_fields_->Of(document);
  } else if (irregular_ != nullptr && irregular_->disjunction != nullptr) {
    const size_t branch = BranchOf(*irregular_, document);
    backward_ = irregular_->branches[branch].direction == store::Direction::kBackward;
    bson::AppendKey(key, bson::OwnedValue::Int32(static_cast<int32_t>(branch)));
    AppendFirstEntry(irregular_->branches[branch], document, key);
  } else if (irregular_ != nullptr) {
    AppendFirstEntry(*irregular_, document, key);
  }
  if (doc_key.empty()) {
    doc_key_.Assign(goal_.collection->layout().live, document);
    doc_key = doc_key_.bytes();
  }
  AppendInOrder(doc_key, backward_, key);
}

// The entry at which the scan first meets the document, less its document key.
void TieOrder::AppendFirstEntry(const Candidate& scan, bson::View document, std::string& key) {
  if (scan.table.kind() == Table::Kind::kIds) bson::AppendKey(key, document["_id"]);
  if (scan.table.index() == nullptr) return;
  scan.table.index()->generator->Generate(document, keys_, {.op = Operation::Current()});
  std::optional<std::string_view> first;
  for (size_t i = 0; i < keys_.size(); ++i) {
    if (!IsWithin(scan.table, scan.bounds, keys_[i])) continue;
    const std::string_view rest =
        keys_[i].substr(FieldsSize(scan.table, keys_[i], scan.merged_fields));
    if (!first || (backward_ ? rest > *first : rest < *first)) first = rest;
  }
  AppendInOrder(first.value_or(""), backward_, key);
}

}  // namespace underway::query
