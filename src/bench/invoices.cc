#include "bench/invoices.h"

#include <fmt/format.h>

#include <array>
#include <charconv>

#include "bson/fields.h"

namespace underway::bench {
namespace {

// Each has its own random stream. A revision's is its number.
enum Purpose : uint64_t { kFirm = 1 << 16, kTotal, kBody, kWords, kSeal, kUuid, kServer };

constexpr int64_t kFirstIssuedMillis = 1'704'067'200'000;  // 2024-01-01.
constexpr int64_t kFirstNumber = 10'000'000'000;
constexpr InvoiceId kServers = 8;
constexpr InvoiceId kInsertsPerSecond = 30'000;
constexpr int64_t kDayMillis = 86'400'000;
constexpr size_t kVocabulary = 4096;
constexpr size_t kMaxLineBytes = 140;
constexpr size_t kEmptyNoteBytes = 12;  // With the byte that ends the document.
constexpr std::array kStatuses = {"draft", "sent", "overdue", "disputed", "paid"};
constexpr std::array kCurrencies = {"EUR", "USD", "GBP", "CHF", "SEK", "PLN"};
constexpr std::array kTags = {"retail", "export", "recurring", "priority", "credit", "paper"};

template <class List>
const auto& OneOf(Random& random, const List& list) {
  return list[random.Below(list.size())];
}

std::string Letters(Random& random, size_t length, std::string_view alphabet) {
  std::string text(length, ' ');
  for (char& letter : text) letter = OneOf(random, alphabet);
  return text;
}

std::string Reference(Random& random) {
  return Letters(random, 12, "0123456789ABCDEFGHJKMNPQRSTVWXYZ");
}

}  // namespace

Invoices::Invoices(const Dataset& dataset) : dataset_(dataset), firms_(dataset.firms) {
  CHECK(dataset.document_bytes >= Dataset::kMinDocumentBytes);
  Random random = Stream(0, kWords);
  while (words_.size() < kVocabulary) {
    words_.push_back(Letters(random, 3 + random.Below(6), "aaabcdeeeefghiiklmnnooprrssttuvw"));
  }
}

Firm Invoices::FirmOf(InvoiceId id) const {
  Random random = Stream(id, kFirm);
  return firms_.Pick(random);
}

std::string Invoices::Number(InvoiceId id) { return fmt::format_int(id + kFirstNumber).str(); }

InvoiceId Invoices::IdOf(bson::View document) {
  const bson::Value number = document["number"];
  if (number.type() != bson::Type::kString) return 0;
  int64_t value = 0;
  std::from_chars(number.AsString().begin(), number.AsString().end(), value);
  return value > kFirstNumber && value <= kFirstNumber + UINT32_MAX ? value - kFirstNumber : 0;
}

void Invoices::AddId(bson::Builder& builder, InvoiceId id) const {
  std::array<char, 16> bytes{};
  if (dataset_.ids == Ids::kInteger) {
    builder.Add("_id", int64_t{id});
  } else if (dataset_.ids == Ids::kObjectId) {
    // The second, the server, and that server's counter.
    const uint64_t server = Stream(id % kServers, kServer).Next();
    StoreAt(bytes.data(), __builtin_bswap32(kFirstIssuedMillis / 1000 + id / kInsertsPerSecond));
    StoreAt(&bytes[4],
            __builtin_bswap64(server << 24 | ((server >> 40) + id / kServers) % (1 << 24)));
    builder.Add("_id", bson::Value(bson::Type::kObjectId, {bytes.data(), 12}));
  } else {
    Random random = Stream(id, kUuid);
    for (const size_t at : {0, 8}) StoreAt(&bytes[at], random.Next());
    bytes[6] = static_cast<char>((bytes[6] & 0x0f) | 0x40);
    bytes[8] = static_cast<char>((bytes[8] & 0x3f) | 0x80);
    builder.Add("_id", bson::Binary{{bytes.data(), bytes.size()}, /*subtype=*/4});
  }
}

bson::Date Invoices::Issued(InvoiceId id) { return {kFirstIssuedMillis + int64_t{id} * 1000}; }

int64_t Invoices::Total(InvoiceId id) const { return 1000 + Stream(id, kTotal).Below(5'000'000); }

MutableFields Invoices::MutableFieldsOf(Version version) const {
  Random random = Stream(version.id, version.revision);
  return {OneOf(random, kStatuses),
          {Issued(version.id).millis + static_cast<int64_t>(random.Below(90)) * kDayMillis +
           version.revision},
          static_cast<int64_t>(random.Below(Total(version.id)))};
}

std::string Invoices::Words(Random& random, size_t length) const {
  std::string text;
  text.reserve(length + 10);
  while (text.size() < length) text.append(OneOf(random, words_)).push_back(' ');
  text.resize(length);
  return text;
}

// Ends with the checksum's field, for the caller to fill in.
void Invoices::AddHead(bson::Builder& builder, Version version) const {
  const MutableFields fields = MutableFieldsOf(version);
  AddId(builder, version.id);
  builder.Add("rev", int32_t{version.revision})
      .Add("firm", FirmOf(version.id))
      .Add("number", Number(version.id))
      .Add("issued", Issued(version.id))
      .Add("status", fields.status)
      .Add("due", fields.due)
      .Add("total", Total(version.id))
      .Add("paid", fields.paid)
      .Add("check", int64_t{0});
}

// The lines' amounts add up to the total.
void Invoices::AddDetails(bson::Builder& builder, InvoiceId id, Random& random, size_t end) const {
  const std::array digest = {random.Next(), random.Next(), random.Next(), random.Next()};
  builder.Add("pdfHash", bson::Binary{{reinterpret_cast<const char*>(&digest), sizeof digest}});
  builder.Add("currency", OneOf(random, kCurrencies)).Open("customer");
  builder.Add("id", static_cast<int32_t>(random.Below(100'000)));
  builder.Add("name", Words(random, 10 + random.Below(14)));
  builder.Add("address", Words(random, 20 + random.Below(20)));
  if (random.Below(3) > 0) builder.Add("vat", Reference(random));
  builder.Close().OpenArray("tags");
  for (uint64_t tags = random.Below(4); tags > 0; --tags) builder.Push(OneOf(random, kTags));
  builder.Close().OpenArray("lines");
  auto unbilled = static_cast<uint64_t>(Total(id));
  for (bool last = false; !last;) {
    last = builder.size() + 2 * kMaxLineBytes > end;
    const uint64_t amount = last ? unbilled : random.Below(unbilled / 2);
    unbilled -= amount;
    builder.PushOpen().Add("sku", Reference(random));
    builder.Add("text", Words(random, 20 + random.Below(40)));
    builder.Add("qty", static_cast<int32_t>(1 + random.Below(50))).Add("amount", amount).Close();
  }
  builder.Close();
}

// Fills the builder up to about `end` bytes.
void Invoices::AddBody(bson::Builder& builder, InvoiceId id, size_t end) const {
  Random random = Stream(id, kBody);
  if (dataset_.document_bytes >= Dataset::kMinDetailedBytes) AddDetails(builder, id, random, end);
  const size_t used = builder.size() + kEmptyNoteBytes;
  builder.Add("note", Words(random, end - std::min(end, used)));
}

uint64_t Invoices::Seal(InvoiceId id, std::string_view body) const {
  return Checksum(body, Stream(id, kSeal).Next());
}

void Invoices::Append(std::string& out, Version version) const {
  bson::Builder builder(std::move(out));
  AddHead(builder, version);
  const size_t body = builder.size();
  constexpr size_t kUsualHeadBytes = 150;  // The body must not depend on the revision's head.
  AddBody(builder, version.id, body + dataset_.document_bytes - kUsualHeadBytes);
  out = builder.FinishBytes();
  StoreAt(&out[body - sizeof(uint64_t)], Seal(version.id, std::string_view(out).substr(body)));
}

std::optional<Version> Invoices::Recognize(bson::View document, std::string& scratch) const {
  const InvoiceId id = IdOf(document);
  const int64_t revision = bson::ExactInteger(document["rev"]).value_or(kAbsent);
  if (id == 0 || revision <= kAbsent || revision >= kDeleted) return {};
  const Version version{id, static_cast<Revision>(revision)};

  scratch.clear();
  bson::Builder builder(std::move(scratch));
  AddHead(builder, version);
  const size_t body = builder.size();
  scratch = builder.FinishBytes();
  const std::string_view bytes = document.bytes();
  if (bytes.size() <= body) return {};
  StoreAt(scratch.data(), static_cast<uint32_t>(bytes.size()));
  StoreAt(&scratch[body - sizeof(uint64_t)], Seal(version.id, bytes.substr(body)));
  if (bytes.substr(0, body) != std::string_view(scratch).substr(0, body)) return {};
  return version;
}

}  // namespace underway::bench
