#include "write/validator.h"

#include <atomic>

#include "base/logging.h"
#include "base/operation.h"
#include "bson/fields.h"
#include "bson/json.h"
#include "filter/explanation.h"

namespace underway::write {
namespace {

constexpr std::chrono::milliseconds kWarningInterval{100};

}  // namespace

Validator::Validator(const catalog::Collection& collection)
    : ns_(collection.ns), collator_(collection.collator) {
  const bson::View options = collection.validation;
  const auto spec = bson::Optional(options, "validator", bson::ToDocument);
  const auto level = bson::Optional(options, "validationLevel", bson::ToString);
  if (!spec || level == "off") return;
  Operation unlimited;  // It outlives the request that happens to need it first.
  const Operation::Scope scope(unlimited);
  filter_ = filter::Filter::Parse(*spec, Now());
  spares_invalid_ = level == "moderate";
  only_warns_ = bson::Optional(options, "validationAction", bson::ToString) == "warn";
  reads_clock_ = spec->bytes().find("$$NOW") != std::string_view::npos;
}

bool Validator::Accepts(bson::View document) const try {
  // Parsing fixes the time.
  return reads_clock_ ? filter::Filter::Parse(filter_.spec(), Now()).Matches(document)
                      : filter_.Matches(document);
} catch (const filter::Undecided&) {
  return false;
}

void Validator::Check(std::optional<bson::View> old, bson::View document) const {
  if (filter_.spec().empty() || Accepts(document)) return;
  if (spares_invalid_ && old && !Accepts(*old)) return;
  if (only_warns_) return Warn(document);
  bson::Builder details;
  details.Open("errInfo").Add("failingDocumentId", document["_id"]);
  details.Add("details", filter::ExplainMismatch(filter_.spec(), document, Now())).Close();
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
