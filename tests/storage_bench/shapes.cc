#include "shapes.h"

#include <fmt/format.h>

#include "bench/invoices.h"
#include "bench/random.h"
#include "bson/builder.h"

namespace underway::test {
namespace {

using bench::Random;
using bson::OwnedValue;
using bson::Type;

constexpr int64_t kEpochMillis = 1'700'000'000'000;

std::string Noise(Random random, size_t size) {
  std::string bytes;
  while (bytes.size() < size) PutFixed(bytes, random.Next());
  return bytes.substr(0, size);
}

std::string Word(uint64_t number) {
  std::string word = Noise({1, number}, 3 + number % 7);
  for (char& letter : word)
    letter = "aaeeiioubcdfghklmnnprrsstt"[static_cast<uint8_t>(letter) % 26];
  return word;
}

std::string Prose(Random& random, size_t size) {
  std::string text;
  while (text.size() < size) text += Word(random.Below(1 + random.Below(20'000))) + ' ';
  return text;
}

// As drivers make them: a second, one of eight processes, and its counter.
OwnedValue ObjectId(uint32_t number) {
  std::string bytes;
  PutBigEndian32(bytes, 1'700'000'000 + number / 500);
  bytes += Noise({2, number % 8}, 4);
  PutBigEndian32(bytes, number / 8 + number % 8 * 1'000'003);
  return {Type::kObjectId, bytes};
}

OwnedValue Money(uint64_t cents) {
  std::string bytes;
  PutFixed(bytes, cents);
  PutFixed(bytes, uint64_t{6176 - 2} << 49);
  return {Type::kDecimal, bytes};
}

std::string Email(uint64_t person) {
  return fmt::format("{}.{}{}@{}.com", Word(person % 3001), Word(person % 9001), person % 97,
                     Word(person % 40));
}

bson::Document Order(uint32_t number, uint32_t revision) {
  Random random(3, number);
  const uint64_t customer = random.Below(500'000);
  bson::Builder out;
  out.Add("_id", ObjectId(number).value()).Add("tenant", ObjectId(random.Below(300) * 999).value());
  out.Add("reference", bson::Binary{Noise({4, number}, 16), 4});
  out.Add("state", Word((number + revision) % 6)).Add("__v", static_cast<int32_t>(revision));
  out.Add("createdAt",
          bson::Date{kEpochMillis + number * 2 + static_cast<int64_t>(random.Below(900))});
  out.Open("customer").Add("id", ObjectId(customer).value()).Add("email", Email(customer));
  out.Open("address").Add("street", Prose(random, 18)).Add("city", Word(customer % 2000));
  out.Add("zip", std::to_string(10'000 + customer % 80'000)).Close().Close().OpenArray("items");
  for (uint64_t items = 1 + random.Below(5); items > 0; --items) {
    const uint64_t product = random.Below(50'000);
    out.PushOpen().Add("sku", fmt::format("SKU-{:06}", product)).Add("title", Prose(random, 45));
    out.Add("quantity", static_cast<int32_t>(1 + random.Below(4)));
    out.Add("price", Money(99 + product % 20'000).value()).Close();
  }
  out.Close().Add("total", Money(random.Below(200'000)).value());
  if (random.Below(5) == 0) out.Add("coupon", Word(random.Below(200)));
  out.Add("shippedAt", revision == 0 ? bson::Value::Null()
                                     : OwnedValue::Date(kEpochMillis + number * 2).value());
  return out.Add("comment", Prose(random, random.Below(700))).Finish();
}

// Random ids, a type that drifts, and a free-form map.
bson::Document Event(uint32_t number, uint32_t revision) {
  Random random(5, number);
  bson::Builder out;
  out.Add("_id", bson::Binary{Noise({6, number}, 16), 4}).Add("kind", Word(random.Below(40)));
  out.Add("at", bson::Date{kEpochMillis + number * 3})
      .Add("attempts", static_cast<int32_t>(revision));
  const uint64_t user = random.Below(1'000'000);
  user % 10 == 0 ? out.Add("user", std::to_string(user)) : out.Add("user", user);
  out.Add("millis", random.Fraction() * 900).OpenArray("tags");
  for (uint64_t tags = random.Below(5); tags > 0; --tags) out.Push(Word(random.Below(100)));
  out.Close().Open("properties").Add("plan", Word(user % 4));
  for (uint64_t key = 0; (key += 1 + random.Below(600)) < 5000;)
    out.Add("p_" + Word(key) + std::to_string(key), Word(random.Below(5000)));
  return out.Close().Add("message", Prose(random, 300 + random.Below(300))).Finish();
}

// Small, and nothing but short values.
bson::Document Reading(uint32_t number, uint32_t revision) {
  Random random(7 + revision, number);
  bson::Builder out;
  out.Add("_id", ObjectId(number).value()).Add("sensor", static_cast<int32_t>(random.Below(5000)));
  out.Add("at", bson::Date{kEpochMillis + number / 50 * 1000}).Add("ok", random.Below(50) != 0);
  return out.Add("celsius", static_cast<double>(random.Below(400)) / 10)
      .Add("humidity", random.Fraction())
      .Finish();
}

// Small and nested, with a random id.
bson::Document Payment(uint32_t number, uint32_t revision) {
  Random random(8, number);
  const uint64_t payer = random.Below(200'000);
  bson::Builder out;
  out.Add("_id", bson::Binary{Noise({9, number}, 16), 4});
  out.Add("account", ObjectId(random.Below(100'000) * 31).value());
  out.Open("payer").Add("email", Email(payer)).Add("country", Word(payer % 30)).Close();
  out.Open("amount").Add("value", Money(random.Below(90'000)).value());
  out.Add("currency", Word(payer % 5)).Close().Add("state", Word((number + revision) % 4));
  out.Add("at", bson::Date{kEpochMillis + number * 7});
  if (random.Below(50) == 0) out.Add("complaint", Prose(random, 120));
  return out.Finish();
}

// Nothing but short values, in 120 optional fields: the most that columns take.
bson::Document Record(uint32_t number, uint32_t revision) {
  Random random(10 + revision, number);
  bson::Builder out;
  out.Add("_id", ObjectId(number).value());
  for (int field = 0; field < 120; ++field) {
    if (random.Below(2) == 0) continue;
    const std::string name = fmt::format("f{}", field);
    field % 3 == 0   ? out.Add(name, Word(random.Below(5000)))
    : field % 3 == 1 ? out.Add(name, static_cast<int32_t>(random.Below(100'000)))
                     : out.Add(name, random.Fraction());
  }
  return out.Finish();
}

auto InvoicesOf(const bench::Dataset& dataset) {
  return [invoices = bench::Invoices(dataset)](uint32_t number, uint32_t revision) {
    std::string bytes;
    invoices.Append(bytes, {number + 1, static_cast<bench::Revision>(1 + revision)});
    return bson::Document(std::move(bytes));
  };
}

}  // namespace

std::vector<Shape> Shapes() {
  return {
      {"small-invoices",
       InvoicesOf({.document_bytes = 200}),
       {{"firm", "status", "due"}, {"number"}, {"total"}, {"note"}}},
      {"payments",
       Payment,
       {{"account", "at"}, {"payer.email"}, {"amount.currency", "amount.value"}, {"complaint"}}},
      {"records", Record, {{"f90", "f7"}, {"f2"}}},
      {"invoices",
       InvoicesOf({}),
       {{"firm", "status", "due"},
        {"number"},
        {"customer.name"},
        {"customer.vat"},
        {"tags"},
        {"lines.sku"},
        {"lines.amount"}}},
      {"orders",
       Order,
       {{"tenant", "state", "createdAt"},
        {"reference"},
        {"customer.email"},
        {"customer.id"},
        {"customer.address.city"},
        {"items.sku"},
        {"total"},
        {"coupon"}}},
      {"events",
       Event,
       {{"user", "at"}, {"tags"}, {"properties.plan"}, {"properties.p_" + Word(77) + "77"}}},
      {"readings", Reading, {{"sensor", "at"}, {"celsius"}}},
  };
}

}  // namespace underway::test
