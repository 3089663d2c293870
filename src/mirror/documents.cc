#include "mirror/documents.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <deque>
#include <map>

#include "bson/fields.h"
#include "bson/json.h"
#include "collation/collator.h"
#include "collation/spec.h"
#include "filter/filter.h"
#include "filter/path.h"

namespace underway::mirror {
namespace {

using bson::Field;

constexpr size_t kFirstPageDocuments = 1000;
constexpr size_t kMaxPageDocuments = 10'000;
constexpr size_t kPageBytes = 1 << 20;
constexpr size_t kMaxHeldPages = 2;

[[noreturn]] void FailUnequal(bson::Value id) {
  throw Halt("the sets disagree on what equals the _id {}", bson::ToJson(id));
}

bool Same(std::optional<bson::View> a, std::optional<bson::View> b) {
  return a && b ? a->bytes() == b->bytes() : !a && !b;
}

// Then the `_id` alone tells whose a document is, and an upsert could not name it twice.
bool IsKeyedById(bson::View where) { return filter::SplitPath(where.front().name).head == "_id"; }

// With a `time`, it reads the source.
bson::Builder FindIn(const Namespace& ns, const std::string& uuid, uint64_t time,
                     const collation::Collator* collator) {
  bson::Builder find = Command("find", ns.collection);
  find.Add("collation", collation::SpecOf(collator));
  find.Add("collectionUUID", bson::Binary{absl::HexStringToBytes(uuid), client::kUuidSubtype});
  if (time != 0) {
    find.Open("readConcern").Add("level", "majority");
    find.Add("afterClusterTime", bson::Timestamp{time}).Close();
  }
  return find;
}

}  // namespace

// One reply's documents, in order of `_id` unless it is collated. A server may cut it short, but
// never to nothing.
class Documents::Page {
 public:
  struct Row {
    std::string key;
    bson::Value id;
    bson::View document;
  };

  Page() = default;
  Page(bson::Document reply, const collation::Collator* collator) : reply_(std::move(reply)) {
    for (const auto& row : ToArray(Field(ToDocument(Field(reply_, "cursor")), "firstBatch"))) {
      const bson::View document = ToDocument(row);
      const bson::Value id = document["_id"];
      std::string key = collation::Key(id, collator);
      if (collator == nullptr && !rows_.empty() && key <= rows_.back().key) {
        throw Halt("the sets disagree on the order of the _id {}", bson::ToJson(id));
      }
      rows_.push_back({std::move(key), id, document});
    }
    is_last_ = rows_.empty();
  }

  bool empty() const { return next_ == rows_.size(); }
  bool is_last() const { return is_last_; }
  bool needs_more() const { return empty() && !is_last_; }
  const Row& front() const { return rows_[next_]; }
  const Row& Pop() { return rows_[next_++]; }
  // How many such documents fill a page.
  size_t Capacity() const {
    return std::clamp<size_t>(rows_.size() * kPageBytes / reply_.bytes().size(), 1,
                              kMaxPageDocuments);
  }

