#include "client/shapes.h"

#include <algorithm>

#include "bson/fields.h"

namespace underway::client {
namespace {

// A shape that ranks low on every member can still rank high in their sum.
constexpr size_t kAskedPerListed = 10;

void Add(Shape& sum, bson::View shape) {
  const auto number = [shape](const char* name) { return ToInteger(Field(shape, name)); };
  sum.count += number("count");
  sum.total_micros += number("totalMicros");
  sum.max_micros = std::max(sum.max_micros, number("maxMicros"));
  sum.keys_examined += number("keysExamined");
  sum.documents_examined += number("docsExamined");
  sum.returned += number("docsReturned");
  sum.indexes = bson::Document(ToArray(Field(shape, "indexes")));
  const std::string_view plan = ToString(Field(shape, "plan"));
  if (std::ranges::count(sum.plans, plan) == 0) sum.plans.emplace_back(plan);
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
  std::map<std::pair<std::string, std::string>, Shape> sums;
  for (const std::string& address : addresses) {
    try {
      const bson::Document reply = client.RunOn(address, "admin", command);
      for (const bson::Element& element : ToArray(Field(reply, "shapes"))) {
        const bson::View shape = ToDocument(element);
        const std::string ns(ToString(Field(shape, "ns")));
        const std::string text(ToString(Field(shape, "shape")));
        Add(sums.try_emplace({ns, text}, Shape{ns, text}).first->second, shape);
      }
    } catch (const Error& error) {
      if (!MayRetry(error) && error.code() != Code::kCommandNotFound) throw;
      silent.push_back(address);
    }
  }
  std::vector<Shape> shapes;
  shapes.reserve(sums.size());
  for (auto& [name, shape] : sums) shapes.push_back(std::move(shape));
  std::ranges::stable_sort(shapes, std::greater(), &Shape::total_micros);
  shapes.resize(std::min(shapes.size(), limit));
  return shapes;
}

}  // namespace underway::client
