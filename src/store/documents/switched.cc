#include "store/documents/switched.h"

#include "store/schema.h"

namespace underway::store {

std::shared_ptr<const Snapshot> AsIfSwitched(std::shared_ptr<const Snapshot> snapshot,
                                             catalog::CollectionId collection) {
  const CollectionSchema* known = snapshot->schema_->Find(collection);
  if (known == nullptr) return snapshot;
  if (!known->layout.next) Fail(Code::kIndexBuildAborted, "the job's copy was dropped");
  CHECK(known->layout.next->documents().mode == Mode::kDirect);
  const auto schema = std::make_shared<Schema>(*snapshot->schema_);
  schema->Put(std::make_shared<CollectionSchema>(
      known->definition, Layout{.live = *known->layout.next}, *schema->catalog,
      *snapshot->database_, known, MultikeyBits()));
  TotalsMap totals = snapshot->totals_;
  return std::make_shared<Snapshot>(std::move(snapshot), nullptr, schema, std::move(totals));
}

}  // namespace underway::store
