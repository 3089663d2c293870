#include "fleet/schema_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <utility>

#include "base/error.h"
#include "base/text.h"
#include "bson/json.h"
#include "fleet/fleet_file.h"

namespace underway::fleet {
namespace {

using bson::Type;

constexpr size_t kWidth = 120;
constexpr size_t kLevelsOfLines = 4;  // Down to a collection's indexes.

bool IsNested(bson::Value value) { return value.is(Type::kDocument) || value.is(Type::kArray); }

std::string Label(bson::Value parent, std::string_view name) {
  return parent.is(Type::kArray) ? "" : bson::ToJson(bson::OwnedValue::String(name)) + ": ";
}

std::string Enclosed(bson::Value value, std::string_view inside) {
  return value.is(Type::kArray) ? fmt::format("[{}]", inside) : fmt::format("{{{}}}", inside);
}

std::string Indented(bson::Value value, size_t level) {
  std::string compact = CompactJson(value);
  if (!IsNested(value) || value.AsView().empty()) return compact;
  const bool list =
      level + 1 < kLevelsOfLines || (level < kLevelsOfLines && value.is(Type::kArray));
  if (!list && 2 * level + compact.size() <= kWidth) return compact;
  std::vector<std::string> lines;
  for (const auto& [name, inner] : value.AsView()) {
    lines.push_back(std::string(2 * level + 2, ' ') + Label(value, name) +
                    Indented(inner, level + 1));
  }
  return Enclosed(value, fmt::format("\n{}\n{:{}}", fmt::join(lines, ",\n"), "", 2 * level));
}

[[noreturn]] void Refuse(size_t line, std::string_view why) {
  Fail(Code::kFailedToParse, "line {} of the schema: {}", line, why);
}

// Blanks out what JSON does not allow and people write, and notes where each value is. Whatever
// else is wrong stays in place, on its line, for the parser to find.
class Outline {
 public:
  struct Place {
    size_t line = 1;
    size_t begin = 0, end = 0;
  };

  explicit Outline(std::string_view text) {
    for (size_t i = 0; i < text.size(); ++i) {
      if (!text.substr(i).starts_with("\r\n")) json_ += text[i] == '\r' ? '\n' : text[i];
    }
    while (at_ < json_.size()) Advance();
  }

  const std::string& json() const { return json_; }
  size_t LineOf(const Path& path) const {
    const auto place = places_.find(path);
    return place == places_.end() ? 1 : place->second.line;
  }
  // Of the smallest value that does not parse by itself.
  size_t LineOfBadValue() const {
    Place smallest{.end = SIZE_MAX};
    for (const auto& [path, place] : places_) {
      if (place.end <= place.begin || place.end - place.begin > smallest.end - smallest.begin)
        continue;
      try {
        bson::FromJson("[" + json_.substr(place.begin, place.end - place.begin) + "]");
      } catch (const Error&) {
        smallest = place;
      }
    }
    return smallest.line;
  }

 private:
  struct Level {
    bool array = false;
    size_t values = 0;
    bool named = false;  // The path ends with the name of the field whose value is due.
  };

  void Advance() {
    const std::string_view rest = std::string_view(json_).substr(at_);
    const char c = rest[0];
    if (c == '\n' || c == ' ' || c == '\t' || c == ':') return Skip(1);
    if (c == '#' || rest.starts_with("//")) return Blank(std::min(rest.find('\n'), rest.size()));
    if (rest.starts_with("/*")) {
      const size_t end = rest.find("*/", 2);
      if (end == std::string_view::npos) Refuse(line_, "this comment never ends");
      return Blank(end + 2);
    }
    if (rest.starts_with("\xc2\xa0")) return Blank(2);  // A no-break space, as from a web page.
    if (WithoutByteOrderMark(rest) != rest) return Blank(3);
    if (c == '\'' || rest.starts_with("“") || rest.starts_with("”") || rest.starts_with("„")) {
      Refuse(line_, R"(only the plain " can quote a name or a text)");
    }
    const std::optional<size_t> comma = std::exchange(comma_, std::nullopt);
    const bool after_value = std::exchange(after_value_, false);
    if (c == ',') {
      if (after_value) comma_ = at_;
      Skip(1);
    } else if (c == '}' || c == ']') {
      if (comma) json_[*comma] = ' ';
      Skip(1);
      if (levels_.empty()) return;
      if (levels_.back().named) path_.pop_back();
      levels_.pop_back();
      End();
    } else if (c == '{' || c == '[') {
      if (levels_.size() == bson::kMaxDocumentDepth) Refuse(line_, "it is nested too deeply");
      Begin();
      levels_.push_back({.array = c == '['});
      Skip(1);
    } else {
      Word(rest.substr(0, c == '"' ? QuotedSize(rest) : rest.find_first_of(" \t\n,:]}/#", 1)));
    }
  }

