// The benchmark's data. An invoice is a pure function of the dataset, its id and its revision.
//
// Its head holds the fields that queries and updates use. Its body never changes, and the head
// holds a keyed checksum of it, so checking an answer costs far less than making one.
#pragma once

#include <optional>
#include <string>

#include "bench/firms.h"
#include "bench/ledger.h"
#include "bson/builder.h"

namespace underway::bench {

enum class Ids : uint8_t {
  kInteger,
  kObjectId,  // As eight application servers would make them.
  kRandom,    // UUIDs of version 4.
};

struct Dataset {
  static constexpr int kMinDocumentBytes = 170;
  static constexpr int kMinDetailedBytes = 550;  // Below this, the body is only a note.
  static constexpr int kMaxIndexes = 10;

  uint64_t seed = 1;
  InvoiceId documents = 1'000'000;  // Loaded with ids from 1, before any traffic.
  int document_bytes = 1000;
  int firms = 9000;
  Ids ids = Ids::kInteger;
  int indexes = 1;  // Besides _id's and a job's.
};

// The fields that an update changes.
struct MutableFields {
  std::string_view status;
  bson::Date due;
  int64_t paid;
};

// Immutable.
class Invoices {
 public:
  explicit Invoices(const Dataset& dataset);

  void AddId(bson::Builder& builder, InvoiceId id) const;  // As `_id`.
  // From the field `number`. 0 if it is not one of ours.
  static InvoiceId IdOf(bson::View document);
  Firm FirmOf(InvoiceId id) const;
  static std::string Number(InvoiceId id);
  static bson::Date Issued(InvoiceId id);
  int64_t Total(InvoiceId id) const;
  MutableFields MutableFieldsOf(Version version) const;

  // Appends the whole document.
  void Append(std::string& out, Version version) const;
  // Which invoice this is, if every byte of it is right. `scratch` saves an allocation.
  std::optional<Version> Recognize(bson::View document, std::string& scratch) const;

  const Dataset& dataset() const { return dataset_; }

 private:
  Random Stream(InvoiceId id, uint64_t purpose) const {
    return {dataset_.seed, (purpose << 32) | id};
  }
  void AddHead(bson::Builder& builder, Version version) const;
  void AddDetails(bson::Builder& builder, InvoiceId id, Random& random, size_t end) const;
  void AddBody(bson::Builder& builder, InvoiceId id, size_t end) const;
  std::string Words(Random& random, size_t length) const;
  uint64_t Seal(InvoiceId id, std::string_view body) const;

  Dataset dataset_;
  Firms firms_;
  std::vector<std::string> words_;
};

}  // namespace underway::bench
