#include "update/description.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "event/document.h"
#include "filter/filter.h"
#include "support/literals.h"
#include "support/random_bson.h"
#include "support/rebuild.h"
#include "update/update.h"

namespace underway::event {
namespace {

using test::Doc;
using test::Exactly;

bson::Document Shown(std::string_view description, std::optional<bson::View> document,
                     bool expanded = false) {
  bson::Builder out;
  AddFields(out,
            {.ns = "d.c",
             .id = bson::Value::Null(),
             .details = {effect::Details::Verb::kUpdate, std::nullopt, description},
             .document = document},
            {.expanded = expanded});
  return bson::Document(out.Finish()["updateDescription"].AsView());
}

// Without its empty parts. {} for a replacement.
std::string Told(const std::string& document, const std::string& spec) {
  const bson::Document old = Doc(document);
  const bson::OwnedValue operators = test::Val(spec);
  const auto update = update::Update::Parse(operators);
  const bson::Document now = update.Apply(old, {});
  const bson::Document shown = Shown(update.Describe(old, now).value_or(""), now, true);
  bson::Builder out;
  for (const bson::Element& part : shown) {
    if (!part.value.AsView().empty()) out.Add(part);
  }
  return Exactly(out.Finish());
}

TEST(Description, HasThePathsThatMongoDbGives) {
  const std::pair<std::string, std::string> cases[] = {
      {"{'$push': {'l': 4}}", "{'updatedFields': {'l.3': 4}}"},
      {"{'$push': {'e': 4}}", "{'updatedFields': {'e': [4]}}"},
      {"{'$addToSet': {'l': 4}}", "{'updatedFields': {'l': [1, 2, 3, 4]}}"},
      {"{'$pop': {'l': 1}}", "{'updatedFields': {'l': [1, 2]}}"},
      {"{'$set': {'l.6': 1, 'e': []}}", "{'updatedFields': {'l.6': 1}}"},
      {"{'$unset': {'l.0': 1}}", "{'updatedFields': {'l.0': null}}"},
      {"{'$inc': {'l.$[]': 1}}", "{'updatedFields': {'l': [2, 3, 4]}}"},
      {"{'$max': {'l.$[]': 2}}", "{'updatedFields': {'l.0': 2}}"},
      {"{'$set': {'n.b.c': 1}}", "{'updatedFields': {'n': {'b': {'c': 1}}}}"},
      {"{'$set': {'o': {'x': 1, '0': 3}}}", "{'updatedFields': {'o': {'x': 1, '0': 3}}}"},
      {"{'$rename': {'o.x': 'r'}}", "{'updatedFields': {'r': 1}, 'removedFields': ['o.x']}"},
      {"{'$set': {'o.0': 5}}",
       "{'updatedFields': {'o.0': 5}, 'disambiguatedPaths': {'o.0': ['o', '0']}}"},
      {"[{'$set': {'l': [1, 2]}}]", "{'truncatedArrays': [{'field': 'l', 'newSize': 2}]}"},
      {"[{'$replaceWith': {'_id': 1, 'o': '$o', 'l': '$l'}}]", "{}"},
      {"{'l': [1, 2, 3]}", "{}"},
  };
  for (const auto& [spec, expected] : cases) {
    EXPECT_EQ(Told("{'_id': 1, 'l': [1, 2, 3], 'e': [], 'o': {'x': 1, '0': 2}}", spec),
              Exactly(Doc(expected)))
        << spec;
  }
}

// Few names and values, so that paths often lead somewhere and versions have much in common.
class Generator {
 public:
  std::string Name() { return random_.Pick({"a", "b", "c", "0", "1", "3"}); }

  std::string Fields(int depth) {
    std::vector<std::string> names = {"a", "b", "c", "0", "1", "x.y"};
    if (random_.OneIn(8)) std::swap(names[0], names[random_.Below(names.size())]);
    std::string text;
    for (const std::string& name : names) {
      if (name == "x.y" ? !random_.OneIn(20) : random_.OneIn(4)) continue;
      text += fmt::format(", '{}': {}", name, Value(depth - 1));
    }
    return text;
  }

  std::string Value(int depth) {
    if (depth <= 0 || random_.OneIn(4)) return random_.Pick({"1", "2", "1.0", "null", "'s'"});
    if (random_.OneIn(2)) return "{'pad': 'some text that stays as it is'" + Fields(depth) + "}";
    std::string text;
    for (int left = random_.Below(4); left > 0; --left)
      text += Value(depth - 1) + (left > 1 ? "," : "");
    return "[" + text + "]";
  }

  std::string Path() {
    std::string path = Name();
    while (random_.OneIn(2)) path += "." + (random_.OneIn(6) ? "$[]" : Name());
    return path;
  }

  std::string Operator() {
    const std::string value = Value(1);
    const std::string each = "{'$each': [null, " + value + "]";
    const auto [name, argument] =
        random_.Pick<std::pair<std::string, std::string>>({{"$set", value},
                                                           {"$unset", "1"},
                                                           {"$max", value},
                                                           {"$rename", "'" + Path() + "'"},
                                                           {"$push", each + "}"},
                                                           {"$push", each + ", '$slice': -3}"},
                                                           {"$push", each + ", '$position': 1}"},
                                                           {"$addToSet", value},
                                                           {"$pop", "1"},
                                                           {"$pull", "1"}});
    return fmt::format("'{}': {{'{}': {}}}", name, Path(), argument);
  }

  std::string Update() {
    if (!random_.OneIn(3)) return "{" + Operator() + "," + Operator() + "}";
    return fmt::format("[{{'$unset': '{}'}}, {{'$set': {{'{}': {{'$literal': {}}}}}}}]", Name(),
                       Name(), Value(2));
  }

 private:
  test::RandomBson random_{1};
};

TEST(Description, RebuildsTheDocumentByteForByte) {
  Generator generator;
  int described = 0;
  int truncating = 0;
  for (int round = 0; round < 10'000; ++round) {
    const bson::Document old = Doc("{'_id': 1" + generator.Fields(3) + "}");
    const std::string spec = generator.Update();
    const bson::OwnedValue operators = test::Val(spec);
    std::optional<update::Update> update;
    bson::Document now;
    try {
      now = update.emplace(update::Update::Parse(operators)).Apply(old, {});
    } catch (const Error&) {
      continue;
    }
    const std::optional<std::string> description = update->Describe(old, now);
    if (!description) continue;
    const bson::Document shown = Shown(*description, now);
    ASSERT_TRUE(test::Rebuild(old, shown) == now) << Exactly(old) << spec << Exactly(shown);
    ASSERT_TRUE(Shown(update::WithValues(*description, now), std::nullopt) == shown);
    described += description->empty() ? 0 : 1;
    truncating += shown["truncatedArrays"].AsView().empty() ? 0 : 1;
  }
  EXPECT_GT(described, 2500);
  EXPECT_GT(truncating, 0);
}

TEST(Description, GrowsNoFasterThanTheDocumentUnderALongName) {
  const auto make = [](int value) {
    bson::Builder out;
    out.Add("_id", 1).Open(std::string(100'000, 'n'));
    for (int i = 0; i < 100'000; ++i) out.Add(std::to_string(i), value);
    return out.Close().Finish();
  };
  EXPECT_LT(update::Describe(make(1), make(2)).value_or("").size(), 200'000U);
}

}  // namespace
}  // namespace underway::event
