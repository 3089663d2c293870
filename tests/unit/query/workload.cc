#include "unit/query/workload.h"

#include <fmt/core.h>

#include <set>

#include "bson/json.h"
#include "support/literals.h"

namespace underway::query {
namespace {

using bson::Builder;
using bson::OwnedValue;
using bson::Type;
using Name = std::string_view;

constexpr const char* kScalars = R"([
    null, null, true, "", "a", "ab", "abc", "b", "é", -1, 255, 1.0, 1.5, -0.0,
    {"$numberLong": "2"}, {"$numberDecimal": "1.50"}, {"$numberDecimal": "0.1"},
    {"$numberDouble": "NaN"}, {"$numberDouble": "-Infinity"}, {"$minKey": 1}, {"$maxKey": 1},
    {"$date": {"$numberLong": "-1"}}, {"$date": {"$numberLong": "255"}}, {"$symbol": "a"},
    0.0, 2.0, {"$numberLong": "0"}, {"$numberLong": "1"}, {"$numberDecimal": "-0"},
    {"$numberDecimal": "1"}, {"$numberDecimal": "1.00"}, {"$numberDecimal": "2.0"},
    {"$numberDecimal": "1.5"}, {"$numberDecimal": "NaN"}])";

OwnedValue Regex(Name pattern) { return {Type::kRegex, std::string(pattern).append(2, '\0')}; }

}  // namespace

Workload::Workload(uint64_t seed) : random_(seed), fields_with_arrays_(random_.Below(8)) {
  for (const bson::Element& scalar : bson::FromJson(kScalars)) scalars_.emplace_back(scalar.value);
}

Name Workload::Path() {
  return random_.Pick<Name>({"a", "a", "a", "b", "b", "b", "c", "c", "_id", "a.x", "a.x", "a.y",
                             "a.y", "b.x", "a.x.y", "a.0", "a.0.x", "b.1"});
}

Name Workload::IndexedPath() {
  auto field = indexes_[random_.Below(indexes_.size())].key.begin();
  const Name first = field->name;
  return ++field != std::default_sentinel && random_.OneIn(3) ? field->name : first;
}

OwnedValue Workload::Id() {
  const int id = random_.Below(80) - 2;
  return id % 10 == 9 ? OwnedValue::String(std::to_string(id)) : OwnedValue::Int32(id);
}

OwnedValue Workload::Scalar() {
  if (random_.OneIn(2)) return OwnedValue::Int32(random_.Below(3));
  return scalars_[random_.Below(scalars_.size())];
}

OwnedValue Workload::Nested(int depth, bool arrays) {
  if (random_.OneIn(60)) return random_.OneIn(2) ? Regex("^a") : OwnedValue(Type::kUndefined, "");
  if (depth == 0 || random_.Below(5) < 2) return Scalar();
  Builder out;
  if (arrays && random_.OneIn(2)) {
    for (int n = random_.Below(4); n > 0; --n) out.Push(Nested(depth - 1, arrays).value());
    return {Type::kArray, out.FinishBytes()};
  }
  for (const Name name : {"x", "y", "0"}) {
    if (random_.OneIn(name == "0" ? 12 : 1) && !random_.OneIn(4)) {
      out.Add(name, Nested(depth - 1, arrays && random_.OneIn(2)).value());
    }
  }
  return {Type::kDocument, out.FinishBytes()};
}

bson::Document Workload::NewDocument(bson::Value id) {
  Builder out;
  out.Add("_id", id);
  for (const char name :
       random_.Pick<Name>({"abc", "abc", "cba", "bac", "ab", "ac", "cb", "b", ""})) {
    const bool arrays = (fields_with_arrays_ >> (name - 'a') & 1) != 0;
    out.Add({&name, 1}, Nested('d' - name, arrays).value());
  }
  return out.Finish();
}

bson::Document Workload::Pattern() {
  Builder out;
  std::set<Name> paths;
  for (int n = random_.Pick({1, 1, 2, 2, 3}); n > 0; --n) {
    const Name path = Path();
    if (paths.insert(path).second) out.Add(path, random_.Pick({1, 1, -1}));
  }
  return out.Finish();
}

