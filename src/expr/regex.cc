#include "expr/regex.h"

#include <pcre2.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstdint>
#include <cstdlib>
#include <functional>
#include <mutex>
#include <numeric>
#include <utility>

#include "base/error.h"
#include "base/operation.h"
#include "expr/caseless_ranges.h"
#include "expr/utf8.h"

namespace underway::expr {
namespace {

// What one search may use. PCRE2's own limit starts afresh at each position of the subject and
// leaves out the bytes that a repeat runs over, so work is counted here instead: kStepWork for each
// item of the pattern tried, and 1 for each byte moved. The base takes a fraction of a second.
constexpr int64_t kStepWork = 16;
constexpr int64_t kBaseWork = 200'000'000;
constexpr int64_t kWorkPerSubjectByte = 128;
constexpr int64_t kWorkPerTick = 2048;  // As long as examining one document takes.
constexpr int64_t kSearchWork = 128;    // Of beginning a search.
constexpr uint32_t kMaxHeapKiB = 64 << 10;
constexpr size_t kMaxWideBytes = 8 << 20;  // Only repeats of groups make a pattern so large.
constexpr int kSearchesBeforeCompiling = 1000;

// Of all compiled patterns. Twenty bytes can compile to twenty thousand, and a query can hold many.
constexpr int64_t kMaxCompiledBytes = 256 << 20;
std::atomic<int64_t> compiled_bytes = 0;
thread_local Regex::Group* current_group = nullptr;

template <class T>
using Owned = std::unique_ptr<T, void (*)(T*)>;

PCRE2_SPTR Units(std::string_view text) {
  return reinterpret_cast<PCRE2_SPTR>(text.empty() ? "" : text.data());
}

std::string Message(int code) {
  PCRE2_UCHAR text[256] = {};
  pcre2_get_error_message(code, text, sizeof text);
  return reinterpret_cast<const char*>(text);
}

uint32_t ParseOptions(std::string_view options) {
  // Stored strings need not be valid UTF-8: a bad sequence matches nothing.
  uint32_t flags =
      PCRE2_UTF | PCRE2_MATCH_INVALID_UTF | PCRE2_NEVER_BACKSLASH_C | PCRE2_AUTO_CALLOUT;
  for (const char option : options) {
    switch (option) {
      case 'i':
        flags |= PCRE2_CASELESS;
        break;
      case 'm':
        flags |= PCRE2_MULTILINE;
        break;
      case 's':
        flags |= PCRE2_DOTALL;
        break;
      case 'x':
        flags |= PCRE2_EXTENDED;
        break;
      case 'u':
        break;
      default:
        Fail(Code{51108}, "invalid flag in regex options: {}", option);
    }
  }
  return flags;
}

bool IsAscii(std::string_view text) {
  return (std::reduce(text.begin(), text.end(), char{0}, std::bit_or<char>()) & 0x80) == 0;
}

// UTF-8 text as UTF-32. A byte that is not valid becomes a code point that is not.
class CodePoints {
 public:
  explicit CodePoints(std::string_view text) {
    for (size_t at = 0; at < text.size();) {
      constexpr uint32_t kLeast[] = {0, 0, 0x80, 0x800, 0x10000};
      const auto lead = static_cast<uint8_t>(text[at]);
      const size_t size = std::max(std::countl_one(lead), 1);
      uint32_t point = lead & (lead < 0x80 ? 0x7f : 0x7f >> size);
      size_t read = 1;
      for (; read < size && at + read < text.size() && IsContinuationByte(text[at + read]);
           ++read) {
        point = point << 6 | (text[at + read] & 0x3f);
      }
      const bool valid =
          !IsContinuationByte(text[at]) && size <= 4 && read == size && point >= kLeast[size];
      points_.push_back(valid ? point : UINT32_MAX);
      offsets_.push_back(std::exchange(at, at + read));
    }
    points_.push_back(0);
    offsets_.push_back(text.size());
  }

  const uint32_t* data() const { return points_.data(); }
  size_t size() const { return points_.size() - 1; }
  size_t ByteOffset(size_t index) const { return offsets_[index]; }
  size_t IndexAt(size_t byte) const {
    return std::ranges::lower_bound(offsets_, byte) - offsets_.begin();
  }

