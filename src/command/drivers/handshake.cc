// How a driver finds out what it is talking to.
#include <absl/strings/ascii.h>

#include <algorithm>

#include "auth/scram.h"
#include "bson/json.h"
#include "command/client.h"
#include "command/service.h"
#include "member/member.h"

namespace underway::command {
namespace {

// MongoDB's dump tools take any name that their URI gives, and then only their driver shows.
bool IsDumpTool(bson::Value client) {
  const auto field = [](bson::Value in, std::string_view name) {
    return in.is(bson::Type::kDocument) ? in.AsView()[name] : bson::Value();
  };
  const auto named = [&](std::string_view part, std::string_view word) {
    const bson::Value name = field(field(client, part), "name");
    return name.is(bson::Type::kString) &&
           absl::AsciiStrToLower(std::string(name.AsString())).find(word) != std::string::npos;
  };
  return named("application", "dump") || named("driver", "mongo-go-driver");
}

constexpr int32_t kWireVersion = 21;  // That of kProtocolRelease.
constexpr int64_t kMaxAwaitMillis = 3'600'000;
// Another set of this name may list this address for a dead member, and needs up to 1.5 s to notice
// its successor. A driver that does not say whose client it is would follow this set meanwhile.
constexpr std::chrono::seconds kNamesakeNotice{2};

void AnswerHello(Call& call) {
  const Request& request = call.request();
  Topology& topology = call.service().topology();
  Client& client = call.client();
  const auto view = topology.Current();
  if (!request.body["client"].missing()) call.Greet();
  bson::Builder& reply = call.reply();
  view->AddVersion(reply);
  const std::string_view primary_field =
      request.command->name == "hello" ? "isWritablePrimary" : "ismaster";
  const bool opens_pooled =
      client.driver.pymongo == Driver::PyMongo::kPooled && !request.body["client"].missing();
  if (opens_pooled && (!view->advertised() || view->hidden())) {
    // This only gives the connection sessions. Each request on it is judged by the true role.
    reply.Add(primary_field, false).Add("secondary", true).Add("setName", view->status.set_name);
  } else {
    view->AddRole(reply, primary_field);
  }
  const bson::Date current_as_of{topology.CurrentAsOf(call.member().replica().applied())};
  reply.Open("lastWrite").Add("lastWriteDate", current_as_of).Close();
  reply.Add("helloOk", true).Add("readOnly", false).Add("localTime", bson::Date{WallMillis()});
  reply.Add("maxBsonObjectSize", static_cast<int32_t>(bson::kMaxDocumentBytes));
  reply.Add("maxMessageSizeBytes", static_cast<int32_t>(wire::kMaxMessageBytes));
  reply.Add("maxWriteBatchSize", static_cast<int32_t>(wire::kMaxBatchDocuments));
  reply.Add("logicalSessionTimeoutMinutes", static_cast<int32_t>(Cursors::kSessionTimeout.count()));
  reply.Add("connectionId", static_cast<int32_t>(call.client().connection().peer().number));
  reply.Add("minWireVersion", 0).Add("maxWireVersion", kWireVersion);
  // The same for every name, so that it tells nobody which users exist.
  if (!request.body["saslSupportedMechs"].missing()) {
    reply.OpenArray("saslSupportedMechs").Push(auth::kMechanism).Close();
  }
  const bool awaits = !request.body["maxAwaitTimeMS"].missing();
  if (awaits && (call.header().flags & wire::kExhaustAllowed) != 0 &&
      (call.header().flags & wire::kMoreToCome) == 0) {
    client.streamed_counter = view->counter;
    call.ContinueStream();
  }
}

// With `topologyVersion` and `maxAwaitTimeMS`, it answers once there is news or the time is up.
void Hello(Call& call) {
  const bson::View body = call.request().body;
  const auto known = Optional(body, "topologyVersion", bson::ToDocument);
  const auto millis = Optional(body, "maxAwaitTimeMS", bson::ToInteger);
  if (known.has_value() != millis.has_value() || millis.value_or(0) < 0) {
    Fail(Code::kBadValue, "topologyVersion goes with a maxAwaitTimeMS of 0 or more");
  }
  Topology& topology = call.service().topology();
  Client& client = call.client();
  if (const bson::Value self = body["client"]; !self.missing()) {
    client.connection().NameClient(self.bytes());
    client.dumps = IsDumpTool(self);
    const auto lock = client.ExcludeVisitors();
    client.driver = Driver::FromHandshake(body);
  }
  if (const Deadline noticed = call.service().started() + kNamesakeNotice;
      client.driver.hides_cluster_time && call.started() < noticed) {
    return call.WakeAt(noticed, AnswerHello);
  }
  const bool same_process =
      known && (*known)["processId"].Identical(topology.Current()->process_id);
  if (!same_process && !client.streamed_counter) return AnswerHello(call);
  client.NoteCommand(call.request().command);  // It is a monitor, and may wait long.
  const int64_t counter =
      client.streamed_counter ? *client.streamed_counter : ToInteger(Field(*known, "counter"));
  topology.AwaitChange(client.connection().peer().number, counter, call.AwaitSuccess(AnswerHello));
  const std::chrono::milliseconds wait(std::min(*millis, kMaxAwaitMillis));
  call.WakeAt(Clock::now() + wait, AnswerHello);
}

void Ping(Call& /*call*/) {}

void Multiplex(Call& call) {
  call.client().multiplexed = ToBool(call.request().body.front());
  call.reply().Add("maxInFlight", wire::kMaxOverlappingRequests);
}

void BuildInfo(Call& call) {
  bson::Builder& reply = call.reply();
  reply.Add("version", kProtocolRelease).Add("underwayVersion", UNDERWAY_VERSION);
  reply.OpenArray("versionArray").Push(7).Push(0).Push(13).Push(0).Close();
  reply.OpenArray("modules").Close().Add("bits", 64).Add("debug", false);
  reply.Add("maxBsonObjectSize", static_cast<int32_t>(bson::kMaxDocumentBytes));
}

void WhatsMyUri(Call& call) { call.reply().Add("you", call.client().connection().peer().address); }

void GetParameter(Call& call) {
  call.reply().Open("featureCompatibilityVersion").Add("version", "7.0").Close();
  if (call.arguments().Has("authSchemaVersion")) call.reply().Add("authSchemaVersion", 5);
}

void GetLog(Call& call) {
  const std::string_view log = ToString(call.request().body.front());
  if (log != "startupWarnings") Unsupported(fmt::format("getLog of '{}'", log));
  const bool open = !call.service().options().require_login;
  call.reply().Add("totalLinesWritten", open ? 1 : 0).OpenArray("log");
  if (open) {
    const bson::Document line = bson::Builder()
                                    .Add("t", bson::Date{call.service().started_ms()})
                                    .Add("msg", "Authentication is off: see `serve --auth`")
                                    .Finish();
    call.reply().Push(bson::ToJson(line));
  }
  call.reply().Close();
}

void ListCommands(Call& call) {
  call.reply().Open("commands");
  for (const Command& command : AllCommands()) {
    call.reply().Open(command.name).Add("adminOnly", (command.traits & kOnAdmin) != 0);
    call.reply().Add("requiresAuth", command.need != Need::kNothing);
    call.reply().Add("secondaryOk", command.kind != Kind::kChange && command.kind != Kind::kWrite);
    call.reply().Close();
  }
  call.reply().Close();
}

}  // namespace

std::vector<Command> HandshakeCommands() {
  // Newer drivers add fields to the handshake, which every server must pass over.
  const auto hello = [](std::string_view name) {
    return Command{name,
                   Hello,
                   Kind::kLocal,
                   Need::kNothing,
                   {},
                   "",
                   kHandshake | kByQuery | kOwnFields | kSecret};
  };
  return {
      hello("hello"),
      hello("isMaster"),
      hello("ismaster"),
      {"ping", Ping, Kind::kLocal, Need::kNothing},
      {"multiplex", Multiplex, Kind::kLocal, Need::kLogin},
      {"buildInfo", BuildInfo, Kind::kLocal, Need::kNothing, {}, "", kByQuery},
      {"whatsmyuri", WhatsMyUri, Kind::kLocal, Need::kNothing},
      {"listCommands", ListCommands, Kind::kLocal, Need::kLogin},
      {"getLog", GetLog, Kind::kLocal, Need::kLogin, {}, "", kOnAdmin},
      {"getParameter",
       GetParameter,
       Kind::kLocal,
       Need::kLogin,
       {"featureCompatibilityVersion", "authSchemaVersion"},
       "",
       kOnAdmin},
  };
}

}  // namespace underway::command
