#include "engine/status.h"

namespace underway::engine {

Error ToError(const rocksdb::Status& status, std::string_view action) {
  Code code = Code::kFileStreamFailed;
  if (status.IsNoSpace()) code = Code::kOutOfDiskSpace;
  if (status.IsCorruption() || status.IsPathNotFound() || status.IsNotFound()) {
    code = Code::kDataCorruptionDetected;
  }
  return {code, fmt::format("cannot {}: {}", action, status.ToString())};
}

}  // namespace underway::engine
