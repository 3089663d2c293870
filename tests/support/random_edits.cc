#include "support/random_edits.h"

#include <algorithm>
#include <vector>

#include "bson/builder.h"

namespace underway::test {
namespace {

using bson::OwnedValue;
using bson::Type;
using bson::Value;

OwnedValue Edit(Value value, RandomBson& random, size_t fixed = 0);

std::string Letters(RandomBson& random, size_t size) {
  std::string text(size, 0);
  for (char& letter : text) letter = static_cast<char>('a' + random.Below(26));
  return text;
}

OwnedValue NewValue(RandomBson& random) {
  if (random.OneIn(40)) return OwnedValue::String(Letters(random, 1100));
  if (!random.OneIn(10)) return random.Any(1);
  bson::Builder elements;
  for (int left = random.Below(30); left > 0; --left) elements.Push(random.Below(4));
  return OwnedValue(elements.Finish().view().AsArray());
}

OwnedValue EditContents(Value value, RandomBson& random) {
  std::string contents(value.is(Type::kString) ? value.AsString() : value.AsBinary());
  for (int edits = 1 + random.Below(3); edits > 0; --edits) {
    const size_t at =
        random.Pick<size_t>({0, contents.size(), size_t(random.Below(contents.size() + 1))});
    contents.replace(at, random.Below(40), Letters(random, random.Below(40)));
  }
  if (value.is(Type::kString)) return OwnedValue::String(contents);
  return OwnedValue(bson::Builder().Add("", bson::Binary{contents}).Finish()[""]);
}

// The first `fixed` parts stay.
OwnedValue EditParts(Value container, RandomBson& random, size_t fixed) {
  std::vector<std::pair<std::string, OwnedValue>> parts;
  for (const auto& [name, value] : container.AsView()) parts.emplace_back(name, value);
  const auto name = [&] {
    return random.Pick<std::string>({"a", "b", "n1", "n2", "0", "", "x.y"});
  };
  const auto has = [&](const std::string& wanted) {
    return container.is(Type::kDocument) &&
           std::ranges::count(parts, wanted, [](const auto& part) { return part.first; }) != 0;
  };
  const auto at =
      parts.begin() + std::min(parts.size(), fixed + random.Below(parts.size() + 1 - fixed));
  const int choice = random.Below(12);
  if (at == parts.end() || choice < 2) {
    if (const std::string added = name(); !has(added) || random.OneIn(20)) {
      parts.emplace(choice == 0 ? at : parts.end(), added, NewValue(random));
    }
  } else if (choice == 2) {
    parts.erase(at, container.is(Type::kArray) && random.OneIn(4) ? parts.end() : at + 1);
  } else if (choice == 3) {
    std::rotate(at, at + 1, parts.end());
  } else if (choice == 4) {
    at->second = NewValue(random);
  } else {
    at->second = Edit(at->second, random);
  }
  bson::Builder out;
  for (const auto& [own, value] : parts) {
    container.is(Type::kArray) ? out.Push(value.value()) : out.Add(own, value.value());
  }
  return {container.type(), out.FinishBytes()};
}

OwnedValue Edit(Value value, RandomBson& random, size_t fixed) {
  if (value.is(Type::kDocument) || value.is(Type::kArray)) return EditParts(value, random, fixed);
  if ((value.is(Type::kString) || value.is(Type::kBinary)) && value.bytes().size() > 100) {
    return EditContents(value, random);
  }
  return value.is(Type::kInt32) ? OwnedValue::Int32(value.AsInt32() ^ 1) : NewValue(random);
}

}  // namespace

bson::Document Edited(bson::View document, RandomBson& random) {
  OwnedValue edited(document.AsDocument());
  for (int edits = 1 + random.Below(3); edits > 0; --edits) edited = Edit(edited, random, 1);
  return bson::Document(edited.value().AsView());
}

}  // namespace underway::test
