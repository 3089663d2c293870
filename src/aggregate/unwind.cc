// $unwind: one document for each element of an array.
#include "aggregate/document_template.h"
#include "aggregate/stage.h"
#include "base/error.h"
#include "expr/arena.h"
#include "expr/path.h"

namespace underway::aggregate {
namespace {

using bson::Type;
using bson::Value;
using bson::View;

class Unwind : public Stage {
 public:
  explicit Unwind(Value spec) {
    if (spec.is(Type::kString)) {
      ParseOption({"path", spec});
    } else if (spec.is(Type::kDocument)) {
      for (const bson::Element& option : spec.AsView()) ParseOption(option);
    } else {
      Fail(Code{15981}, "$unwind takes a path or a document");
    }
    if (path_.empty()) Fail(Code{28812}, "$unwind needs a path");
  }

  std::optional<View> Next(Operation& op) override {
    while (element_ == std::default_sentinel) {
      const std::optional<View> document = input().Next(op);
      if (!document) return std::nullopt;
      const Value value = expr::FindNested(*document, path_);
      if (!value.is(Type::kArray)) {
        if (keep_empty_ || !value.IsNullish()) return WithIndex(*document, Value::Null());
      } else if (!value.AsView().empty()) {
        // Without the array, so that the work for each element does not grow with its length.
        rest_ = expr::WithNested(*document, path_, Value::Null());
        if (UsesTemplate())
          template_.Reset(WithIndex(rest_, expr::Number(int64_t{0}).value()), path_);
        array_ = bson::Document(value.AsView());
        element_ = array_.begin();
        index_ = parts_.elements_before;
        Copied(document->bytes().size());
        memory_.Set(Park());
      } else if (keep_empty_) {
        return WithIndex(Keep(expr::WithNested(*document, path_, {})), Value::Null());
      }
    }
    op.Tick();
    const Value element = element_->value;
    ++element_;
    const expr::Number index(index_++);
    if (UsesTemplate()) {
      if (!index_path_.empty()) template_.Overwrite(index_path_, index.value());
      return template_.With(element);
    }
    return WithIndex(Keep(expr::WithNested(rest_, path_, element)), index.value());
  }

  bool AddFields(expr::FieldSet& fields) const override {
    // Only the way to the elements matters here. Whoever reads them asks for more.
    fields.AddPath(fmt::format("{}.$", fmt::join(path_, ".")));
    if (!index_path_.empty()) fields.AddPath(index_path_[0]);
    return true;
  }

  bool CopiesDocuments() const override { return true; }
  ArrayParts* TakeInParts(const expr::Path& path) override {
    return path == path_ ? &parts_ : nullptr;
  }

  size_t Park() override {
    return rest_.bytes().size() + array_.bytes().size() + result_.bytes().size() +
           template_.bytes();
  }

 private:
  void ParseOption(const bson::Element& option) {
    const auto& [name, value] = option;
    if (name == "path") {
      if (!value.is(Type::kString)) Fail(Code{28808}, "the path of $unwind must be a string");
      if (!value.AsString().starts_with('$')) Fail(Code{28818}, "the path of $unwind needs a '$'");
      path_ = expr::ParseFieldPath(value.AsString().substr(1));
    } else if (name == "preserveNullAndEmptyArrays") {
      if (!value.is(Type::kBool)) Fail(Code{28809}, "{} must be a boolean", name);
      keep_empty_ = value.AsBool();
    } else if (name == "includeArrayIndex") {
      if (!value.is(Type::kString)) Fail(Code{28810}, "{} must be a string", name);
      index_path_ = expr::ParseFieldPath(value.AsString());
    } else {
      Fail(Code{28811}, "$unwind has no option '{}'", name);
    }
  }

  // Whether the rest of the document is too large to copy for each element.
  bool UsesTemplate() const {
    constexpr size_t kLeastBytes = 2048;
    return rest_.bytes().size() >= kLeastBytes &&
           (index_path_.empty() || index_path_[0] != path_[0]);
  }

  View WithIndex(View document, Value index) {
    if (index_path_.empty()) return document;
    return Keep(expr::WithNested(document, index_path_, index));
  }

  View Keep(bson::Document result) {
    result_ = std::move(result);
    memory_.Set(Park());
    return result_;
  }

  expr::Path path_;
  expr::Path index_path_;
  bool keep_empty_ = false;
  ArrayParts parts_;
  bson::Document rest_;
  DocumentTemplate template_;
  bson::Document array_;
  View::Iterator element_;
  int64_t index_ = 0;
  bson::Document result_;
};

}  // namespace

StagePtr MakeUnwind(Value spec) { return std::make_unique<Unwind>(spec); }

}  // namespace underway::aggregate
