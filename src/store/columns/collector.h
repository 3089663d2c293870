// Private to the store: gives each table of documents its column file as a flush or a compaction
// writes it, and removes the file with the table.
#pragma once

#include <memory>

namespace rocksdb {
class EventListener;
class TablePropertiesCollectorFactory;
}  // namespace rocksdb

namespace underway::store {

class ColumnFiles;

// A database needs both: the first in its options, and the second in each family of documents.
std::shared_ptr<rocksdb::EventListener> NewColumnListener(ColumnFiles& files);
std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> NewColumnCollectors();

}  // namespace underway::store