 private:
  std::vector<uint32_t> points_;  // Both have one more, for the end.
  std::vector<uint32_t> offsets_;
};

struct Budget {
  int64_t work_left;
  int64_t position;
};

template <class Step>
int Charge(Step* step, void* argument) {
  Budget& budget = *static_cast<Budget*>(argument);
  const auto position = static_cast<int64_t>(step->current_position);
  budget.work_left -= kStepWork + std::abs(position - std::exchange(budget.position, position));
  return budget.work_left < 0 ? PCRE2_ERROR_MATCHLIMIT : 0;
}

// Work too small for a tick adds up.
void ChargeOperation(int64_t work) {
  thread_local int64_t uncharged = 0;
  const int64_t ticks = (uncharged += work) / kWorkPerTick;
  uncharged %= kWorkPerTick;
  if (Operation* const op = Operation::Current()) op->Tick(ticks);
}

// PCRE2 looks up the other case of every character of a caseless range, which takes milliseconds
// for a wide one. This errs high.
int64_t WorkOfRanges(std::string_view pattern, uint32_t flags) {
  constexpr int64_t kWideRangeWork = 2500 * kWorkPerTick;
  if ((flags & PCRE2_CASELESS) == 0 && pattern.find("(?") == std::string_view::npos) return 0;
  int64_t work = 0;
  for (size_t at = pattern.find('-', pattern.find('['));
       at != std::string_view::npos && at + 1 < pattern.size(); at = pattern.find('-', at + 1)) {
    const std::string_view end = pattern.substr(at + 1);
    const auto lead = static_cast<uint8_t>(end[0]);
    const bool numbered = lead == '\\' && end.size() > 2 && end[2] == '{';
    const bool wide =
        numbered ? end.substr(0, 8).find('}') == std::string_view::npos : lead >= 0xf0;
    work += wide ? kWideRangeWork : numbered || lead >= 0xe0 ? kWideRangeWork / 32 : 0;
  }
  return work;
}

// The interpreter's two widths, behind the same names.
int Match(const pcre2_code* code, std::string_view subject, size_t offset, uint32_t flags,
          Budget& budget, pcre2_match_data* data) {
  thread_local const Owned<pcre2_match_context> context(pcre2_match_context_create(nullptr),
                                                        pcre2_match_context_free);
  pcre2_set_callout(context.get(), Charge, &budget);
  pcre2_set_heap_limit(context.get(), kMaxHeapKiB);
  return pcre2_match(code, Units(subject), subject.size(), offset, flags, data, context.get());
}

int Match(const pcre2_code_32* code, const CodePoints& subject, size_t offset, uint32_t flags,
          Budget& budget, pcre2_match_data_32* data) {
  const Owned<pcre2_match_context_32> context(pcre2_match_context_create_32(nullptr),
                                              pcre2_match_context_free_32);
  pcre2_set_callout_32(context.get(), Charge, &budget);
  pcre2_set_heap_limit_32(context.get(), kMaxHeapKiB);
  return pcre2_match_32(code, subject.data(), subject.size(), offset, flags, data, context.get());
}

template <class Pattern, class Subject, class Data>
bool Search(const Pattern* code, const Subject& subject, size_t offset, Data* data) {
  Operation* const op = Operation::Current();
  const int64_t allowed = op != nullptr && op->is_inline()
                              ? kWorkPerTick * (Operation::kInlineTicks + 1)
                              : kBaseWork + kWorkPerSubjectByte * std::ssize(subject);
  Budget budget{allowed, 0};
  int result = Match(code, subject, offset, 0, budget, data);
  if (result == PCRE2_ERROR_JIT_STACKLIMIT) {
    budget = {allowed, 0};
    result = Match(code, subject, offset, PCRE2_NO_JIT, budget, data);
  }
  // On a network thread, a search that used all that it was allowed throws here, and runs again.
  ChargeOperation(kSearchWork + allowed - budget.work_left);
  if (result < 0 && result != PCRE2_ERROR_NOMATCH) {
    Fail(Code{51156}, "the regular expression needs too much work on a string of {} bytes: {}",
         subject.size(), Message(result));
  }
  return result >= 0;
}

// With the steps that count its work, a long pattern can outgrow the 64 KiB that PCRE2's 8-bit
// library addresses. The 32-bit library has no such limit. Null if the pattern is still too large.
Owned<pcre2_code_32> CompileWide(std::string_view pattern, uint32_t flags, int& error) {
  const Owned<pcre2_general_context_32> memory(
      pcre2_general_context_create_32(
          [](size_t bytes, void*) { return bytes > kMaxWideBytes ? nullptr : std::malloc(bytes); },
          [](void* block, void*) { std::free(block); }, nullptr),
      pcre2_general_context_free_32);
  const Owned<pcre2_compile_context_32> context(pcre2_compile_context_create_32(memory.get()),
                                                pcre2_compile_context_free_32);
  const CodePoints points(pattern);
  PCRE2_SIZE offset = 0;
  Owned<pcre2_code_32> code(
      pcre2_compile_32(points.data(), points.size(), flags, &error, &offset, context.get()),
      pcre2_code_free_32);
  if (error == PCRE2_ERROR_HEAP_FAILED) error = PCRE2_ERROR_PATTERN_TOO_LARGE;
  return code;
}

// `bounds` has a pair of positions for each capture.
template <class ToBytes>
Regex::Captures ToCaptures(std::string_view subject, const PCRE2_SIZE* bounds, size_t count,
                           ToBytes to_bytes) {
  Regex::Captures captures(count);
  for (auto& capture : captures) {
    if (bounds[0] != PCRE2_UNSET) {
      capture = subject.substr(to_bytes(bounds[0]), to_bytes(bounds[1]) - to_bytes(bounds[0]));
    }
    bounds += 2;
  }
  return captures;
}

std::optional<Regex::Captures> FindWide(const pcre2_code_32* code, std::string_view subject,
                                        size_t offset) {
  ChargeOperation(std::ssize(subject));
  const CodePoints points(subject);
  uint32_t groups = 0;
  pcre2_pattern_info_32(code, PCRE2_INFO_CAPTURECOUNT, &groups);
  const Owned<pcre2_match_data_32> data(pcre2_match_data_create_32(groups + 1, nullptr),
                                        pcre2_match_data_free_32);
  if (!Search(code, points, points.IndexAt(offset), data.get())) return std::nullopt;
  return ToCaptures(subject, pcre2_get_ovector_pointer_32(data.get()), groups + 1,
                    [&](size_t index) { return points.ByteOffset(index); });
}

}  // namespace

class Regex::Program {
 public:
  explicit Program(Owned<pcre2_code> code) : code_(std::move(code)) {
    Account(code_.get(), PCRE2_INFO_SIZE);
  }
  explicit Program(Owned<pcre2_code_32> wide) : wide_(std::move(wide)) {
    size_t bytes = 0;
    pcre2_pattern_info_32(wide_.get(), PCRE2_INFO_SIZE, &bytes);
    compiled_bytes += bytes_ = static_cast<int64_t>(bytes);
  }
  ~Program() { compiled_bytes -= bytes_; }

