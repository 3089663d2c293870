// What the planner takes a candidate to cost.
#pragma once

#include <cstdint>
#include <span>

#include "query/candidate.h"

namespace underway::query {

// Costs, in steps along an index. They are times in memory, from journal/design/query-planner.md.
inline constexpr int64_t kFetchCost = 16;
inline constexpr int64_t kNextDocumentCost = 3;
inline constexpr int64_t kSortCost = 2;
// A scan reads its first documents as rows, and then uses several threads, and columns if it can.
inline constexpr int64_t kScanStartCost = 40'000;
inline constexpr int64_t kScanPieceCost = 80'000;
inline constexpr int64_t kFieldsScannedPerStep = 2;  // Also to find a few whole documents.
inline constexpr int64_t kScanWholeCost = 2;
// Of the entries by which a size may be off.
inline constexpr double kBlockCost = 600 * kFetchCost;

bool ReadsFewFields(const Goal& goal);
// A union's branches, or else the candidate itself.
std::span<const Candidate> ScansOf(const Candidate& candidate);

// Of reading what one entry leads to.
int64_t ReadCost(const Candidate& scan);
// Of reading the whole collection.
int64_t ScanCost(const Goal& goal, int64_t wanted);

// These two go by sizes on disk, which are quick to get, but coarse.
// Whether reading the whole collection would cost several times as much.
bool IsPlainlyNarrow(const Candidate& scan, const store::CollectionView& collection);
// Of running it to its end. If matches lie evenly, the first ones cost in proportion to it.
double EstimatedCost(const Candidate& candidate, const Goal& goal, int64_t wanted);
// Whether that estimate errs only by the coarseness of sizes: the table has one entry for each
// document, and the candidate reads whole ranges of it.
bool HasSoundEstimate(const Candidate& candidate);

}  // namespace underway::query
