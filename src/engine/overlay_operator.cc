#include "engine/overlay_operator.h"

#include <ranges>

#include "base/error.h"
#include "base/logging.h"
#include "bson/overlay.h"

namespace underway::engine {
namespace {

bson::OverlayChain Join(const auto& oldest_first) {
  bson::OverlayChain chain;
  for (const rocksdb::Slice& overlay : std::views::reverse(oldest_first)) {
    chain.AddOlder(overlay.ToStringView());
  }
  return chain;
}

}  // namespace

bool OverlayOperator::FullMergeV2(const MergeOperationInput& in, MergeOperationOutput* out) const {
  try {
    if (in.existing_value == nullptr) bson::FailWithoutDocument();
    const bson::View document(in.existing_value->ToStringView());
    if (in.operand_list.size() == 1) {
      bson::Overlay(in.operand_list[0].ToStringView()).Apply(document, out->new_value);
    } else {
      Join(in.operand_list).joined().Apply(document, out->new_value);
    }
    return true;
  } catch (const Error& error) {
    if (remover_ != nullptr && (remover_->MayBeTorn(LoadBigEndian32(in.key.data())) ||
                                remover_->HasFreed(in.key.ToStringView()))) {
      out->new_value.assign(bson::View().bytes());
      return true;
    }
    // RocksDB's own error says only that a merge failed.
    LogError("{}, with key {}", error.what(), Hex(in.key.ToStringView().substr(0, 64)));
    return false;
  }
}

// If it fails, RocksDB keeps them apart.
bool OverlayOperator::PartialMergeMulti(const rocksdb::Slice& /*key*/,
                                        const std::deque<rocksdb::Slice>& overlays,
                                        std::string* joined, rocksdb::Logger* /*log*/) const try {
  joined->assign(Join(overlays).bytes());
  return true;
} catch (const Error&) {
  return false;
}

}  // namespace underway::engine
