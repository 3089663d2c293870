#include "client/uri.h"

#include <gmock/gmock.h>

#include "base/error.h"

namespace underway::client {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

TEST(Uri, ReadsEveryPart) {
  const Uri uri = Uri::Parse(
      "mongodb://ann:p%40ss%25@A.example:1,[::1],b/books?replicaSet=s&TLS=true&w=majority&"
      "serverSelectionTimeoutMS=250");
  EXPECT_THAT(uri.hosts, ElementsAre("a.example:1", "[::1]:27017", "b:27017"));
  EXPECT_EQ(uri.user, "ann");
  EXPECT_EQ(uri.password, "p@ss%");
  EXPECT_EQ(uri.auth_database, "books");
  EXPECT_TRUE(uri.tls);
  EXPECT_EQ(uri.selection_timeout.count(), 250);
  EXPECT_EQ(uri.set_name, "s");
}

TEST(Uri, NamesAnOptionThatItWouldNotHonour) {
  EXPECT_THAT([] { Uri::Parse("mongodb://a/?tlsInsecure=true"); },
              ThrowsMessage<Error>(HasSubstr("tlsInsecure")));
  EXPECT_THAT([] { Uri::Parse("mongodb://a/?w=1"); }, ThrowsMessage<Error>(HasSubstr("option w")));
}

TEST(Uri, RefusesMalformedTextWithoutRepeatingThePassword) {
  for (const char* text :
       {"http://u:secret@a", "mongodb://u:secret@", "mongodb://u:secret@a:0", "mongodb://u:secret",
        "mongodb://u:secret@a:70000", "mongodb://u:secret%zz@a", "mongodb://u:se/secret@a",
        "mongodb://u:secret@a,,b", "mongodb://u:secret@a b",
        "mongodb://u:secret@a,b/?directConnection=true"}) {
    EXPECT_THAT([&] { Uri::Parse(text); },
                ThrowsMessage<Error>(AllOf(Not(HasSubstr("secret")), Not(""))))
        << text;
  }
}

TEST(Uri, FindsThePasswordInAnArgument) {
  EXPECT_EQ(PasswordIn("--uri=mongodb://u:se:c@ret@a:1/"), "se:c@ret");
  EXPECT_EQ(PasswordIn("mongodb://u@a:1"), "");
  EXPECT_EQ(PasswordIn("mongodb://a:1"), "");
  EXPECT_EQ(PasswordIn("u:p@a"), "");
}

}  // namespace
}  // namespace underway::client
