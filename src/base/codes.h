// Error codes, as MongoDB numbers them: drivers decide from the number what to retry.
#pragma once

#include <string>

// clang-format off
#define UNDERWAY_CODES(X) \
  X(InternalError, 1) \
  X(BadValue, 2) \
  X(NoSuchKey, 4) \
  X(GraphContainsCycle, 5) \
  X(HostUnreachable, 6) \
  X(HostNotFound, 7) \
  X(FailedToParse, 9) \
  X(UserNotFound, 11) \
  X(UnsupportedFormat, 12) \
  X(Unauthorized, 13) \
  X(TypeMismatch, 14) \
  X(Overflow, 15) \
  X(InvalidLength, 16) \
  X(ProtocolError, 17) \
  X(AuthenticationFailed, 18) \
  X(IllegalOperation, 20) \
  X(InvalidBSON, 22) \
  X(AlreadyInitialized, 23) \
  X(NamespaceNotFound, 26) \
  X(IndexNotFound, 27) \
  X(PathNotViable, 28) \
  X(RoleNotFound, 31) \
  X(FileStreamFailed, 39) \
  X(ConflictingUpdateOperators, 40) \
  X(CursorNotFound, 43) \
  X(NamespaceExists, 48) \
  X(MaxTimeMSExpired, 50) \
  X(DollarPrefixedFieldName, 52) \
  X(InvalidIdField, 53) \
  X(NotSingleValueField, 54) \
  X(EmptyFieldName, 56) \
  X(CommandNotFound, 59) \
  X(ImmutableField, 66) \
  X(CannotCreateIndex, 67) \
  X(InvalidOptions, 72) \
  X(InvalidNamespace, 73) \
  X(NodeNotFound, 74) \
  X(UnknownReplWriteConcern, 79) \
  X(IndexOptionsConflict, 85) \
  X(IndexKeySpecsConflict, 86) \
  X(NetworkTimeout, 89) \
  X(ShutdownInProgress, 91) \
  X(InvalidReplicaSetConfig, 93) \
  X(OperationFailed, 96) \
  X(DBPathInUse, 98) \
  X(UnsatisfiableWriteConcern, 100) \
  X(NewReplicaSetConfigurationIncompatible, 103) \
  X(ConfigurationInProgress, 109) \
  X(WriteConflict, 112) \
  X(CommandNotSupported, 115) \
  X(ConflictingOperationInProgress, 117) \
  X(DocumentValidationFailure, 121) \
  X(ReadConcernMajorityNotAvailableYet, 134) \
  X(CursorInUse, 143) \
  X(ExceededMemoryLimit, 146) \
  X(ViewDepthLimitExceeded, 165) \
  X(CommandNotSupportedOnView, 166) \
  X(OptionNotSupportedOnView, 167) \
  X(InvalidPipelineOperator, 168) \
  X(CannotIndexParallelArrays, 171) \
  X(QueryPlanKilled, 175) \
  X(PrimarySteppedDown, 189) \
  X(InvalidIndexSpecificationOption, 197) \
  X(TransactionTooOld, 225) \
  X(CursorKilled, 237) \
  X(NotImplemented, 238) \
  X(SnapshotTooOld, 239) \
  X(ConversionFailure, 241) \
  X(SnapshotUnavailable, 246) \
  X(NoSuchTransaction, 251) \
  X(TransactionTooLarge, 257) \
  X(ExceededTimeLimit, 262) \
  X(OperationNotSupportedInTransaction, 263) \
  X(IndexBuildAborted, 276) \
  X(ChangeStreamFatalError, 280) \
  X(ChangeStreamHistoryLost, 286) \
  X(QueryExceededMemoryLimitNoDiskUseAllowed, 292) \
  X(DataCorruptionDetected, 300) \
  X(MechanismUnavailable, 334) \
  X(CannotConvertIndexToUnique, 359) \
  X(CollectionUUIDMismatch, 361) \
  X(UserWritesBlocked, 371) \
  X(SocketException, 9001) \
  X(NotWritablePrimary, 10107) \
  X(BSONObjectTooLarge, 10334) \
  X(DuplicateKey, 11000) \
  X(InterruptedAtShutdown, 11600) \
  X(Interrupted, 11601) \
  X(InterruptedDueToReplStateChange, 11602) \
  X(NotPrimaryNoSecondaryOk, 13435) \
  X(NotPrimaryOrSecondary, 13436) \
  X(OutOfDiskSpace, 14031)
// clang-format on

namespace underway {

// A code without a name is written Code{16006}.
enum class Code : int {
#define UNDERWAY_ENUMERATE(name, number) k##name = (number),
  UNDERWAY_CODES(UNDERWAY_ENUMERATE)
#undef UNDERWAY_ENUMERATE
};

std::string CodeName(Code code);

// Whether the same request may succeed later or on another member.
bool IsRetryable(Code code);

}  // namespace underway
