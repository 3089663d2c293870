#include "write/sessions/sessions.h"

#include <array>

#include "base/coding.h"
#include "base/joined.h"
#include "bson/builder.h"
#include "collation/spec.h"

namespace underway::write {
namespace {

constexpr uint8_t kVersion = 1;
constexpr uint8_t kVersionWithChecksum = 2;  // From set version 6 on.
constexpr size_t kSessionIdBytes = 16;       // In Retry::session. The rest names the user.
constexpr size_t kForgetPerEntry = 256;
// A driver may cut a batch that fills a message at another place when it retries, but not this
// soon.
constexpr size_t kDigestedBytes = 24 << 20;
constexpr size_t kDigestedPerTick = 16 << 10;

constexpr Code kWithheld{217};  // MongoDB's IncompleteTransactionHistory.

enum Flag : uint8_t {
  kMatched = 1,
  kModified = 2,
  kUpserted = 4,
  kImage = 8,
  kError = 16,
  kNamespace = 32,  // Of the image. From set version 8 on.
};

struct Header {
  int64_t txn_number;
  Position written_after;
  std::optional<uint32_t> checksum;  // Of the statements whose results follow.
};

std::string Encode(const Header& header) {
  std::string record;
  PutFixed(record, header.checksum ? kVersionWithChecksum : kVersion);
  PutVarint(record, static_cast<uint64_t>(header.txn_number));
  PutVarint(record, header.written_after.number());
  if (header.checksum) PutFixed(record, *header.checksum);
  return record;
}

Header GetHeader(Reader& in) {
  const auto version = in.Fixed<uint8_t>();
  if (version != kVersion && version != kVersionWithChecksum) {
    Fail(Code::kUnsupportedFormat, "a session record is from a newer release");
  }
  Header header{static_cast<int64_t>(in.Varint()), Position(in.Varint())};
  if (version == kVersionWithChecksum) header.checksum = in.Fixed<uint32_t>();
  return header;
}

auto PartsOf(const Statement& s) {
  return std::array{s.document.bytes(),      s.filter.bytes(), s.update.bytes(),
                    s.array_filters.bytes(), s.sort.bytes(),   s.hint.bytes(),
                    s.projection.bytes()};
}

// It is stored, so what it covers must never change.
uint64_t Add(uint64_t sum, const Statement& statement) {
  sum += 2 * static_cast<uint64_t>(statement.image) + (statement.upsert ? 1 : 0);
  for (const std::string_view part : PartsOf(statement)) sum = Checksum(part, sum);
  // Earlier releases took only the simple collation, and left it out.
  const bson::View collation = statement.collation;
  return collation.empty() || collation.bytes() == collation::SpecOf(nullptr).bytes()
             ? sum
             : Checksum(collation.bytes(), sum);
}

// Of the request's digest, and of those of up to `count` statements that it leaves out.
uint32_t ChecksumOf(const Request& request, Digest digest, size_t first, size_t count) {
  const size_t end = std::min(first + count, request.statements.size());
  for (size_t i = std::max(first, digest.statements); i < end; ++i) {
    digest.sum = Add(digest.sum, request.statements[i]);
  }
  return static_cast<uint32_t>(digest.sum);
}

// A retryable statement touches one document at most, so its counts are flags.
void PutResult(std::string& out, const StatementResult& result, std::string_view ns) {
  const bool named = result.image && !ns.empty();
  const bson::Value id = result.upserted_id;
  PutFixed<uint8_t>(out, (result.matched != 0 ? kMatched : 0) |
                             (result.modified != 0 ? kModified : 0) |
                             (id.missing() ? 0 : kUpserted) | (result.image ? kImage : 0) |
                             (result.error ? kError : 0) | (named ? kNamespace : 0));
  if (!id.missing()) {
    PutFixed(out, id.type());
    PutBytes(out, id.bytes());
  }
  if (result.image) PutBytes(out, result.image->bytes());
  if (named) PutBytes(out, ns);
  if (result.error) {
    PutFixed(out, result.error->code());
    PutBytes(out, result.error->what());
    PutBytes(out, result.error->details());
  }
}

StatementResult GetResult(Reader& in, std::string_view& ns) {
  const auto flags = in.Fixed<uint8_t>();
  StatementResult result{.matched = (flags & kMatched) != 0, .modified = (flags & kModified) != 0};
  if ((flags & kUpserted) != 0) {
    result.upserted_id = bson::OwnedValue{in.Fixed<bson::Type>(), std::string(in.Bytes())};
  }
  if ((flags & kImage) != 0) result.image = bson::Document(std::string(in.Bytes()));
  ns = (flags & kNamespace) != 0 ? in.Bytes() : std::string_view();
  if ((flags & kError) != 0) {
    result.error = Error{in.Fixed<Code>(), std::string(in.Bytes()), std::string(in.Bytes())};
  }
  return result;
}

StatementResult GetResult(Reader& in) {
  std::string_view ns;
  return GetResult(in, ns);
}

bool IsRecordKey(std::string_view key) {
  return key.size() == kSessionIdBytes + sizeof(uint32_t) ||
         key.size() == 2 * kSessionIdBytes + sizeof(uint32_t);
}

bool IsWithheld(Reader results) {
  const std::optional<Error> error = results.done() ? std::nullopt : GetResult(results).error;
  return error && error->code() == kWithheld;
}

// Returns their number.
size_t CheckResults(Reader in) {
  size_t count = 0;
  for (; !in.done(); ++count) {
    const StatementResult result = GetResult(in);
    if (result.image) bson::Validate(result.image->bytes());
    if (result.error && !result.error->details().empty()) bson::Validate(result.error->details());
    bson::Validate(bson::Builder().Add("_id", result.upserted_id.value()).FinishBytes());
  }
  return count;
}

struct Record {
  std::optional<uint32_t> checksum;
  std::vector<StatementResult> results;
};

std::optional<Record> Find(Draft& draft, const Retry& retry, size_t first) {
  if (first > 0) Find(draft, retry, 0);  // For the newest transaction number.
  const auto bytes = draft.GetSession(RecordKey(retry, first));
  if (!bytes) return std::nullopt;
  Reader in(*bytes);
  const Header header = GetHeader(in);
  if (header.txn_number < retry.txn_number) return std::nullopt;
  if (header.txn_number > retry.txn_number) {
    Fail(Code::kTransactionTooOld, "txnNumber {} is less than the session's last, {}",
         retry.txn_number, header.txn_number);
  }
  Record record{header.checksum};
  while (!in.done()) record.results.push_back(GetResult(in));
  return record;
}

void Stage(Draft& draft, const Retry& retry, size_t first, std::optional<uint32_t> checksum,
           std::span<const StatementResult> results, std::string_view ns = {}) {
  std::string record = Encode({retry.txn_number, draft.basis().snapshot->position(), checksum});
  for (const StatementResult& result : results) PutResult(record, result, ns);
  draft.StageSession(RecordKey(retry, first), std::move(record));
}

}  // namespace

std::string RecordKey(const Retry& retry, size_t first) {
  char number[sizeof(uint32_t)];
  StoreAt(number, __builtin_bswap32(static_cast<uint32_t>(first)));
  return Joined(retry.session, {number, sizeof number});
}

std::optional<std::vector<StatementResult>> Recall(Draft& draft, const Retry& retry, size_t first) {
  std::optional<Record> record = Find(draft, retry, first);
  return record ? std::optional(std::move(record->results)) : std::nullopt;
}

void Remember(Draft& draft, const Retry& retry, size_t first,
              std::span<const StatementResult> results) {
  Stage(draft, retry, first, std::nullopt, results);
}

int64_t StoredNumber(Draft& draft, const Retry& retry, size_t first) {
  const auto bytes = draft.GetSession(RecordKey(retry, first));
  if (!bytes) return 0;
  Reader in(*bytes);
  return GetHeader(in).txn_number;
}

bool RememberCut(Draft& draft, const Retry& retry, size_t first, size_t count, const Error& error) {
  if (StoredNumber(draft, retry, first) == retry.txn_number) return false;
  if (StoredNumber(draft, retry, 0) != retry.txn_number) return true;  // The session has gone on.
  // Only the first has the text, so that the entry stays under a megabyte.
  std::vector<StatementResult> results(count, {.error = Error(error.code(), "")});
  results.at(0).error = error;
  Remember(draft, retry, first, results);
  return true;
}

Digest DigestOf(const Request& request, Operation& operation) {
  const uint64_t kind = 2 * static_cast<uint64_t>(request.verb) + (request.ordered ? 1 : 0);
  Digest digest{Checksum(request.let.bytes(), Checksum(request.ns, kind))};
  for (size_t total = 0; total < kDigestedBytes && digest.statements < request.statements.size();) {
    const Statement& statement = request.statements[digest.statements++];
    const size_t before = total;
    for (const std::string_view part : PartsOf(statement)) total += part.size();
    operation.Tick(static_cast<int64_t>(total / kDigestedPerTick - before / kDigestedPerTick));
    digest.sum = Add(digest.sum, statement);
  }
  return digest;
}

std::optional<std::vector<StatementResult>> Recall(Draft& draft, const Request& request,
                                                   Digest digest, size_t first) {
  std::optional<Record> record = Find(draft, *request.retry, first);
  if (!record || record->results.empty()) return std::nullopt;  // 0.6.0 imported such records.
  if (record->checksum &&
      record->checksum != ChecksumOf(request, digest, first, record->results.size())) {
    Fail(Code::kConflictingOperationInProgress,
         "another write of this session has txnNumber {}: await each before you send the next. "
         "If this is a retry whose values have changed, its first attempt has run",
         request.retry->txn_number);
  }
  return std::move(record->results);
}

void Remember(Draft& draft, const Request& request, Digest digest, size_t first,
              std::span<const StatementResult> results) {
  Stage(draft, *request.retry, first, ChecksumOf(request, digest, first, results.size()), results,
        request.ns);
}

// Such a record committed before the caller's user was made, so the snapshot has it.
std::optional<Retry> SentAsDroppedUser(Draft& draft, const Request& request) {
  if (!request.caller || !request.caller->user_exists) return std::nullopt;
  const Retry& retry = *request.retry;
  const std::string own = RecordKey(retry, 0);
  if (draft.GetSession(own)) return std::nullopt;
  const store::Snapshot& snapshot = *draft.basis().snapshot;
  const store::KeyRange range = store::KeyRange::Within(own.substr(0, kSessionIdBytes));
  for (auto cursor = snapshot.ScanSessionRecords(range); cursor.Valid(); cursor.Next()) {
    Retry earlier{std::string(cursor.key().substr(0, retry.session.size())), retry.txn_number};
    if (cursor.key() != RecordKey(earlier, 0)) continue;
    Reader in(cursor.value());
    const Header header = GetHeader(in);
    const std::string_view user = std::string_view(earlier.session).substr(kSessionIdBytes);
    if (header.txn_number != retry.txn_number ||
        request.caller->user_exists(snapshot.catalog(), user)) {
      continue;
    }
    // Only the checksum shows that the caller has the rights to the results.
    if (!request.statements.empty() && !header.checksum) {
      Fail(Code::kUnauthorized, "this write was first sent by a user who has been dropped");
    }
    return earlier;
  }
  return std::nullopt;
}

void RememberBeginning(Draft& draft, const Retry& transaction) {
  if (Recall(draft, transaction, 0) || Recall(draft, transaction, kBeginningRecord)) {
    throw UsedNumberError(transaction);
  }
  Remember(draft, transaction, kBeginningRecord, {});
}

Error UsedNumberError(const Retry& transaction) {
  return {Code::kConflictingOperationInProgress,
          fmt::format("txnNumber {} was used before. A transaction starts once: await its first "
                      "command before you send another",
                      transaction.txn_number)};
}

std::string_view ExportedPart(std::string_view key, std::string_view record) {
  if (!IsRecordKey(key)) return {};
  Reader in(record);
  GetHeader(in);
  size_t size = 0;
  while (!in.done()) {
    const StatementResult result = GetResult(in);
    if (result.error && result.error->code() == Code::kUserWritesBlocked) break;
    size = record.size() - in.rest().size();
  }
  return record.substr(0, size);
}

std::string WithholdImages(std::string_view part, const MayLeave& may_leave) {
  Reader in(part);
  GetHeader(in);
  std::string kept(part.substr(0, part.size() - in.rest().size()));
  while (!in.done()) {
    std::string_view ns;
    StatementResult result = GetResult(in, ns);
    if (result.image && !may_leave(*result.image, ns)) {
      result = {.error =
                    Error(kWithheld, "this write has run, but its result stayed in the old set")};
    }
    PutResult(kept, result, ns);
  }
  return kept;
}

void StageImported(Draft& draft, const std::string& key, std::string_view record) {
  if (!IsRecordKey(key)) Fail(Code::kBadValue, "that is not the key of a write's result");
  Reader in(record);
  Header header = GetHeader(in);
  const size_t results = CheckResults(in);
  if (results == 0) Fail(Code::kBadValue, "the record of a write must have a result");
  if (const auto own = draft.GetSession(key)) {
    Reader own_in(*own);
    const int64_t own_number = GetHeader(own_in).txn_number;
    // A write that a block refused here may since have run on the other set.
    const bool superseded = own_number == header.txn_number &&
                            (ExportedPart(key, *own) != *own || IsWithheld(own_in)) &&
                            results >= CheckResults(own_in);
    if (own_number >= header.txn_number && !superseded) return;
  }
  header.written_after = draft.basis().snapshot->position();
  std::string stored = Encode(header);
  for (std::string_view ns; !in.done();) {
    const StatementResult result = GetResult(in, ns);
    PutResult(stored, result, ns);
  }
  draft.StageSession(key, std::move(stored));
}

std::string MakeRecord(Position position, std::string_view body) {
  return Encode({0, position}).append(body);
}

std::string_view BodyOfRecord(std::string_view record) {
  Reader in(record);
  GetHeader(in);
  return in.rest();
}

void ForgetSessions(Sequencer& sequencer, Term term, Position position) {
  const auto expired = [&](std::string_view record) {
    Reader in(record);
    return GetHeader(in).written_after < position;
  };
  for (store::KeyRange rest;;) {
    Draft draft(sequencer, term, "");
    auto cursor = draft.basis().snapshot->ScanSessionRecords(rest);
    for (size_t seen = 0; cursor.Valid() && seen < kForgetPerEntry; cursor.Next(), ++seen) {
      if (!expired(cursor.value())) continue;
      const auto latest = draft.GetSession(cursor.key());
      if (latest && expired(*latest)) draft.StageSession(std::string(cursor.key()), "");
    }
    draft.Submit();  // What a conflict spares goes next time.
    if (!cursor.Valid()) return;
    rest.begin = cursor.key();
  }
}

Position SessionClock::Advance(Clock::time_point now, Position applied) {
  marks_.emplace_back(now, applied);
  Position expired = 0;
  for (; now - marks_.front().first >= kRecordLife; marks_.pop_front()) {
    expired = marks_.front().second;
  }
  return expired;
}

}  // namespace underway::write