catalog::IndexSpec Workload::Index(std::string name) {
  catalog::IndexSpec spec{.name = std::move(name), .key = Pattern()};
  spec.keeps_marks = spec.key.bytes().size() % 3 != 0;
  if (spec.key.view().Count() == 1 && !spec.key["_id"].missing()) return Index(spec.name);
  spec.sparse = random_.OneIn(4);
  if (!spec.sparse && random_.OneIn(4)) {
    Builder filter;
    filter.Open(Path());
    if (random_.OneIn(4)) {
      filter.Add("$exists", true);
    } else {
      AddComparison(filter);
    }
    spec.partial_filter = filter.Close().Finish();
  }
  return indexes_.emplace_back(std::move(spec));
}

OwnedValue Workload::Operand() {
  OwnedValue value = random_.OneIn(6) ? Nested(1, true) : Scalar();
  return value.type() == Type::kUndefined || value.type() == Type::kRegex ? Operand() : value;
}

void Workload::AddList(Builder& out, Name name, bool regexes) {
  out.OpenArray(name);
  for (int n = random_.Pick({0, 1, 2, 2, 3, 3, 6}); n > 0; --n) {
    out.Push((regexes && random_.OneIn(10) ? Regex("^ab") : Operand()).value());
  }
  out.Close();
}

void Workload::AddComparison(Builder& out) {
  if (random_.OneIn(5)) return AddList(out, "$in", false);
  out.Add(random_.Pick<Name>({"$eq", "$gt", "$gte", "$lt", "$lte"}), Operand().value());
}

void Workload::AddElemMatch(Builder& out, int depth) {
  out.Open("$elemMatch");
  const bool of_values = random_.OneIn(2);
  for (int n = 1 + random_.Below(2); n > 0; --n) {
    if (of_values) {
      AddOperator(out, depth - 1);
    } else {
      AddCondition(out, random_.Pick<Name>({"x", "x", "y", "y", "x.y", "0"}), depth - 1);
    }
  }
  out.Close();
}

void Workload::AddOperator(Builder& out, int depth) {
  switch (random_.Below(depth > 0 ? 18 : 14)) {
    case 0:
      return void(out.Add("$ne", Operand().value()));
    case 1:
      return AddList(out, random_.Pick<Name>({"$in", "$nin", "$all"}), true);
    case 2:
      return void(out.Add("$exists", random_.OneIn(2)));
    case 3:
      return void(out.Add("$type", random_.Pick<Name>({"number", "int", "string", "null", "array",
                                                       "object", "undefined"})));
    case 4:
      return void(out.Add("$regex", random_.Pick<Name>({"^a", "^ab?", "^ab", "b", "^é*", "^c|b"})));
    case 5:
      return void(out.Add("$size", random_.Below(3)));
    case 14:
      AddOperator(out.Open("$not"), depth - 1);
      return void(out.Close());
    case 15:
    case 16:
    case 17:
      return AddElemMatch(out, depth);
    default:
      return AddComparison(out);
  }
}

void Workload::AddCondition(Builder& out, Name path, int depth) {
  if (random_.OneIn(4)) return void(out.Add(path, Operand().value()));
  out.Open(path);
  for (int n = random_.Pick({1, 1, 1, 2}); n > 0; --n) AddOperator(out, depth);
  out.Close();
}

void Workload::AddGuarded(Builder& out) {
  const Name path = random_.OneIn(2) ? Path() : IndexedPath();
  const std::string guard = fmt::format("{{'$gt': ['${0}', 0]}}, {{'$lt': ['${0}', 300]}}", path);
  const std::string division = fmt::format("{{'$gte': [{{'$divide': [3, '${}']}}, 2]}}", path);
  const Name form =
      random_.Pick<Name>({"'$expr': {{'$and': [{0}, {1}]}}", "'$expr': {{'$and': [{1}, {0}]}}",
                          "'$expr': {{'$cond': [{{'$and': [{0}]}}, {1}, false]}}",
                          "'$and': [{{'$expr': {1}}}, {{'$expr': {{'$and': [{0}]}}}}]",
                          "'$or': [{{'$expr': {1}}}, {{'$nor': [{{'$expr': {{'$and': [{0}]}}}}]}}]",
                          // On a dotted path this guard would let the elements of an array through.
                          "'$expr': {1}, '{2}': {{'$gt': 0, '$not': {{'$type': 'array'}}}}"});
  if (form.find("{2}") != Name::npos && path.find('.') != Name::npos) return AddGuarded(out);
  out.AddAll(test::Doc("{" + fmt::format(fmt::runtime(form), guard, division, path) + "}"));
}

