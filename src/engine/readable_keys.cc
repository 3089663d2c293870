#include "engine/readable_keys.h"

#include <rocksdb/file_system.h>
#include <rocksdb/metadata.h>

#include <algorithm>
#include <vector>

#include "engine/status.h"
#include "engine/table_blocks.h"

namespace underway::engine {
namespace {

// A block, and the keys that it can hold.
struct Part {
  sst::Handle handle;
  std::string begin;
  std::string end;
};

// An index entry's key is at or above every key of its block. If it has a tag, versions of that key
// may go on in the next block.
std::vector<Part> PartsOf(const sst::Input& input, const Part& index, size_t tag_bytes) {
  std::vector<Part> parts;
  std::string buffer;
  std::string begin = index.begin;
  for (sst::Block block(input.ReadBlock(index.handle, buffer)); !block.done();) {
    const sst::Handle handle = block.NextHandle();
    const std::string last(block.key(tag_bytes));
    parts.push_back({handle, begin, std::min(last + '\0', index.end)});
    begin = tag_bytes == 0 ? last + '\0' : last;
  }
  return parts;
}

std::vector<std::string> KeysOf(const sst::Input& input, const Part& data) {
  std::vector<std::string> keys;
  std::string buffer;
  for (sst::Block block(input.ReadBlock(data.handle, buffer)); !block.done();) {
    block.NextValue();
    if (!sst::IsTombstone(block.key())) keys.emplace_back(block.key(sst::kTagBytes));
  }
  return keys;
}

}  // namespace

void ListReadableKeys(rocksdb::FileSystem& files, const rocksdb::SstFileMetaData& table,
                      std::string_view begin, std::string_view end,
                      const std::function<void(std::string_view)>& on_key,
                      const std::function<void(std::string, std::string)>& on_hole) {
  // What `read` returns, or nothing if the part is not wanted or does not read.
  const auto attempt = [&](const Part& part, const auto& read) -> decltype(read()) {
    if (part.end <= begin || part.begin >= end) return {};
    try {
      return read();
    } catch (const Error&) {
      on_hole(std::max(part.begin, std::string(begin)), std::min(part.end, std::string(end)));
      return {};
    }
  };
  const std::string path = table.directory + "/" + table.relative_filename;
  std::unique_ptr<rocksdb::FSRandomAccessFile> file;
  const auto input = [&] { return sst::Input{*file, path, table.size}; };
  size_t tag_bytes = 0;
  Part whole{.begin = table.smallestkey, .end = table.largestkey + '\0'};
  const std::vector<Part> indexes = attempt(whole, [&] {
    Require(files.NewRandomAccessFile(path, {}, &file, nullptr), "open " + path);
    const sst::Summary summary(input());
    tag_bytes = summary.index_tag_bytes;
    whole.handle = summary.index;
    return summary.partitioned_index ? PartsOf(input(), whole, tag_bytes) : std::vector{whole};
  });
  for (const Part& index : indexes) {
    for (const Part& data : attempt(index, [&] { return PartsOf(input(), index, tag_bytes); })) {
      for (const std::string& key : attempt(data, [&] { return KeysOf(input(), data); })) {
        if (key >= begin && key < end) on_key(key);
      }
    }
  }
}

}  // namespace underway::engine
