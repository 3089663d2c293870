#include "client/shapes.h"

#include <algorithm>

#include "bson/fields.h"

namespace underway::client {
namespace {

// A shape that ranks low on every member can still rank high in their sum.
constexpr size_t kAskedPerListed = 10;

Shape ShapeOf(bson::View listed) {
  const auto number = [listed](const char* name) { return ToInteger(Field(listed, name)); };
  const auto text = [listed](const char* name) {
    return std::string(ToString(Field(listed, name)));
  };
  return {text("ns"),
          text("shape"),
          {text("plan")},
          number("count"),
          number("totalMicros"),
          number("maxMicros"),
          number("keysExamined"),
          number("docsExamined"),
          number("docsReturned"),
          bson::Document(ToArray(Field(listed, "indexes")))};
}

void Add(Shape& sum, const Shape& shape) {
  sum.count += shape.count;
  sum.total_micros += shape.total_micros;
  sum.max_micros = std::max(sum.max_micros, shape.max_micros);
  sum.keys_examined += shape.keys_examined;
  sum.documents_examined += shape.documents_examined;
  sum.returned += shape.returned;
  // The advice of a part that lacks an index counts.
  if (sum.MissingIndexes().empty() || !shape.MissingIndexes().empty()) sum.indexes = shape.indexes;
  for (const std::string& plan : shape.plans) {
    if (std::ranges::count(sum.plans, plan) == 0) sum.plans.push_back(plan);
  }
}

}  // namespace

std::vector<bson::Document> Shape::MissingIndexes() const {
  std::vector<bson::Document> keys;
  if (std::max(keys_examined, documents_examined) <= 2 * (returned + count)) return keys;
  for (const bson::Element& element : indexes.view()) {
    const bson::View index = ToDocument(element);
    if (index["existing"].missing()) keys.emplace_back(ToDocument(Field(index, "key")));
  }
  return keys;
}

void Shape::AddTo(bson::Builder& out) const {
  out.Add("ns", ns).Add("shape", text).Add("count", count).Add("totalMicros", total_micros);
  out.Add("maxMicros", max_micros).Add("keysExamined", keys_examined);
  out.Add("docsExamined", documents_examined).Add("docsReturned", returned).OpenArray("plans");
  for (const std::string& plan : plans) out.Push(plan);
  out.Close().Add("indexes", indexes.view().AsArray()).OpenArray("suggestedIndexes");
  for (const bson::Document& key : MissingIndexes()) out.Push(key.view());
  out.Close();
}

std::vector<Shape> ListShapes(Client& client, const std::vector<std::string>& addresses,
                              const std::string& scope, size_t limit,
                              std::vector<std::string>& silent) {
  const bson::Document command = Command("listQueryShapes", 1)
                                     .Add("limit", uint64_t{limit * kAskedPerListed})
                                     .Add("ns", scope)
                                     .Finish();
  std::vector<Shape> parts;
  for (const std::string& address : addresses) {
    try {
      const bson::Document reply = client.RunOn(address, "admin", command);
      for (const bson::Element& element : ToArray(Field(reply, "shapes"))) {
        parts.push_back(ShapeOf(ToDocument(element)));
      }
    } catch (const Error& error) {
      if (!MayRetry(error) && error.code() != Code::kCommandNotFound) throw;
      silent.push_back(address);
    }
  }
  return SumShapes(parts, limit);
}

std::vector<Shape> SumShapes(const std::vector<Shape>& parts, size_t limit) {
  std::map<std::pair<std::string, std::string>, Shape> sums;
  for (const Shape& part : parts) {
    Add(sums.try_emplace({part.ns, part.text}, Shape{part.ns, part.text}).first->second, part);
  }
  std::vector<Shape> shapes;
  shapes.reserve(sums.size());
  for (auto& [name, shape] : sums) shapes.push_back(std::move(shape));
  std::ranges::stable_sort(shapes, std::greater(), &Shape::total_micros);
  shapes.resize(std::min(shapes.size(), limit));
  return shapes;
}

}  // namespace underway::client