 private:
  bson::Document reply_;
  std::vector<Row> rows_;
  size_t next_ = 0;
  bool is_last_ = false;
};

Documents::Documents(Link& source, Link& target, const Pair& pair, const Scope& scope,
                     uint64_t time, std::vector<Finding>& findings)
    : source_{source, pair.source_uuid},
      target_{target, pair.target_uuid},
      ns_(Namespace::Parse(pair.ns)),
      where_(scope.WhereIn(pair.ns)),
      collator_(pair.collator),
      time_(time),
      findings_(findings) {}

// It leaves no cursor, so a failover costs one request.
bson::Builder Documents::Find(const Side& side, size_t limit) const {
  bson::Builder find = FindIn(ns_, side.uuid, &side == &source_ ? time_ : 0, collator_);
  find.Add("hint", "_id_").Add("limit", limit).Add("batchSize", limit).Add("singleBatch", true);
  return find;
}

Documents::Page Documents::Read(Side& side, bson::Builder& find) {
  bson::Document reply = side.link.Read(ns_.database, find);
  if (&side == &source_) read_time_ = std::max(read_time_, client::OperationTime(reply));
  return {std::move(reply), collator_};
}

Documents::Page Documents::Read(Side& side, const Range& range, size_t limit) {
  bson::Builder find = Find(side, limit);
  if (!range.IsMaxKey()) find.Add("min", range.from).Add("max", range.to);
  if (range.IsMaxKey() || range.excludes_from) {
    find.Open("filter").Open("_id");
    if (range.IsMaxKey()) find.Add("$eq", range.from["_id"]);
    if (range.excludes_from) find.Add("$ne", range.from["_id"]);
    find.Close().Close();
  }
  return Read(side, find);
}

// The server's order is that of its own ICU, so this asks for the rest until it gets nothing. A
// version may have another `_id` than was asked for, which equals that one.
void Documents::ReadCollated(Side& side, IdSpan ids, Visit visit) {
  for (size_t first = 0, count = ids.size(); first < ids.size();) {
    count = std::min(count, ids.size() - first);
    std::vector<Version> versions;
    std::multimap<std::string, size_t> wanted;
    for (const auto* id : ids.subspan(first, count)) {
      wanted.emplace(collation::Key(id->second, collator_), versions.size());
      versions.push_back({id->second});
    }
    std::deque<Page> pages;
    while (!wanted.empty() && pages.size() < kMaxHeldPages) {
      bson::Builder find = Find(side, wanted.size());
      find.Open("filter").Open("_id").OpenArray("$in");
      for (const auto& [key, place] : wanted) find.Push(versions[place].id);
      Page& page = pages.emplace_back(Read(side, find.Close().Close().Close()));
      const size_t before = wanted.size();
      while (!page.empty()) {
        const Page::Row& row = page.Pop();
        // In the target, it is another document. See Delete.
        if (!wanted.contains(row.key) && &side == &source_) FailUnequal(row.id);
        while (auto one = wanted.extract(row.key)) versions[one.mapped()].document = row.document;
      }
      if (wanted.size() == before) wanted.clear();
    }
    if (!wanted.empty()) {
      count /= 2;
      continue;
    }
    visit(first, versions);
    first += count;
  }
}

void Documents::Read(Side& side, IdSpan ids, Visit visit) {
  if (collator_ != nullptr) return ReadCollated(side, ids, visit);
  for (size_t next = 0; next < ids.size();) {
    bson::Builder find = Find(side, ids.size() - next);
    find.Open("sort").Add("_id", 1).Close().Open("filter").Open("_id").OpenArray("$in");
    for (const auto* id : ids.subspan(next)) find.Push(id->second.value());
    find.Close().Close();
    if (!where_.empty()) find.OpenArray("$and").Push(where_).Close();  // It may be of `_id` too.
    Page page = Read(side, find.Close());
    const size_t first = next;
    std::vector<Version> versions;
    for (; next < ids.size() && !page.needs_more(); ++next) {
      Version& version = versions.emplace_back(Version{ids[next]->second});
      if (!page.empty() && page.front().key == ids[next]->first)
        version.document = page.Pop().document;
    }
    if (!page.empty()) FailUnequal(page.front().id);
    visit(first, versions);
  }
}

void Documents::Compare(IdSpan ids, std::span<const Version> versions, Finding::Kind kind) {
  Read(target_, ids, [&](size_t next, std::span<const Version> copies) {
    for (const Version& copy : copies) {
      const bool is_spared =
          !spared_.empty() && copy.document && spared_.contains(bson::Key((*copy.document)["_id"]));
      if (!Same(copy.document, versions[next++].document) && !is_spared) {
        findings_.push_back({kind, bson::OwnedValue(copy.id)});
      }
    }
  });
}

void Documents::Take(Action action, IdSpan ids) {
  Read(source_, ids, [&](size_t first, std::span<const Version> versions) {
    const IdSpan read = ids.subspan(first, versions.size());
    if (action == Action::kCompare) return Compare(read, versions, Finding::Kind::kDiffers);
    Write(versions);
    if (action == Action::kCopyAndReadBack) Compare(read, versions, Finding::Kind::kAltered);
  });
}

// It merges the two sides, since the target may hold what an earlier attempt wrote.
bool Documents::Take(Action action, Range& range, Throttle& throttle, Deadline deadline,
                     int64_t& count) {
  Page originals, copies;
  for (size_t limit = kFirstPageDocuments; throttle.Await(deadline);) {
    if (originals.needs_more()) originals = Read(source_, range, throttle.Portion(limit));
    if (copies.needs_more()) copies = Read(target_, range, throttle.Portion(limit));
    if (originals.is_last() && copies.is_last()) return true;
    limit = (originals.is_last() ? copies : originals).Capacity();
    std::vector<Version> differing;
    bson::Value last;
    size_t passed = 0;
    while (!originals.needs_more() && !copies.needs_more()) {
      const int order = originals.empty() ? 1
                        : copies.empty()  ? -1
                                          : originals.front().key.compare(copies.front().key);
      last = (order <= 0 ? originals : copies).front().id;
      Version version{last, std::nullopt, /*is_new=*/order < 0};
      if (order <= 0) version.document = originals.Pop().document;
      passed += order <= 0 ? 1 : 0;
      if (order < 0 || !Same(copies.Pop().document, version.document)) differing.push_back(version);
    }
    throttle.Charge(passed);
    if (action != Action::kCompare) {
      Write(differing);
    } else {
      for (const Version& each : differing) {
        findings_.push_back({Finding::Kind::kDiffers, bson::OwnedValue(each.id)});
      }
    }
    range.from = IdDocument(last);
    range.excludes_from = true;
    count += static_cast<int64_t>(passed);
  }
  return false;
}

// The `_id`s that this side has, and takes for equal to those of the versions.
std::vector<bson::OwnedValue> Documents::Spellings(Side& side, std::span<const Version> versions) {
  bson::Builder find = FindIn(ns_, side.uuid, &side == &source_ ? time_ : 0, collator_);
  find.Open("projection").Add("_id", 1).Close().Add("batchSize", versions.size() + 1);
  find.Open("filter").Open("_id").OpenArray("$in");
  for (const Version& version : versions) find.Push(version.id);
  std::vector<bson::OwnedValue> ids;
  side.link.ForEach(ns_.database, find.Close().Close().Close().Finish(),
                    [&](bson::View row) { ids.emplace_back(row["_id"]); });
  return ids;
}

// The servers' releases of ICU may differ, so the target's match for a collated `_id` may be
// another document, which the source has too. That one stays.
void Documents::Delete(std::span<const Version> versions, Refused refused) {
  if (collator_ == nullptr || versions.empty()) return Send(Verb::kDelete, versions, refused);
  Ids meant, held;
  for (const Version& each : versions)
    Add(meant, each.document ? (*each.document)["_id"] : each.id);
  for (const bson::Value id : Spellings(target_, versions)) Add(held, id);
  std::vector<Version> others, doomed;
  for (const auto& [key, id] : held) {
    if (!meant.contains(key)) others.push_back({id});
  }
  if (!others.empty()) {
    for (const bson::Value id : Spellings(source_, others)) {
      const std::string key = bson::Key(id);
      if (!meant.contains(key) && held.erase(key) != 0) Add(spared_, id);
    }
  }
  for (const auto& [key, id] : held) doomed.push_back({id});
  Send(Verb::kDelete, doomed, refused);
}

// A document that cannot be replaced is deleted and inserted. That frees its unique keys for others
// that wait for them, and MongoDB takes some names of fields only in an insert.
void Documents::Write(std::span<const Version> versions) {
  std::vector<Version> gone, changed, added, refused;
  const auto firms_ids = filter::Filter::Parse(IsKeyedById(where_) ? where_.view() : bson::View());
  for (const Version& version : versions) {
    if (!version.document && !firms_ids.Matches(IdDocument(version.id))) continue;
    (!version.document ? gone : version.is_new ? added : changed).push_back(version);
  }
  const auto fail = [this](const Version& version, const Error& error) {
    if (error.code() != Code::kDuplicateKey) {
      Fail(error.code(), "the target refuses the document {:.200} of {}: {}",
           bson::ToJson(version.id), ns_.Full(), error.what());
    }
    findings_.push_back({Finding::Kind::kRefused, bson::OwnedValue(version.id), error.what()});
    if (!spared_.empty()) {
      findings_.back().reason +=
          fmt::format(". The target may take its _id for {:.200}, which the source has too",
                      bson::ToJson(spared_.begin()->second));
    }
  };
  Delete(gone, fail);
  Send(Verb::kReplace, changed,
       [&](const Version& each, const Error&) { refused.push_back(each); });
  Delete(refused, fail);
  added.insert(added.end(), refused.begin(), refused.end());
  Send(Verb::kInsert, added, fail);
}

void Documents::Send(Verb verb, std::span<const Version> versions, Refused refused) {
  constexpr std::pair<std::string_view, std::string_view> kNames[] = {
      {"delete", "deletes"}, {"insert", "documents"}, {"update", "updates"}};
  constexpr size_t kStatementBytes = 48;
  if (versions.empty()) return;
  size_t bytes = 0;
  for (const Version& version : versions) {
    bytes += kStatementBytes + version.document.value_or(bson::View()).bytes().size();
  }
  std::string statements;
  statements.reserve(bytes);
  for (const Version& version : versions) {
    if (verb == Verb::kInsert) {
      statements.append(version.document->bytes());
      continue;
    }
    bson::Builder statement(std::move(statements));
    statement.Open("q").Add("_id", version.id);
    if (!IsKeyedById(where_)) statement.AddAll(where_);
    statement.Close();
    verb == Verb::kDelete ? statement.Add("limit", 1)
                          : statement.Add("u", *version.document).Add("upsert", true);
    if (!where_.empty()) statement.Add("collation", collation::SpecOf(nullptr));
    statements = statement.FinishBytes();
  }
  const auto [command, field] = kNames[static_cast<size_t>(verb)];
  const bson::Document reply = target_.link.WriteEach(command, ns_, {field, statements});
  for (const auto& each :
       bson::Optional(reply, "writeErrors", bson::ToArray).value_or(bson::View())) {
    const bson::View error = ToDocument(each);
    const auto index = static_cast<size_t>(ToInteger(Field(error, "index")));
    if (index >= versions.size()) Fail(Code::kProtocolError, "an error names no statement");
    refused(versions[index], {static_cast<Code>(ToInteger(Field(error, "code"))),
                              std::string(ToString(Field(error, "errmsg")))});
  }
}

IdLister::IdLister(Link& source, Link& target, const Pair& pair, bson::View where, uint64_t time)
    : source_(source), database_(Namespace::Parse(pair.ns).database) {
  const auto find = [&](Link& link, const std::string& uuid, uint64_t after) {
    bson::Builder command = FindIn(Namespace::Parse(pair.ns), uuid, after, pair.collator);
    command.Add("filter", where).Open("projection").Add("_id", 1).Close();
    return link.FinishRead(command.Add("batchSize", 1));
  };
  source_find_ = find(source, pair.source_uuid, time);
  cursor_.emplace(target, database_, find(target, pair.target_uuid, 0));
}

bool IdLister::Next(size_t most, Ids& ids, int64_t& count) {
  for (const bson::Element& row : cursor_->batch()) {
    Add(ids, ToDocument(row)["_id"]);
    if (source_find_.empty()) ++count;
  }
  if (cursor_->Advance(Command("batchSize", most).Finish())) return true;
  if (source_find_.empty()) return false;
  cursor_.emplace(source_, database_, std::exchange(source_find_, {}));
  return true;
}

std::vector<Range> Survey(Link& source, Pair& pair, bson::View where) {
  constexpr int64_t kLeastRangeDocuments = 2000;
  constexpr int64_t kMaxRanges = 64;
  constexpr int64_t kSamplesPerRange = 8;
  constexpr int kLongestCountMs = 2000;
  const Namespace ns = Namespace::Parse(pair.ns);
  try {
    bson::Builder count = Command("count", ns.collection);
    count.Add("query", where)
        .Add("collation", collation::SpecOf(nullptr))
        .Add("maxTimeMS", kLongestCountMs);
    pair.documents = ToInteger(Field(source.Run(ns.database, count.Finish()), "n"));
  } catch (const Error& error) {
    if (error.code() != Code::kMaxTimeMSExpired) throw;
  }
  const int64_t parts =
      where.empty() ? std::min(pair.documents / kLeastRangeDocuments, kMaxRanges) : 0;
  Ids samples;
  if (parts < 2) return CutAt(samples);
  if (source.set().is_underway) {
    const bson::Document reply =
        source.Run(ns.database, Command("splitIds", ns.collection).Add("parts", parts).Finish());
    for (const bson::Element& id : ToArray(Field(reply, "ids"))) Add(samples, id.value);
    return CutAt(samples);
  }
  bson::Builder sample = Command("aggregate", ns.collection);
  sample.Add("cursor", bson::View()).OpenArray("pipeline");
  sample.PushOpen().Open("$sample").Add("size", parts * kSamplesPerRange).Close().Close();
  sample.PushOpen().Open("$project").Add("_id", 1).Close().Close().Close();
  source.ForEach(ns.database, sample.Finish(), [&](bson::View row) { Add(samples, row["_id"]); });
  return CutAt(samples, kSamplesPerRange);
}

}  // namespace underway::mirror
