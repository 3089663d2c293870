#include "auth/scram.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace underway::auth {
namespace {

ScramServer::Lookup Only(const std::string& name, const Credential& credential) {
  return [=](const std::string& user) {
    return user == name ? credential : Credential::Decoy("", user);
  };
}

void LogIn(const std::string& user, const std::string& password, const ScramServer::Lookup& users) {
  ScramClient client(user, password);
  ScramServer server;
  client.Verify(server.Final(client.Final(server.First(client.First(), users))));
}

TEST(Scram, MatchesTheExampleOfRfc7677) {
  const std::string salt = "\x5b\x6d\x99\x68\x9d\x12\x35\x8e\xec\xa0\x4b\x14\x12\x36\xfa\x81";
  ScramClient client("user", "pencil", "rOprNGfwEbeRWgbNEkqO");
  ScramServer server("%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0");
  const std::string challenge =
      server.First(client.First(), Only("user", Credential::Derive("pencil", salt, 4096)));
  EXPECT_TRUE(challenge.ends_with(",s=W22ZaJ0SNY7soEsUEjb6gQ==,i=4096"));
  const std::string proof = client.Final(challenge);
  EXPECT_TRUE(proof.ends_with(",p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ="));
  EXPECT_EQ(server.Final(proof), "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
  EXPECT_THROW(server.Final(proof), Error) << "a proof is good once";
}

TEST(Scram, AdmitsOnlyTheRightUserAndPassword) {
  const auto users = Only("a,b=c", Credential::FromPassword("secret"));
  LogIn("a,b=c", "secret", users);
  EXPECT_THROW(LogIn("a,b=c", "Secret", users), Error);
  EXPECT_THROW(LogIn("other", "secret", users), Error);
}

TEST(Scram, ADecoyLooksLikeACredentialAndMatchesNothing) {
  const Credential real = Credential::FromPassword("secret");
  const Credential decoy = Credential::Decoy("set", "admin.ann");
  EXPECT_EQ(decoy.iterations, real.iterations);
  EXPECT_EQ(decoy.salt.size(), real.salt.size());
  EXPECT_EQ(decoy.salt, Credential::Decoy("set", "admin.ann").salt);
  EXPECT_NE(decoy.salt, Credential::Decoy("set", "shop.ann").salt);
  EXPECT_NE(decoy.salt, Credential::Decoy("another set", "admin.ann").salt);
  EXPECT_TRUE(real.Matches("secret"));
  EXPECT_FALSE(real.Matches("Secret") || decoy.Matches("secret") || decoy.Matches(""));
}

TEST(Scram, ClientRefusesAServerThatLacksTheCredential) {
  ScramClient client("user", "secret");
  client.Final(ScramServer().First(client.First(), Only("", {})));
  EXPECT_THROW(client.Verify("v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4="), Error);
}

TEST(Scram, RefusesMalformedMessages) {
  for (const char* first : {"", "n,,", "n,,n=a", "p=tls,,n=a,r=b", "n,,n=a=,r=b", "n,,r=b,n=a"}) {
    EXPECT_THROW(ScramServer().First(first, Only("", {})), Error) << first;
  }
  for (const char* last : {"", ",p=", "c=biws,r=bN,p=", "c=biws,r=bN,p==", "c=biws,r=x,p=AAAA"}) {
    ScramServer server("N");
    server.First("n,,n=a,r=b", Only("", {}));
    EXPECT_THROW(server.Final(last), Error) << last;
  }
}

TEST(Scram, RefusesPasswordsThatClientsWouldNormalize) {
  EXPECT_THROW(Credential::FromPassword(""), Error);
  EXPECT_THROW(Credential::FromPassword("I\u00adX"), Error);
}

}  // namespace
}  // namespace underway::auth