  static size_t QuotedSize(std::string_view rest) {
    size_t size = 1;
    while (size < rest.size() && rest[size] != '"' && rest[size] != '\n') {
      size += rest[size] == '\\' ? 2 : 1;
    }
    return size + 1;
  }

  void Word(std::string_view word) {
    if (levels_.empty() || levels_.back().array || levels_.back().named) {
      Begin();
      Skip(word.size());
      return End();
    }
    levels_.back().named = true;
    path_.push_back(Unquoted(word));
    // JSON does not say which of two fields with one name counts.
    const auto [place, added] = places_.emplace(path_, Place{line_});
    if (!added && word.starts_with('"')) {
      Refuse(line_, fmt::format("{} is on line {} too", word, place->second.line));
    }
    Skip(word.size());
  }

  static std::string Unquoted(std::string_view word) try {
    const bson::Document list = bson::FromJson(fmt::format("[{}]", word));
    return std::string(list["0"].is(Type::kString) ? list["0"].AsString() : word);
  } catch (const Error&) {
    return std::string(word);
  }

  void Begin() {
    if (!levels_.empty() && !levels_.back().named) {
      path_.push_back(std::to_string(levels_.back().values++));
      levels_.back().named = true;
    }
    places_.emplace(path_, Place{line_}).first->second.begin = at_;
  }
  void End() {
    after_value_ = true;
    places_[path_].end = at_;
    if (!levels_.empty() && std::exchange(levels_.back().named, false)) path_.pop_back();
  }
  void Skip(size_t bytes) {
    for (; bytes > 0; --bytes) line_ += json_[at_++] == '\n' ? 1 : 0;
  }
  void Blank(size_t bytes) {
    for (char& c : std::span(json_).subspan(at_, bytes)) c = c == '\n' ? c : ' ';
    Skip(bytes);
  }

  std::string json_;
  size_t at_ = 0;
  size_t line_ = 1;
  std::vector<Level> levels_;
  Path path_;
  std::map<Path, Place> places_;
  bool after_value_ = false;
  std::optional<size_t> comma_;  // The last token, if it was a comma after a value.
};

bson::Document Parse(const Outline& outline) try {
  return bson::FromJson(outline.json());
} catch (const Error& error) {
  // The parser's own words: "parse error at line 3, column 5: syntax error while ...".
  constexpr std::string_view kBeforeLine = "parse error at line ";
  const std::string_view why = error.what();
  const size_t at = why.find(kBeforeLine);
  if (at == std::string_view::npos) Refuse(outline.LineOfBadValue(), why);
  Refuse(std::stoul(std::string(why.substr(at + kBeforeLine.size()))),
         why.substr(why.find(": ", at) + 2));
}

}  // namespace

std::string CompactJson(bson::Value value) {
  if (value.is(Type::kInt64) && std::in_range<int32_t>(value.AsInt64())) {
    return fmt::format(R"({{"$numberLong": "{}"}})", value.AsInt64());
  }
  if (!IsNested(value)) return bson::ToJson(value);
  std::vector<std::string> fields;
  for (const auto& [name, inner] : value.AsView()) {
    fields.push_back(Label(value, name) + CompactJson(inner));
  }
  return Enclosed(value, fmt::to_string(fmt::join(fields, ", ")));
}

std::string PrintSchema(const Schema& schema) {
  return Indented(ToDocument(schema).view().AsDocument(), 0) + "\n";
}

Schema ParseSchema(std::string_view text) {
  if (const size_t zero = text.find('\0'); IsUtf16(text) || zero != std::string_view::npos) {
    Refuse(IsUtf16(text) ? 1 : 1 + std::ranges::count(text.substr(0, zero), '\n'),
           "it looks like UTF-16: save the file as UTF-8");
  }
  const Outline outline(text);
  const bson::Document document = Parse(outline);
  Path path;
  try {
    return FromDocument(document, [&](const Path& now) { path = now; });
  } catch (const Error& error) {
    Refuse(outline.LineOf(path), error.what());
  }
}

Schema ReadSchema(const std::string& path) { return ParseSchema(ReadText(path, 64)); }

}  // namespace underway::fleet
