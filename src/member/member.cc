#include "member/member.h"

#include <algorithm>
#include <future>
#include <mutex>

#include "base/logging.h"
#include "base/pool.h"
#include "job/engine.h"
#include "member/directory_lock.h"
#include "member/faults.h"
#include "member/key.h"
#include "member/repair.h"
#include "member/store_machine.h"
#include "query/temporary_file.h"
#include "raft/config.h"
#include "replica/directory.h"
#include "replica/recovery.h"
#include "runtime/scheduler.h"
#include "tls/address.h"
#include "tls/config.h"
#include "write/writer.h"

namespace underway::member {
namespace {

namespace fs = std::filesystem;

constexpr size_t kNameLimitBytes = 255;
constexpr int kHistoryHours = 24;

void CheckName(std::string_view what, std::string_view name) {
  if (name.empty() || name.size() > kNameLimitBytes ||
      std::ranges::any_of(name, [](unsigned char c) { return c < ' '; })) {
    Fail(Code::kInvalidOptions, "{} takes 1 to {} bytes and no control characters", what,
         kNameLimitBytes);
  }
}

void CheckOptions(const Options& options) {
  CheckName("a set's name", options.set_name);
  for (const MemberId& member : options.members) {
    CheckName("a member's address", member);
    tls::SplitAddress(member);
    if (std::ranges::count(options.members, member) > 1) {
      Fail(Code::kInvalidOptions, "{} is listed twice among the members", member);
    }
  }
  if (std::ranges::count(options.members, options.self) == 0) {
    Fail(Code::kInvalidOptions, "the members do not include this one, {}", options.self);
  }
  if (options.members.size() > raft::kMaxVoters) {
    Fail(Code::kInvalidOptions, "a set has at most {} members, not {}", raft::kMaxVoters,
         options.members.size());
  }
  if (options.tls.enabled()) {
    tls::Config::ForServer(options.tls);
    tls::Config::ForClient(options.tls);
  }
}

replica::Options ReplicaOptions(const Options& options) {
  CheckOptions(options);
  return {.directory = options.directory,
          .self = options.self,
          .set_name = options.set_name,
          .members = options.members,
          .log_retention_bytes = options.log_retention_bytes,
          .log_stretches = options.log_stretches,
          .history_time = std::chrono::hours(
              options.history_hours.value_or(options.log_stretches ? kHistoryHours : 0)),
          .copy_bytes_per_second = options.copy_bytes_per_second,
          .shared_key = ReadKey(options.key_file),
          .second_key = ReadKey(options.second_key_file),
          .tls = options.tls,
          .newest_format = catalog::kNewestFormat,
          .set_version = options.set_version,
          .make_room = query::TemporaryFile::RevokeAll};
}

replica::Options WithScheduler(replica::Options options, runtime::Scheduler& scheduler) {
  options.scheduler = &scheduler;
  return options;
}

// A store cannot open on a full disk, and a partial copy can be fetched again.
void MakeRoomToOpen(const replica::Directory& directory) {
  if (!fs::exists(directory.incoming)) return;
  const uint64_t available = runtime::AvailableBytes(directory.shelf);
  if (runtime::DiskLedger::RoomIn(available, runtime::Claim::kLog) > 0) return;
  LogWarning("the partial copy in {} is dropped, since the disk is full",
             directory.incoming.string());
  fs::remove_all(directory.incoming);
}

std::unique_ptr<store::Store> TakeOver(const DirectoryLock& directory_lock, const Options& options,
                                       Repair& repair) {
  directory_lock.Check(options.set_name, options.self);
  try {
    store::Store::CheckVersion(StorePath(options.directory));
  } catch (const Error& error) {
    if (error.code() != Code::kDataCorruptionDetected) throw;  // OpenStore deals with damage.
  }
  MakeRoomToOpen(replica::Directory(options.directory));
  directory_lock.Stamp(options.set_name, options.self);
  return OpenStore(options, repair);
}

}  // namespace

struct Member::Impl {
  Impl(Options given, replica::Options replica_options, Repair& repair)
      : options(std::move(given)),
        directory_lock(options.directory),
        store(TakeOver(directory_lock, options, repair)),
        applier(*store, options.threads),
        machine(*store, applier,
                [this, &repair](const auto& install) {
                  WithoutJobs(install);
                  repair.OnStoreReplaced();
                }),
        replica(WithScheduler(std::move(replica_options), store->scheduler()), machine),
        pool("write",
             options.threads > 0 ? options.threads : store->scheduler().machine().threads()),
        writer(*store, replica, pool,
               {.atomic_bytes = options.atomic_write_bytes,
                .spill_directory = options.directory,
                .ticks = options.ticks}),
        jobs(*store, applier, replica, writer,
             {.memory_bytes = options.job_memory_bytes,
              .threads = options.threads,
              .progress_file = options.directory / kJobProgressName,
              .make_room = query::TemporaryFile::RevokeAll}) {
    applier.OnEntries([this](const auto& /*entries*/) { writer.OnApplied(); });
    query::TemporaryFile::ChargeTo(store->ledger());
    machine.FollowSetVersion([this] { return replica.set_version(); });
  }

