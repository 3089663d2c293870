#include "event/document.h"

#include <absl/strings/str_split.h>
#include <openssl/sha.h>

#include "expr/path.h"
#include "update/description.h"

namespace underway::event {
namespace {

using Kind = effect::Notice::Kind;
using Verb = effect::Details::Verb;
using update::PathChange;

constexpr size_t kUuidBytes = 16;
constexpr uint8_t kUuidSubtype = 4;

void AddNamespace(bson::Builder& out, std::string_view name, std::string_view ns) {
  const size_t dot = ns.find('.');
  out.Open(name).Add("db", ns.substr(0, dot));
  if (dot != std::string_view::npos) out.Add("coll", ns.substr(dot + 1));
  out.Close();
}

void AddUuid(bson::Builder& out, std::string_view name, const Form& form, uint64_t collection) {
  out.Add(name, bson::Binary{CollectionUuid(form.set_hash, collection), kUuidSubtype});
}

void AddSession(bson::Builder& out, const Event& event) {
  const std::string_view user = event.session.substr(std::min(kUuidBytes, event.session.size()));
  std::string uid(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const unsigned char*>(user.data()), user.size(),
         reinterpret_cast<unsigned char*>(uid.data()));
  out.Add("txnNumber", event.txn_number).Open("lsid");
  out.Add("id", bson::Binary{event.session.substr(0, kUuidBytes), kUuidSubtype});
  out.Add("uid", bson::Binary{uid}).Close();
}

// Consumers match "post-image was not found".
void AddImage(bson::Builder& out, std::string_view name, std::string_view kind, Image wanted,
              std::optional<bson::View> image, const Event& event) {
  if (wanted == Image::kNone) return;
  if (wanted == Image::kRequired && !image) {
    Fail(kNoMatchingDocument,
         "the {} was not found: {} did not have changeStreamPreAndPostImages at the time", kind,
         event.ns);
  }
  out.Add(name, image ? image->AsDocument() : bson::Value::Null());
}

std::string Dotted(const PathChange& change) {
  std::string path(change.path);
  std::erase(path, update::kFieldMark);
  return path;
}

// Lists the parts of a path in which a field's name could be taken for an index.
void AddParts(bson::Builder& out, const PathChange& change) {
  if (change.path.find(update::kFieldMark) == std::string_view::npos) return;
  out.OpenArray(Dotted(change));
  const std::string path(change.path);
  const std::vector<std::string> parts = absl::StrSplit(path, '.');
  for (const std::string& part : parts) {
    if (const auto index = expr::ParseIndex(part); index && &part != parts.data()) {
      out.Push(static_cast<int32_t>(*index));
    } else {
      out.Push(std::string_view(part).substr(part[0] == update::kFieldMark ? 1 : 0));
    }
  }
  out.Close();
}

void AddDescription(bson::Builder& out, const Event& event, const Form& form) {
  const auto each = [&](std::optional<PathChange::Kind> kind, const auto& add) {
    update::ForEachChange(event.details.description, event.document.value_or(bson::View()),
                          [&](const PathChange& change) {
                            if (change.kind == kind.value_or(change.kind)) add(change);
                          });
    out.Close();
  };
  out.Open("updateDescription").Open("updatedFields");
  each(PathChange::Kind::kSet, [&](const auto& change) { out.Add(Dotted(change), change.value); });
  out.OpenArray("removedFields");
  each(PathChange::Kind::kRemove, [&](const auto& change) { out.Push(Dotted(change)); });
  out.OpenArray("truncatedArrays");
  each(PathChange::Kind::kTruncate, [&](const auto& change) {
    out.PushOpen().Add("field", Dotted(change));
    out.Add("newSize", static_cast<int32_t>(change.size)).Close();
  });
  if (form.expanded) {
    out.Open("disambiguatedPaths");
    each(std::nullopt, [&](const auto& change) { AddParts(out, change); });
  }
  out.Close();
}

void AddWrite(bson::Builder& out, const Event& event, const Form& form,
              std::optional<bson::View> current) {
  const std::optional<bson::View>& old = event.details.old_document;
  if (event.Is(Verb::kUpdate)) {
    if (form.after != Image::kLookup) current = old ? event.document : std::nullopt;
    AddImage(out, "fullDocument", "post-image", form.after, current, event);
  } else if (event.document) {
    out.Add("fullDocument", *event.document);
  }
  AddNamespace(out, "ns", event.ns);
  out.Open("documentKey").Add("_id", event.id).Close();
  if (event.Is(Verb::kUpdate)) AddDescription(out, event, form);
  if (!event.Is(Verb::kInsert)) {
    AddImage(out, "fullDocumentBeforeChange", "pre-image", form.before, old, event);
  }
  if (!event.session.empty()) AddSession(out, event);
}

void AddNotice(bson::Builder& out, const effect::Notice& notice, const Form& form) {
  AddNamespace(out, "ns", notice.ns);
  if (notice.kind == Kind::kRename) AddNamespace(out, "to", notice.to);
  if (!form.expanded) return;
  if (notice.kind == Kind::kRename) {
    AddNamespace(out.Open("operationDescription"), "to", notice.to);
    if (notice.dropped != 0) AddUuid(out, "dropTarget", form, notice.dropped);
    out.Close();
  }
  if (!notice.description.empty()) out.Add("operationDescription", notice.description);
  if (notice.before.empty()) return;
  AddUuid(out.Open("stateBeforeChange").Open("collectionOptions"), "uuid", form, notice.collection);
  out.AddAll(notice.before["collectionOptions"].AsView()).Close();
  out.Add("indexOptions", notice.before["indexOptions"]).Close();
}

}  // namespace

std::string_view TypeName(const Event& event) {
  static constexpr std::string_view kVerbs[] = {"", "insert", "update", "delete", "replace"};
  static constexpr std::string_view kKinds[] = {
      "create", "drop", "dropDatabase", "createIndexes", "dropIndexes", "modify", "rename"};
  return event.notice != nullptr ? kKinds[static_cast<size_t>(event.notice->kind)]
                                 : kVerbs[static_cast<size_t>(event.details.verb)];
}

bool IsExpanded(const Event& event) {
  return event.notice != nullptr && !event.Is(Kind::kDrop) && !event.Is(Kind::kDropDatabase) &&
         !event.Is(Kind::kRename);
}

void AddFields(bson::Builder& out, const Event& event, const Form& form,
               std::optional<bson::View> current) {
  out.Add("operationType", TypeName(event)).Add("clusterTime", bson::Timestamp{event.cluster_time});
  if (form.expanded && event.collection != 0)
    AddUuid(out, "collectionUUID", form, event.collection);
  out.Add("wallTime", bson::Date{event.wall_ms});
  event.notice != nullptr ? AddNotice(out, *event.notice, form)
                          : AddWrite(out, event, form, current);
}

std::string CollectionUuid(uint64_t set_hash, catalog::CollectionId collection) {
  std::string uuid;
  PutFixed(uuid, set_hash);
  PutBigEndian64(uuid, collection);
  return uuid;
}

}  // namespace underway::event