bson::Document Workload::FallibleFilter() {
  const bson::Document division =
      test::Doc(fmt::format("{{'$expr': {{'$divide': [1, '${}']}}}}", IndexedPath()));
  bson::Document with = Builder().AddAll(division).AddAll(Filter(1)).Finish();
  if (!random_.OneIn(3)) return with;
  Builder out;
  out.OpenArray(random_.Pick<Name>({"$or", "$or", "$nor"})).Push(with.view());
  return out.Push(Filter(1).view()).Close().Finish();
}

bson::Document Workload::Filter(int depth) {
  Builder out;
  for (int n = random_.Pick({0, 1, 1, 1, 1, 1, 2, 2, 3}); n > 0; --n) {
    if (depth > 0 && random_.OneIn(4)) {
      out.OpenArray(random_.Pick<Name>({"$or", "$or", "$or", "$and", "$nor"}));
      for (int clauses = 1 + random_.Below(3); clauses > 0; --clauses) {
        out.Push(Filter(depth - 1).view());
      }
      out.Close();
    } else if (random_.OneIn(15)) {
      const std::string path = "$" + std::string(Path());
      out.Open("$expr").OpenArray(random_.OneIn(3) ? "$or" : "$and");
      if (random_.OneIn(4)) {
        out.PushOpen().OpenArray("$in").Push(Name(path)).PushOpen().OpenArray("$literal");
        for (int values = random_.Below(4); values > 0; --values) out.Push(Operand().value());
        out.Close().Close().Close().Close();
      }
      for (int comparisons = 1 + random_.Below(2); comparisons > 0; --comparisons) {
        out.PushOpen().OpenArray(random_.Pick<Name>({"$eq", "$lt", "$lte", "$gt", "$gte"}));
        random_.OneIn(3) ? out.Push(Operand().value()).Push(Name(path))
                         : out.Push(Name(path)).Push(Operand().value());
        out.Close().Close();
      }
      out.Close().Close();
    } else if (random_.OneIn(12)) {
      AddGuarded(out);
    } else if (random_.OneIn(15)) {
      AddElemMatch(out.Open("a"), 2);
      out.Close();
    } else {
      AddCondition(out, random_.OneIn(3) ? Path() : IndexedPath(), 2);
    }
  }
  return out.Finish();
}

bson::Document Workload::Range() {
  Builder out;
  out.Open(Path()).Add(random_.Pick<Name>({"$gt", "$gte"}), Operand().value());
  return out.Add(random_.Pick<Name>({"$lt", "$lte"}), Operand().value()).Close().Finish();
}

std::pair<bson::Document, bson::Document> Workload::FilterAndSortForAnIndex() {
  const catalog::IndexSpec& index = indexes_[random_.Below(indexes_.size())];
  Builder filter;
  Builder sort;
  if (index.partial_filter && random_.OneIn(2)) filter.AddAll(*index.partial_filter);
  const int sign = random_.Pick({1, -1});
  int unsorted = random_.Below(3);
  for (const auto& [path, direction] : index.key) {
    if (unsorted-- <= 0) {
      sort.Add(path, sign * direction.AsInt32());
      if (random_.OneIn(3)) AddCondition(filter, path, 1);
    } else if (random_.OneIn(2)) {
      AddList(filter.Open(path), "$in", false);
      filter.Close();
    } else {
      filter.Add(path, Scalar().value());
    }
  }
  if (index.key["_id"].missing() && random_.OneIn(2)) sort.Add("_id", sign);
  if (random_.OneIn(3)) {
    filter.OpenArray("$or");
    for (int clauses = 2 + random_.Below(2); clauses > 0; --clauses) {
      filter.PushOpen();
      for (const auto& [path, direction] : index.key) {
        filter.Open(path).Add(random_.Pick({"$eq", "$gt", "$lte"}), Scalar().value()).Close();
        if (random_.OneIn(3)) break;
      }
      filter.Close();
    }
    filter.Close();
  }
  return {filter.Finish(), sort.Finish()};
}

}  // namespace underway::query