  void WithoutJobs(const std::function<void()>& action) {
    const std::lock_guard lock(jobs_mutex);
    if (jobs_running) jobs.Stop();
    action();
    if (jobs_running) jobs.Start();
  }

  void RunJobs(bool run) {
    const std::lock_guard lock(jobs_mutex);
    jobs_running = run;
    run ? jobs.Start() : jobs.Stop();
  }

  const Options options;
  std::mutex jobs_mutex;
  bool jobs_running = false;
  std::once_flag stopped;

  DirectoryLock directory_lock;
  const std::unique_ptr<store::Store> store;
  apply::Applier applier;
  StoreMachine machine;
  replica::Replica replica;
  Pool pool;
  write::Writer writer;
  job::Engine jobs;
};

Member::Member(Options options) {
  replica::Options replica_options = ReplicaOptions(options);
  KeepFilesPrivate();
  options.directory = fs::absolute(options.directory);
  repair_ = std::make_unique<Repair>(options);
  replica_options.halt = [this](const std::exception& fault) { repair_->Halt(fault); };
  try {
    impl_ = std::make_unique<Impl>(std::move(options), std::move(replica_options), *repair_);
  } catch (const Error&) {
    repair_->OnFailedStart();
    throw;
  }
  store().ledger()->SetFlushesWait(true);
  impl_->RunJobs(true);
  impl_->replica.Start();
  repair_->Start(impl_->replica);
}

Member::~Member() { Stop(); }

void Member::Stop() {
  std::call_once(impl_->stopped, [this] {
    repair_->Stop();
    const replica::Status status = replica().status();
    if (status.leader == status.self && status.members.size() > 1) {
      const auto ended = std::make_shared<std::promise<void>>();
      replica().StepDown(
          std::nullopt,
          [ended](const std::optional<Error>& error) {
            if (error) LogWarning("stopping without a successor: {}", error->what());
            ended->set_value();
          },
          replica::StepDownMode::kBeforeStop);
      ended->get_future().wait();
    }
    store().ledger()->SetFlushesWait(false);  // What stops below may wait for a flush.
    replica().Stop();
    writer().statement_jobs().OnTermChange();
    impl_->RunJobs(false);
    impl_->pool.Stop();
    writer().Stop();
  });
}

const Options& Member::options() const { return impl_->options; }
store::Store& Member::store() { return *impl_->store; }
apply::Applier& Member::applier() { return impl_->applier; }
const apply::UnappliedWrites& Member::unapplied() { return impl_->machine.unapplied(); }
replica::StateMachine& Member::machine() { return impl_->machine; }
replica::Replica& Member::replica() { return impl_->replica; }
write::Writer& Member::writer() { return impl_->writer; }
job::Engine& Member::jobs() { return impl_->jobs; }

std::vector<bson::Document> Member::ListJobs(bool all) {
  std::vector<bson::Document> listed = jobs().List(all);
  // A store that replays its log after a restart passes through a statement's earlier records.
  if (!replica().CanRead()) return listed;
  std::ranges::move(writer().statement_jobs().List(all), std::back_inserter(listed));
  return listed;
}

}  // namespace underway::member
