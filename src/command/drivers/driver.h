// What a connection's handshake says of its driver, where that changes how it must be served.
#pragma once

#include "base/types.h"
#include "bson/value.h"

namespace underway::command {

struct Driver {
  static Driver FromHandshake(bson::View hello);

  // The Node.js driver, and so Mongoose and mongosh, sends only the cluster time that it has seen
  // on this connection or in this session.
  bool hides_cluster_time = false;

  // An asynchronous driver may overlap a session's commands. It decides which transaction or
  // snapshot each belongs to only once that command has a connection.
  bool asynchronous = false;
  bool announces_login = false;  // A monitor never does.

  // Older drivers, such as the database tools', retry a refusal for overload once, with no pause.
  bool backs_off = true;
  bool asks_for_backpressure = false;  // It has said so.
  // Older drivers cannot be asked to send a write again that met a handover. Underway's own client
  // needs no asking.
  bool needs_long_notice = false;
  // By its default name. It passes over the databases config and local without a word.
  bool is_mongodump = false;

  // PyMongo chooses members by its monitors' replies alone. The role in a pooled connection's
  // handshake decides, for good, whether that connection has sessions. Without them transactions
  // fail on it, and a retried write loses its txnNumber.
  enum class PyMongo { kNo, kPooled, kMonitor } pymongo = PyMongo::kNo;
  // Whether it sends a refused write again when asked to. Its pool must then not be emptied: it
  // runs only the first part of each bulk write that waits for a connection at that moment.
  bool resends() const { return pymongo == PyMongo::kPooled && backs_off; }
  bool monitors_for_resends() const { return pymongo == PyMongo::kMonitor && backs_off; }
  Clock::time_point greeted = Clock::now();
  Clock::time_point informed = greeted;  // See Topology::JustDeposed.
};

}  // namespace underway::command
