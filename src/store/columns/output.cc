#include "store/columns/output.h"

#include <atomic>

#include "base/logging.h"
#include "store/rocks.h"
#include "store/target.h"

namespace underway::store {
namespace {

constexpr size_t kWriteBytes = 256 << 10;

}  // namespace

std::string ColumnOutput::NewName() {
  static std::atomic<uint64_t> next_number = 0;
  return fmt::format("new-{}", next_number++);
}

ColumnOutput::ColumnOutput(ColumnFiles& files, std::string name)
    : files_(files), name_(std::move(name)) {
  if (files.options_.least_table_bytes == ColumnOptions::kNoTable || !files.HasRoom()) return;
  writer_.emplace([this](std::string_view bytes) { unwritten_.append(bytes); },
                  files.options_.limits);
}

ColumnOutput::~ColumnOutput() {
  if (file_) files_.RemoveFile(name_);
}

bool ColumnOutput::IsNewRow(std::string_view key) {
  ++records_;
  const bool is_document =
      key.size() > kPrefixBytes && key[kPrefixBytes] == static_cast<char>(Section::kData);
  if (!writer_ || !is_document) return false;
  // Only the newest version of a key is kept. A scan that must not see it reads the table.
  const size_t shared = SharedPrefix(key, last_key_.view());
  if (shared == key.size()) {
    writer_->AddOlderVersion();
    return false;
  }
  if (shared < kPrefixBytes) writer_->StartCollection();
  last_key_.assign(key);
  return true;
}

void ColumnOutput::Add(std::string_view key, std::optional<std::string_view> value,
                       uint64_t table_bytes) {
  if (!IsNewRow(key)) return;
  writer_->Add(key, value ? std::optional(bson::View(*value)) : std::nullopt, table_bytes);
  FlushIfFull();
}

void ColumnOutput::AddOverlay(std::string_view key, std::string_view overlay,
                              uint64_t table_bytes) {
  if (!IsNewRow(key)) return;
  writer_->AddOverlay(key, overlay, table_bytes);
  FlushIfFull();
}

void ColumnOutput::FlushIfFull() {
  if (unwritten_.size() < kWriteBytes) return;
  try {
    Flush();
  } catch (const Error& error) {
    Abandon(error);
  }
}

void ColumnOutput::Flush() {
  if (!file_) {
    engine::MakeDirectory(files_.env_, files_.files_.Path(name_).parent_path());
    file_.emplace(files_.files_, name_);
  }
  file_->Append(unwritten_);
  unwritten_.clear();
}

void ColumnOutput::Finish(const std::filesystem::path& table, uint64_t table_bytes) {
  if (!writer_ || !files_.IsWorthwhile({.bytes = table_bytes})) return;
  try {
    writer_->Finish(files_.Identity(table), table_bytes);
    writer_.reset();
    Flush();
    file_->Finish();
    written_ = name_;
  } catch (const Error& error) {
    Abandon(error);
  }
}

void ColumnOutput::Abandon(const Error& cause) {
  LogWarning("a table gets its columns later: {}", cause.what());
  writer_.reset();
  unwritten_.clear();
}

}  // namespace underway::store
