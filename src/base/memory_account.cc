#include "base/memory_account.h"

#include "base/error.h"
#include "base/memory_hold.h"
#include "base/operation.h"

namespace underway {
namespace {

// Accounts draw whole blocks, rounded down, so a small request is never refused.
constexpr size_t kBlockBytes = 1 << 20;

std::atomic<size_t> budget_blocks = MemoryAccount::kDefaultBudgetBytes / kBlockBytes;
std::atomic<size_t> drawn_blocks = 0;
std::atomic<size_t> held_bytes = 0;

size_t SpentBlocks() { return drawn_blocks + held_bytes / kBlockBytes; }

size_t BlocksBetween(size_t less, size_t more) { return more / kBlockBytes - less / kBlockBytes; }

}  // namespace

bool MemoryHold::Overdrawn() { return SpentBlocks() > budget_blocks; }

size_t MemoryHold::DrawnFor(size_t account_bytes) {
  return account_bytes / kBlockBytes * kBlockBytes;
}

void MemoryHold::Change(size_t bytes) { held_bytes += bytes - std::exchange(bytes_, bytes); }

void MemoryAccount::SetBudget(size_t bytes) { budget_blocks = bytes / kBlockBytes; }

void MemoryAccount::Take(size_t bytes) {
  const size_t before = bytes_.fetch_add(bytes);
  const size_t blocks = BlocksBetween(before, before + bytes);
  if (blocks == 0) return;
  drawn_blocks += blocks;
  const bool overdrawn = refusable_ && MemoryHold::Overdrawn();
  const bool too_much = before + bytes > kMaxBytes;
  if (!overdrawn && !too_much) return;
  Return(bytes);
  if (too_much) {
    Fail(Code::kExceededMemoryLimit, "one request may use {} MiB of memory", kMaxBytes >> 20);
  }
  throw OverloadError("requests and cursors hold too much memory");
}

void MemoryAccount::Return(size_t bytes) {
  const size_t before = bytes_.fetch_sub(bytes);
  if (const size_t blocks = BlocksBetween(before - bytes, before)) drawn_blocks -= blocks;
}

bool MemoryAccount::IsTight() const {
  return bytes_ > kMaxBytes / 2 || SpentBlocks() > budget_blocks / 2;
}

void MemoryCharge::Settle(size_t bytes) {
  const size_t now = Rounded(bytes);
  const size_t before = Rounded(bytes_);
  const auto take = [](MemoryAccount& account, size_t more) {
    if (auto* const gate = Operation::Gate::Current()) gate->BeforeHolding(account.bytes() + more);
    account.Take(more);
  };
  if (account_)
    return now > before ? take(*account_, now - before) : account_->Return(before - now);
  Operation* const op = Operation::Current();
  if (op == nullptr || now < before) return;
  take(*op->memory(), now);
  account_ = op->memory();
}

}  // namespace underway
