// Private to the store: the local disk, used so that background work does not hold up requests.
//
// A request's read or sync queues behind whatever is in flight. So a paced thread (base/courtesy.h)
// keeps no more writes in flight than its pace allows, and files are freed in steps (shredder.h).
#pragma once

namespace rocksdb {
class Env;
}

namespace underway::store {

rocksdb::Env& GentleEnv();

}  // namespace underway::store
