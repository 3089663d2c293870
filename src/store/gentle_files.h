// Private to the store: the local disk, used so that background work does not hold up requests.
//
// A request's read or sync queues behind whatever is in flight. So a paced thread (base/courtesy.h)
// keeps no more writes in flight than its pace allows, and files are freed in steps (shredder.h).
// Paced threads, flushes and compactions also share the limits of base/background_disk.h.
//
// A migration of cold data (coldness.h) leaves nothing in the kernel's cache, and under a limit a
// build leaves only its index. Those pages would push out what requests need, and reclaiming them
// takes a core.
#pragma once

namespace rocksdb {
class ColumnFamilyHandle;
class DB;
class Env;
}  // namespace rocksdb

namespace underway::store {

rocksdb::Env& GentleEnv();

// After each flush or ingest. Well before writes stall, lets flushes and compactions go at once.
void HurryIfBehind(rocksdb::DB& db, rocksdb::ColumnFamilyHandle* family);

}  // namespace underway::store
