#include "command/outcomes.h"

#include <ctime>

#include "query/profile.h"
#include "runtime/account.h"
#include "runtime/machine.h"
#include "store/written_keys.h"

namespace underway::command::outcomes {
namespace {

metrics::Counter rejections("underway_rejected_requests_total",
                            "Requests that failed for what they asked, in whole or in part.");

// Requests counted by how long they took, in the buckets of metrics::Distribution.
void AddLatencies(bson::Builder& reply, std::string_view name, const metrics::Histogram& short_ones,
                  const metrics::Histogram& long_ones) {
  const metrics::Distribution first = short_ones.Read(), second = long_ones.Read();
  reply.OpenArray(name);
  for (size_t i = 0; i < first.counts.size(); ++i) reply.Push(first.counts[i] + second.counts[i]);
  reply.Close();
}

// Of the whole process, but for jobs, copies and upkeep.
double ForegroundSeconds() {
  timespec used{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
  double seconds = static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / 1e9;
  for (const runtime::Priority priority : runtime::kPriorities) {
    seconds -= runtime::AccountOf(priority).Read()[runtime::Activity::kComputing].count();
  }
  return seconds;
}

}  // namespace

metrics::Histogram long_reads("underway_long_read_seconds", "Time to answer a long read.");
metrics::Histogram long_writes("underway_long_write_seconds", "Time to acknowledge a long write.");

// The others say how the set is, and not what was asked. They come and go with any busy machine.
void NoteError(const Error& error) {
  const Code code = error.code();
  if (IsRetryable(code) || code == Code::kMaxTimeMSExpired || code == Code::kWriteConflict ||
      code == Code::kNoSuchTransaction || code == Code::kInterrupted) {
    return;
  }
  rejections.Add();
}

void AddTo(bson::Builder& reply) {
  AddLatencies(reply.Open("latencyBuckets"), "reads", metrics::read_latency, long_reads);
  AddLatencies(reply, "writes", metrics::write_latency, long_writes);
  reply.Close().Open("requests").Add("rejected", rejections.value());
  reply.Add("documentsExamined", query::DocumentsExamined());
  reply.Add("writtenKeys", store::written_keys.value());
  reply.Add("tableReads", metrics::table_reads.value());
  static const int cores = runtime::Machine::Read().threads();
  reply.Add("cores", cores).Add("processorSeconds", ForegroundSeconds()).Close();
}

}  // namespace underway::command::outcomes
