#include "replica/lineage.h"

#include "base/coding.h"
#include "base/error.h"
#include "base/logging.h"
#include "log/disk.h"
#include "replica/small_file.h"

namespace underway::replica {

Lineage::Lineage(const Directory& directory, const raft::Recovered& recovered)
    : path_(directory.logged) {
  const std::string bytes = ReadIfPresent(path_);
  if (bytes.size() < 2 * sizeof(uint64_t)) return;
  Reader reader(bytes);
  saved_set_id_ = reader.Fixed<uint64_t>();
  const raft::Config& config = recovered.log.config();
  if (config.set_id == saved_set_id_) {
    former_set_id_ = reader.Fixed<uint64_t>();
  } else if (!config.founded() && recovered.applied > 0) {
    former_set_id_ = saved_set_id_;
  }
}

void Lineage::Save(uint64_t set_id) const try {
  std::string bytes;
  PutFixed(bytes, set_id);
  PutFixed(bytes, former_set_id_);
  const std::unique_ptr<log::File> file = log::Disk::Real().Open(path_);
  file->Write(0, bytes);
  file->Sync();
} catch (const Error& error) {
  LogWarning("cannot note this member's set: {}", error.what());
}

}  // namespace underway::replica