  // One of the two is null.
  const pcre2_code* code() const { return code_.get(); }
  const pcre2_code_32* wide() const { return wide_.get(); }
  int64_t bytes() const { return bytes_; }

  // Machine code, once the pattern has been used enough to repay making it. It is kept to ASCII,
  // so that the interpreter alone decides what invalid UTF-8 means.
  const pcre2_code* CodeFor(std::string_view subject) const {
    if (searches_.load(std::memory_order_relaxed) < kSearchesBeforeCompiling) {
      searches_.fetch_add(1, std::memory_order_relaxed);
      return code();
    }
    std::call_once(once_, [this] {
      if (compiled_bytes > kMaxCompiledBytes / 4) return;
      compiled_.reset(pcre2_code_copy(code()));
      if (!compiled_) return;
      pcre2_jit_compile(compiled_.get(), PCRE2_JIT_COMPLETE);
      Account(compiled_.get(), PCRE2_INFO_SIZE);
      Account(compiled_.get(), PCRE2_INFO_JITSIZE);
    });
    return compiled_ && IsAscii(subject) ? compiled_.get() : code();
  }

 private:
  void Account(const pcre2_code* code, uint32_t which_size) const {
    size_t bytes = 0;
    pcre2_pattern_info(code, which_size, &bytes);
    bytes_ += static_cast<int64_t>(bytes);
    compiled_bytes += static_cast<int64_t>(bytes);
  }

