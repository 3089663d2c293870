// What the runs exercised. A count of zero means that a check had nothing to check, and fails.
#pragma once

#include <array>
#include <cstdint>
#include <string>

namespace underway::sim {

enum class Fault {
  kLoss,
  kDelay,
  kReorder,
  kPartition,
  kOneWay,
  kPause,
  kDiskStall,
  kApplyStall,
  kCrash,
  kPowerLoss,
  kPowerCutAll,
  kLostWrites,
  kOldDisk,
  kDamagedLog,
  kEmptyDisk,
  kMove,
  kPastRetention,
  kHandover,
  kMembership,
  kCount
};

// Of the member that a fault hits.
enum class Phase { kIdle, kQueued, kScan, kMerge, kDrain, kVerdict, kWaiting, kMigrate, kCount };

enum class Outcome {
  kWriteAcknowledged,
  kLeaderRead,
  kLeaderReadOnFollower,
  kSessionRead,
  kAnswerByIndex,
  kAnswerDespiteUnfinishedIndex,
  kAnswerByRetiredIndex,
  kRetiredIndexForgotten,
  kDuplicateRefused,
  kBuildCommitted,
  kUniqueBuildCommitted,
  kBuildAbortedForDuplicates,
  kBuildResumed,
  kMigrationCommitted,
  kStatementResumed,
  kElection,
  kUnverifiedLeader,
  kStaleDiskVerified,
  kMarkAccepted,
  kOutdatedMarkRefused,
  kVoterAdded,
  kVoterRemoved,
  kFoundedFromBackup,
  kDiskFromBeforeGrowth,
  kStuckLeaderReplaced,
  kStuckFollowerLeftOut,
  kForwarded,
  kPartitionMasked,
  kQuickFailover,
  kLeadReturnedByPriority,
  kLogPassedOnByPriorityZero,
  kChangeBesideCuts,
  kFoundingHeldUp,
  kRestore,
  kForce,
  kForceWithoutLog,
  kForceRefused,
  kUndoneStoreAttached,
  kMisfitFound,
  kKeptLogPutBack,
  kTimeByRightClocks,
  kTimeBesideWrongClock,
  kTimeRefused,
  kCount
};

class Coverage {
 public:
  void Count(Fault fault, Phase phase) { ++faults_[Index(fault)][Index(phase)]; }
  void Count(Outcome outcome) { ++outcomes_[Index(outcome)]; }
  void Add(const Coverage& other);

  bool HasZero() const;
  std::string Report() const;

 private:
  static constexpr size_t Index(auto value) { return static_cast<size_t>(value); }
  template <class Enum, class T>
  using Per = std::array<T, static_cast<size_t>(Enum::kCount)>;

  Per<Fault, Per<Phase, uint64_t>> faults_{};
  Per<Outcome, uint64_t> outcomes_{};
};

const char* Name(Fault fault);

}  // namespace underway::sim
