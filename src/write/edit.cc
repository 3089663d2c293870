#include "write/edit.h"

#include "bson/builder.h"
#include "bson/key.h"
#include "effect/patch.h"
#include "update/description.h"
#include "update/update.h"

namespace underway::write {
namespace {

using effect::Kind;
using Verb = effect::Details::Verb;

// An operator's path may be a large array of which little has changed. Beside a patch, such values
// would be most of the entry, so past this size the description takes the shortest form.
constexpr size_t kMostValueBytesBesidePatch = 4 << 10;

std::optional<std::string> Describe(const update::Update& update, bson::View old,
                                    const Edit& edit) {
  std::optional<std::string> description = update.Describe(old, edit.document);
  if (!description || edit.patch.empty()) return description;
  size_t bytes = 0;
  update::ForEachChange(*description, edit.document,
                        [&](const auto& change) { bytes += change.value.bytes().size(); });
  return bytes > kMostValueBytesBesidePatch ? update::Describe(old, edit.document) : description;
}

Edit EffectOf(std::optional<bson::View> old, std::optional<bson::Document> document,
              const Rules& rules, const update::Update* update = nullptr) {
  Edit edit{.kind = !old ? Kind::kInsert : document ? Kind::kUpdate : Kind::kDelete};
  if (old) edit.old_fields = rules.KeyFields(*old);
  if (update == nullptr || !edit.old_fields || !rules.KeysOutlast(*update)) {
    Rules::Checked checked =
        rules.Check(old, document ? std::optional(document->view()) : std::nullopt);
    edit.claims = std::move(checked.claims);
    edit.entry_bytes = checked.entry_bytes;
    edit.adds_long_key = checked.adds_long_key;
  }
  edit.document = document ? std::move(*document) : bson::Builder().Add(old->front()).Finish();
  edit.id_key = bson::Key(edit.document.view().front().value);
  if (old) {
    edit.old_bytes = static_cast<uint32_t>(old->bytes().size());
    edit.patch = effect::MakePatch(old->bytes(), edit.document.bytes());
  }
  return edit;
}

// A reader of the log can use a patch only with the old document. Without that, an update needs its
// values, and any other write its whole document.
void SetDetails(Edit& edit, effect::Details details) {
  std::string with_values;
  if (!edit.patch.empty() && !details.old_document) {
    details.description = with_values = update::WithValues(details.description, edit.document);
    if (details.verb != Verb::kUpdate) edit.patch.clear();
  }
  edit.details = details.Encode();
}

}  // namespace

void Edit::DropDetails() {
  dropped_detail_bytes += details.size();
  std::string().swap(details);
  std::string().swap(patch);
}

Edit MakeEdit(std::optional<bson::View> old, std::optional<bson::Document> document,
              const Rules& rules, const update::Update* update) {
  effect::Details details{!old ? Verb::kInsert : document ? Verb::kReplace : Verb::kDelete};
  if (rules.collection().keeps_images) details.old_document = old;
  Edit edit = EffectOf(old, std::move(document), rules, update);
  const auto description = update != nullptr ? Describe(*update, *old, edit) : std::nullopt;
  if (description) {
    details.verb = Verb::kUpdate;
    details.description = *description;
  }
  SetDetails(edit, details);
  return edit;
}

Edit MakeNetEdit(std::optional<bson::View> old, std::optional<bson::Document> document,
                 const Rules& rules, std::string_view last_details) {
  if (last_details.empty()) return MakeEdit(old, std::move(document), rules);
  Edit edit = EffectOf(old, std::move(document), rules);
  const effect::Details details = effect::Details::Decode(last_details);
  if (old && details.old_document.value_or(*old).bytes() != old->bytes()) edit.patch.clear();
  SetDetails(edit, details);
  return edit;
}

Edit Superseded(bson::View document, std::string_view details, uint32_t order) {
  effect::Details decoded = effect::Details::Decode(details);
  const bool only_id =
      decoded.verb == Verb::kDelete || (decoded.verb == Verb::kUpdate && !decoded.old_document);
  std::string with_values;
  if (only_id)
    decoded.description = with_values = update::WithValues(decoded.description, document);
  return {.kind = Kind::kSuperseded,
          .order = order,
          .document =
              only_id ? bson::Builder().Add(document.front()).Finish() : bson::Document(document),
          .details = decoded.Encode()};
}

}  // namespace underway::write