  const Owned<pcre2_code> code_{nullptr, pcre2_code_free};
  const Owned<pcre2_code_32> wide_{nullptr, pcre2_code_free_32};
  mutable int64_t bytes_ = 0;
  mutable std::atomic<int> searches_ = 0;
  mutable std::once_flag once_;
  mutable Owned<pcre2_code> compiled_{nullptr, pcre2_code_free};
};

Regex::Group::Group(Origin origin) : outer_(std::exchange(current_group, this)), origin_(origin) {}

Regex::Group::~Group() { current_group = outer_; }

size_t Regex::Group::bytes() const {
  size_t bytes = 0;
  for (const auto& [source, program] : programs_) bytes += program ? program->bytes() : 0;
  return bytes;
}

Regex::Regex(std::string_view pattern, std::string_view options, Code invalid) {
  auto* const shared = current_group != nullptr
                           ? &current_group->programs_[{std::string(pattern), std::string(options)}]
                           : &program_;
  if (*shared == nullptr) {
    Compile(pattern, options, invalid);
    *shared = program_;
  }
  program_ = *shared;
}

void Regex::Compile(std::string_view pattern, std::string_view options, Code invalid) {
  if (pattern.size() > kMaxPatternBytes) {
    Fail(invalid, "Regular expression is invalid: it is longer than {} bytes", kMaxPatternBytes);
  }
  const int64_t range_work = WorkOfRanges(pattern, ParseOptions(options));
  const bool stored = current_group != nullptr && current_group->origin_ == Group::Origin::kStored;
  if (range_work != 0 && !stored && Operation::Current() != nullptr) {
    CheckCaselessRanges(pattern, options, invalid);
  }
  ChargeOperation(range_work);
  int error = 0;
  PCRE2_SIZE offset = 0;
  Owned<pcre2_code> code(pcre2_compile(Units(pattern), pattern.size(), ParseOptions(options),
                                       &error, &offset, nullptr),
                         pcre2_code_free);
  if (code != nullptr) {
    program_ = std::make_shared<const Program>(std::move(code));
  } else if (error == PCRE2_ERROR_PATTERN_TOO_LARGE ||
             error == PCRE2_ERROR_PATTERN_TOO_COMPLICATED) {
    if (Operation* const op = Operation::Current()) op->RequirePool();
    if (auto wide = CompileWide(pattern, ParseOptions(options), error)) {
      program_ = std::make_shared<const Program>(std::move(wide));
    }
  }
  if (program_ == nullptr) Fail(invalid, "Regular expression is invalid: {}", Message(error));
  // Only a request may be refused.
  if (Operation::Current() != nullptr && compiled_bytes > kMaxCompiledBytes) {
    Fail(Code::kExceededMemoryLimit, "the regular expressions in use take more than {} MiB",
         kMaxCompiledBytes >> 20);
  }
  ChargeOperation(kWorkPerTick + program_->bytes());
}

bool Regex::Matches(std::string_view subject) const {
  if (program_->wide() != nullptr) return Find(subject).has_value();
  thread_local const Owned<pcre2_match_data> data(pcre2_match_data_create(1, nullptr),
                                                  pcre2_match_data_free);
  return Search(program_->CodeFor(subject), subject, 0, data.get());
}

std::optional<Regex::Captures> Regex::Find(std::string_view subject, size_t offset) const {
  if (program_->wide() != nullptr) return FindWide(program_->wide(), subject, offset);
  const Owned<pcre2_match_data> data(
      pcre2_match_data_create_from_pattern(program_->code(), nullptr), pcre2_match_data_free);
  if (!Search(program_->CodeFor(subject), subject, offset, data.get())) return std::nullopt;
  return ToCaptures(subject, pcre2_get_ovector_pointer(data.get()),
                    pcre2_get_ovector_count(data.get()), std::identity());
}

}  // namespace underway::expr
