#include <gmock/gmock.h>

#include "base/error.h"
#include "cli/fleet_file.h"
#include "cli/rollout.h"
#include "cli/terminal.h"

namespace underway::cli {
namespace {

using namespace std::string_view_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;
using enum Rollout::State;

TEST(FleetFile, ReadsTheSameHoweverItIsSaved) {
  for (const std::string_view text :
       {"mongodb://a:1\nmongodb://b:2\n", "mongodb://a:1\r\nmongodb://b:2",
        "mongodb://a:1\rmongodb://b:2\r", "\xef\xbb\xbfmongodb://a:1\n\xef\xbb\xbfmongodb://b:2",
        "# Köln\n\n \tmongodb://a:1  # canary\n \n\nmongodb://b:2\t\n\n"}) {
    std::vector<std::vector<std::string>> sets;
    for (const client::Uri& uri : ParseFleet(text)) sets.push_back(uri.hosts);
    EXPECT_THAT(sets, ElementsAre(ElementsAre("a:1"), ElementsAre("b:2"))) << text;
  }
}

TEST(FleetFile, AnErrorNamesTheLine) {
  for (const auto& [text, message] :
       {std::pair("mongodb://a:1\r\n\r\nb:2"sv, "line 3"),
        {"mongodb://a:1 mongodb://b:2", "line 1"},
        {"\nmongodb://a:1/?replicaSet=x\xc2\xa0", "line 2"},
        {"mongodb://a:1\nmongodb://b,a:1", "line 2 of the fleet file: a:1 is on line 1"},
        {"\xff\xfem\0o\0"sv, "UTF-16"},
        {"# nothing\n", "no set"}}) {
    EXPECT_THAT([text = text] { ParseFleet(text); }, ThrowsMessage<Error>(HasSubstr(message)));
  }
}

std::vector<Rollout::State> States(const Rollout& rollout) {
  return {rollout.state(0), rollout.state(1), rollout.state(2), rollout.state(3)};
}

Rollout AllReached() {
  Rollout rollout(4, 2);
  for (size_t set = 4; set-- > 0;) rollout.Report(set, kWaiting);
  return rollout;
}

TEST(Rollout, TheCanaryGoesAloneThenSeveralAtOnce) {
  Rollout rollout = AllReached();
  EXPECT_THAT(States(rollout), ElementsAre(kWorking, kWaiting, kWaiting, kWaiting));
  rollout.Report(0, kDone);
  EXPECT_THAT(States(rollout), ElementsAre(kDone, kWorking, kWorking, kWaiting));
}

TEST(Rollout, AFailureLetsNoOtherSetBegin) {
  Rollout rollout = AllReached();
  rollout.Report(0, kDone);
  rollout.Report(1, kFailed);
  EXPECT_THAT(States(rollout), ElementsAre(kDone, kFailed, kWorking, kSkipped));
  EXPECT_FALSE(rollout.Finished());
  rollout.Report(2, kDone);
  EXPECT_TRUE(rollout.Finished());
}

TEST(Rollout, AnUnreachableSetHoldsNoPlaceAndProvesNothing) {
  Rollout rollout(4, 2);
  for (size_t set = 1; set < 4; ++set) rollout.Report(set, kWaiting);
  EXPECT_THAT(States(rollout), ElementsAre(kConnecting, kWaiting, kWaiting, kWaiting));
  rollout.Report(0, kUnreachable);
  EXPECT_THAT(States(rollout), ElementsAre(kUnreachable, kWorking, kWaiting, kWaiting));
  rollout.Report(1, kUnreachable);
  EXPECT_THAT(States(rollout), ElementsAre(kUnreachable, kUnreachable, kWorking, kWaiting));
}

TEST(Terminal, NamesCannotDriveIt) {
  EXPECT_EQ(Printable("a\x1b[2J\n\xc2\x9b é€"), "a\\x1b[2J\\x0a\\x9b é€");
}

}  // namespace
}  // namespace underway::cli
