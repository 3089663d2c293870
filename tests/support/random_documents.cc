#include "support/random_documents.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

namespace underway::test {
namespace {

using bson::OwnedValue;
using bson::Type;

constexpr int kFlavours = 12;

void AddPruned(bson::Builder& out, bson::Value container, const std::vector<std::string>& paths) {
  const bool array = container.is(Type::kArray);
  int position = 0;
  for (const auto& [name, value] : container.AsView()) {
    const std::string part = array ? std::to_string(position++) : std::string(name);
    if (part.find('.') != std::string::npos) continue;  // No path can name it.
    std::vector<std::string> below = array ? paths : std::vector<std::string>();
    for (const std::string& path : paths) {
      if (path.starts_with(part + ".")) below.push_back(path.substr(part.size() + 1));
    }
    const bool ends = std::ranges::count(paths, part) != 0;
    if (!ends && below.empty()) continue;
    if (ends || !(value.is(Type::kDocument) || value.is(Type::kArray))) {
      out.Add(name, value);
      continue;
    }
    AddPruned(value.is(Type::kArray) ? out.OpenArray(name) : out.Open(name), value, below);
    out.Close();
  }
}

}  // namespace

bson::Document Pruned(bson::View document, const std::vector<std::string>& paths) {
  bson::Builder out;
  AddPruned(out, document.AsDocument(), paths);
  return out.Finish();
}

RandomDocuments::RandomDocuments(uint64_t seed)
    : random_(seed), stray_one_in_(random_.Pick({8, 100, 3000, 1'000'000})) {
  for (const char* name : {"firm", "a", "b", "ab", "0", "e"}) {
    root_.children.push_back(NewShape(name, 3));
  }
}

RandomDocuments::Shape RandomDocuments::NewShape(std::string name, int depth) {
  Shape shape{std::move(name), Kind::kScalar, random_.Below(kFlavours),
              random_.Pick({0, 0, 2, 30})};
  if (depth == 0 || random_.OneIn(3)) return shape;
  shape.kind =
      random_.Pick({Kind::kDocument, Kind::kDocument, Kind::kArray, Kind::kArray, Kind::kMap});
  if (shape.kind != Kind::kDocument) {
    shape.children.push_back(NewShape("", shape.kind == Kind::kMap ? random_.Below(2) : depth - 1));
    return shape;
  }
  for (const char* child : {"a", "b", "1", "o"}) {
    if (!random_.OneIn(4)) shape.children.push_back(NewShape(child, depth - 1));
  }
  return shape;
}

OwnedValue RandomDocuments::Scalar(int flavour) {
  const auto raw = [&](Type type, std::string bytes, int random_bytes) {
    for (int i = 0; i < random_bytes; ++i) bytes.push_back(static_cast<char>(random_.Bits()));
    return OwnedValue(type, std::move(bytes));
  };
  switch (flavour) {
    case 0:
      return OwnedValue::Int32(random_.Below(100) - 50);
    case 1:
      return OwnedValue::Int64(static_cast<int64_t>(random_.Bits()) >> serial_ / 128 % 64);
    case 2:
      return OwnedValue::Date((serial_ + random_.Below(3)) *
                              (serial_ % 1000 < 500 ? 1000 : -86'400'000));
    case 3:
      return OwnedValue::Double(random_.OneIn(20) ? -0.0 : (random_.Below(9999) - 999) / 100.0);
    case 4:
      return OwnedValue::String(random_.Pick({"", "draft", "sent", "paid"}));
    case 5:
      return OwnedValue::String(fmt::format("{}@example.com", random_.Bits()));
    case 6:
      return OwnedValue::String(std::string(random_.Below(random_.OneIn(9) ? 400 : 150), 'x'));
    case 7:
      return raw(Type::kObjectId, "", 12);
    case 8:
      return raw(Type::kBinary, {16, 0, 0, 0, 4}, 16);
    case 9:
      return random_.Number();
    case 10:
      return random_.OneIn(3) ? OwnedValue::Null() : OwnedValue::Bool(random_.OneIn(2));
    default:
      return random_.Any(0);
  }
}

std::string RandomDocuments::MapKey() {
  return fmt::format("k{}", random_.Below(random_.Pick({3, 150, 5000})));
}

void RandomDocuments::Add(bson::Builder& out, const std::string& name, const Shape& shape) {
  if (Strays()) {
    const int depth = random_.OneIn(10) ? 20 : 0;
    for (int i = 0; i < depth; ++i) out.Open(i == 0 ? name : "a");
    out.Add(depth == 0 ? name : "a", random_.Any(2).value());
    for (int i = 0; i < depth; ++i) out.Close();
    return;
  }
  switch (shape.kind) {
    case Kind::kScalar:
      out.Add(name, Scalar(shape.flavour).value());
      return;
    case Kind::kDocument:
      AddFields(out.Open(name), shape);
      break;
    case Kind::kArray: {
      out.OpenArray(name);
      const bool lengthy = shape.children[0].kind == Kind::kScalar && Bulges();
      const int count = lengthy ? 250 + random_.Below(10) : random_.Below(4);
      const int misnumbered = Strays() && random_.OneIn(4) ? 1 : 0;
      for (int i = 0; i < count; ++i) Add(out, std::to_string(i + misnumbered), shape.children[0]);
      break;
    }
    case Kind::kMap: {
      std::vector<std::string> keys(
          shape.children[0].kind == Kind::kScalar && Bulges() ? 400 : random_.Below(6));
      std::ranges::generate(keys, [&] { return MapKey(); });
      std::ranges::sort(keys);
      keys.erase(std::ranges::unique(keys).begin(), keys.end());
      out.Open(name);
      for (const std::string& key : keys) Add(out, key, shape.children[0]);
    }
  }
  out.Close();
}

void RandomDocuments::AddFields(bson::Builder& out, const Shape& shape) {
  std::vector<size_t> order(shape.children.size());
  std::iota(order.begin(), order.end(), 0);
  if (!order.empty() && Strays() && random_.OneIn(20)) order.push_back(random_.Below(order.size()));
  if (Strays()) std::ranges::shuffle(order, std::mt19937(random_.Bits()));
  for (const size_t i : order) {
    const Shape& field = shape.children[i];
    if (field.absent_one_in == 0 || !random_.OneIn(field.absent_one_in))
      Add(out, field.name, field);
  }
  if (Strays()) out.Add(random_.Pick<std::string>({"", "a.b", std::string(200, 'n')}), 1);
}

bson::Document RandomDocuments::Next(bson::Value id) {
  ++serial_;
  bson::Builder out;
  AddFields(out.Add("_id", id), root_);
  return out.Finish();
}

std::vector<std::string> RandomDocuments::Paths() {
  std::vector<std::string> paths(random_.Pick({0, 1, 1, 1, 2, 2, 3, 4}));
  for (std::string& path : paths) {
    const Shape* shape = &root_.children[random_.Below(root_.children.size())];
    path = random_.OneIn(20) ? random_.Pick<std::string>({"_id", "none", std::string(200, 'n')})
                             : shape->name;
    while (!shape->children.empty() && !random_.OneIn(5)) {
      const Shape& child = shape->children[random_.Below(shape->children.size())];
      if (shape->kind == Kind::kDocument) path += "." + child.name;
      if (shape->kind == Kind::kMap) path += "." + MapKey();
      if (shape->kind == Kind::kArray && random_.OneIn(3)) path += random_.Pick({".0", ".1"});
      shape = &child;
    }
    if (random_.OneIn(8)) path += random_.Pick({".a", ".0", ".a.a", ".none"});
  }
  return paths;
}

}  // namespace underway::test
