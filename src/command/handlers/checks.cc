// Checks that read a whole collection at one snapshot. They have a pool of their own, so that a
// paced one holds up no query.
#include <openssl/evp.h>

#include <algorithm>
#include <set>

#include "aggregate/views.h"
#include "base/coding.h"
#include "command/handlers/check_crew.h"
#include "command/service.h"
#include "index/spec.h"
#include "job/engine.h"
#include "member/member.h"
#include "store/validate.h"
#include "write/transactions/pinner.h"
#include "write/writer.h"

namespace underway::command {
namespace {

std::string Md5(std::string_view text) {
  std::string digest(16, '\0');
  CHECK(EVP_Digest(text.data(), text.size(), reinterpret_cast<unsigned char*>(digest.data()),
                   nullptr, EVP_md5(), nullptr) == 1);
  return Hex(digest);
}

// A collection's part of what dbHash sums up.
std::string HashLine(std::string_view name, std::string_view hash) {
  return std::string(name).append(1, '\0').append(hash);
}

// Every check is a full one, whatever `full`, `scandata` and `background` say.
void Validate(Call& call) {
  const std::string ns = call.request().Namespace();
  const store::CollectionView& collection = call.Collection(ns);
  const int64_t targets = std::ssize(collection.layout().live.targets) - 1;
  const store::Validation result =
      store::Validate(collection, CheckCrew(call, collection, targets * collection.count()).crew());
  bson::Builder& reply = call.reply();
  reply.Add("ns", ns).Add("valid", result.valid()).Add("position", call.position().number());
  if (IsTruthy(call.request().body["md5"]))
    reply.Add("md5", Md5(HashLine(CollectionOf(ns), result.hash)));
  AddCount(reply, "nrecords", result.documents);
  AddCount(reply, "nIndexes", std::ssize(result.keys_per_index));
  reply.Open("keysPerIndex");
  for (const auto& [name, keys] : result.keys_per_index) AddCount(reply, name, keys);
  reply.Close().OpenArray("errors");
  for (const std::string& error : result.errors) reply.Push(error);
  reply.Close().OpenArray("warnings").Close();
  // MongoDB lists the entries. The first of them are among our errors, so these hold the totals.
  for (const auto& [name, count] : {std::pair("missingIndexEntries", result.missing_entries),
                                    std::pair("extraIndexEntries", result.extra_entries)}) {
    reply.OpenArray(name);
    if (count != 0) reply.PushOpen().Add("count", count).Close();
    reply.Close();
  }
}

void DbHash(Call& call) {
  const Request& request = call.request();
  std::set<std::string_view> wanted;
  for (const bson::Element& name : call.arguments().Array("collections"))
    wanted.insert(ToString(name));
  if (const bson::Value one = request.body.front().value; one.is(bson::Type::kString)) {
    wanted.insert(one.AsString());
  }
  std::string all;
  call.reply().Add("host", call.member().options().self).Open("collections");
  for (const auto& [ns, definition] : call.snapshot()->catalog().collections) {
    const std::string_view name = CollectionOf(ns);
    if (DatabaseOf(ns) != request.database || !(wanted.empty() || wanted.contains(name))) continue;
    const store::CollectionView& collection = call.Collection(ns);
    const std::string hash =
        store::HashDocuments(collection, CheckCrew(call, collection, 0).crew());
    call.reply().Add(name, hash);
    all += HashLine(name, hash);
  }
  call.reply().Close().Add("md5", Md5(all)).Add("position", call.position().number());
}

void FindDuplicates(Call& call) {
  const std::string ns = call.request().Namespace();
  catalog::IndexSpec spec =
      index::ParseSpec(ToDocument(call.arguments()["index"]), false,
                       aggregate::DefaultCollator(call.snapshot()->catalog(), ns));
  spec.unique = true;
  call.reply().AddAll(call.member().jobs().FindDuplicates(call.snapshot(), ns, spec, call.op()));
}

template <void (*Check)(Call&)>
void InCheckPool(Call& call) {
  call.RunIn(call.service().check_pool(), Check);
}

void LogPin(Call& call) {
  call.member().writer().Pin(
      call.Await<write::ChangeOutcome>([](Call& call, const write::ChangeOutcome& outcome) {
        if (outcome.error) throw Error(*outcome.error);
        call.set_position(outcome.position);
        call.reply().Add("position", outcome.position.number());
      }));
}

void PinSnapshot(Call& call) { call.WakeAt(call.member().writer().pinner().ReserveTime(), LogPin); }

}  // namespace

std::vector<Command> CheckCommands() {
  return {
      {"validate",
       InCheckPool<Validate>,
       Kind::kInspect,
       Need::kRead,
       {"full", "scandata", "background", "checkBSONConformance", "docsPerSecond", "md5"}},
      {"dbHash",
       InCheckPool<DbHash>,
       Kind::kInspect,
       Need::kRead,
       {"collections", "docsPerSecond"}},
      {"findDuplicates", InCheckPool<FindDuplicates>, Kind::kInspect, Need::kRead, {"index"}},
      {"pinSnapshot", PinSnapshot, Kind::kChange, Need::kArchive, {}, "", kRoutine},
  };
}

}  // namespace underway::command
