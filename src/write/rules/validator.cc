#include "write/rules/validator.h"

#include <atomic>

#include "base/logging.h"
#include "base/operation.h"
#include "bson/fields.h"
#include "bson/json.h"
#include "expr/caseless_ranges.h"
#include "expr/regex.h"
#include "filter/explanation.h"
#include "write/sequencer.h"

namespace underway::write {
namespace {

constexpr std::chrono::milliseconds kWarningInterval{100};
constexpr size_t kMaxBriefSpecBytes = 16 << 10;

// The validators that hold patterns, the oldest first.
struct Holders {
  std::mutex mutex;
  std::list<const Validator*> list;
  size_t bytes = 0;
};

Holders& AllHolders() {
  static Holders& holders = *new Holders;
  return holders;
}

}  // namespace

Validator::Validator(const catalog::Collection& collection)
    : ns_(collection.ns), collator_(collection.collator) {
  const bson::View options = collection.validation;
  const auto spec = bson::Optional(options, "validator", bson::ToDocument);
  const auto level = bson::Optional(options, "validationLevel", bson::ToString);
  if (!spec || level == "off") return;
  spec_ = *spec;
  expr::ExemptStoredPatterns(spec_);  // An expression compiles its patterns as it runs.
  spares_invalid_ = level == "moderate";
  only_warns_ = bson::Optional(options, "validationAction", bson::ToString) == "warn";
  reads_clock_ = spec->bytes().find("$$NOW") != std::string_view::npos;
}

Validator::~Validator() {
  if (spec_.empty()) return;
  std::shared_ptr<const filter::Filter> freed_last;
  const std::lock_guard lock(AllHolders().mutex);
  freed_last = Evict();
}

// Its $$NOW is no earlier than a date that $currentDate has just given the document.
expr::Variables Validator::Now() const {
  const expr::Variables variables = expr::Variables().Collated(collator_);
  return reads_clock_ ? variables.At(CurrentMillis()) : variables;
}

// Under the lock of AllHolders.
std::shared_ptr<const filter::Filter> Validator::Evict() const {
  if (pattern_bytes_ != 0) AllHolders().list.erase(listed_);
  AllHolders().bytes -= std::exchange(pattern_bytes_, 0);
  const std::lock_guard lock(mutex_);
  return std::exchange(filter_, nullptr);
}

std::shared_ptr<const filter::Filter> Validator::Parsed() const {
  if (const std::lock_guard lock(mutex_); filter_) return filter_;
  const Operation* const request = Operation::Current();
  if (request != nullptr && request->is_inline()) return Parse(/*briefly=*/true);
  const std::unique_lock parsing(long_parse_, std::try_to_lock);
  try {
    return Parse(/*briefly=*/!parsing);
  } catch (const TooLongForInline&) {
    throw Wait{0, "the collection's validator is being compiled"};
  }
}

std::shared_ptr<const filter::Filter> Validator::Parse(bool briefly) const {
  Operation own;  // The result outlives the request, and must not be lost to its time limit.
  own.SetInline(briefly);
  const Operation::Scope scope(own);
  if (spec_.bytes().size() > kMaxBriefSpecBytes) own.RequirePool();
  expr::Regex::Group patterns(expr::Regex::Group::Origin::kStored);
  auto parsed = std::make_shared<const filter::Filter>(filter::Filter::Parse(spec_, Now()));
  const size_t bytes = patterns.bytes();

  std::vector<std::shared_ptr<const filter::Filter>> freed_last;
  Holders& holders = AllHolders();
  const std::lock_guard all(holders.mutex);
  freed_last.push_back(Evict());
  if (bytes != 0) {
    while (!holders.list.empty() && holders.bytes + bytes > kMaxPatternBytes) {
      freed_last.push_back(holders.list.front()->Evict());
    }
    holders.bytes += pattern_bytes_ = bytes;
    listed_ = holders.list.insert(holders.list.end(), this);
  }
  const std::lock_guard lock(mutex_);
  return filter_ = std::move(parsed);
}

bool Validator::Accepts(bson::View document) const try {
  const auto parsed = reads_clock_ ? nullptr : Parsed();
  // Parsing fixes the time.
  return parsed ? parsed->Matches(document) : filter::Filter::Parse(spec_, Now()).Matches(document);
} catch (const filter::Undecided&) {
  return false;
}

void Validator::Check(std::optional<bson::View> old, bson::View document) const {
  if (spec_.empty() || Accepts(document)) return;
  if (spares_invalid_ && old && !Accepts(*old)) return;
  if (only_warns_) return Warn(document);
  bson::Builder details;
  details.Open("errInfo").Add("failingDocumentId", document["_id"]);
  details.Add("details", filter::ExplainMismatch(spec_, document, Now())).Close();
  throw Error(Code::kDocumentValidationFailure, "Document failed validation",
              details.FinishBytes());
}

// It names no value but the _id, since more people read the log than the data.
void Validator::Warn(bson::View document) const {
  static std::atomic<Deadline> silent_until;
  const Clock::time_point now = Clock::now();
  if (now < silent_until.load()) return;
  silent_until = now + kWarningInterval;
  LogWarning("the document {} would fail the validation of {}", bson::ToJson(document["_id"]), ns_);
}

}  // namespace underway::write
