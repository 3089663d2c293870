#include <gmock/gmock.h>

#include "base/error.h"
#include "fleet/fleet_file.h"

namespace underway::fleet {
namespace {

using namespace std::string_view_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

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

}  // namespace
}  // namespace underway::fleet
