#include "job/parcels.h"

#include <thread>

#include "base/logging.h"
#include "job/scan.h"

namespace underway::job {
namespace {

constexpr uint64_t kChunkBytes = 1 << 20;
constexpr std::chrono::seconds kPatience{10};
constexpr std::chrono::seconds kIdleLimit{30};
constexpr std::chrono::milliseconds kPollInterval{50};

// An item is twice a parcel's number, or twice a file's plus one.
uint64_t ParcelItem(uint64_t number) { return 2 * number; }
uint64_t FileItem(uint64_t number) { return 2 * number + 1; }

}  // namespace

std::shared_ptr<void> Offers::Open(catalog::JobId job, const Progress& progress) {
  const std::lock_guard lock(mutex_);
  offers_[job].progress = &progress;
  return {this, [this, job](void* /*offers*/) {
            const std::lock_guard closing(mutex_);
            offers_[job].progress = nullptr;
            offers_[job].used = Clock::now();
          }};
}

void Offers::Add(catalog::JobId job, Position position, RangeSet done, size_t shared,
                 std::span<const store::TableWriter> tables) {
  done.Remove({SlotRange(shared).begin, sort::AllSlots().end});
  if (done.empty()) return;
  std::string parcel;
  PutVarint(parcel, position);
  PutVarint(parcel, done.ranges().size());
  for (const Range& range : done.ranges()) {
    PutBytes(parcel, range.begin);
    PutBytes(parcel, range.end);
  }
  const std::lock_guard lock(mutex_);
  Offer& offer = offers_[job];
  for (const store::TableWriter& table : tables) {
    if (table.target().family == store::Family::kIndexes || table.entries() == 0) continue;
    PutVarint(parcel, table.target().id);
    PutVarint(parcel, table.entries());
    PutVarint(parcel, offer.files.size());
    for (int part = 0; part < 2; ++part) {
      offer.files.push_back(fmt::format("offer-{}-{}.tmp", job, offer.files.size()));
    }
    const auto [table_bytes, column_bytes] = table.Link(offer.files.end()[-2], offer.files.back());
    PutVarint(parcel, table_bytes);
    PutVarint(parcel, column_bytes);
  }
  offer.parcels.push_back(std::move(parcel));
}

std::string Offers::Answer(catalog::JobId job, uint64_t item, uint64_t offset) {
  std::unique_lock lock(mutex_);
  std::string answer;
  const auto found = offers_.find(job);
  if (found == offers_.end()) return answer.append(1, '\0');  // It may be about to begin.
  Offer& offer = found->second;
  offer.used = Clock::now();
  if (item == FileItem(item / 2)) {
    const std::string name = offer.files.at(item / 2);
    lock.unlock();
    const store::FileReader file(store_.files(), name);
    answer.resize(std::min(kChunkBytes, file.size() - std::min(offset, file.size())));
    file.Prefetch(offset, 2 * kChunkBytes);
    file.Read(offset, answer.size(), answer.data());
    return answer;
  }
  if (item / 2 < offer.parcels.size())
    return answer.append(1, '\0').append(offer.parcels[item / 2]);
  if (offer.progress == nullptr) Fail(Code::kNoSuchKey, "it has stopped sorting");
  PutVarint(answer, static_cast<uint64_t>(offer.progress->Read().tally.Work()));
  return answer;
}

void Offers::Tidy() {
  const std::lock_guard lock(mutex_);
  std::erase_if(offers_, [&](const auto& entry) {
    const Offer& offer = entry.second;
    if (offer.progress != nullptr || Clock::now() - offer.used < kIdleLimit) return false;
    for (const std::string& name : offer.files) store_.files().Remove(name);
    return true;
  });
}

bool Receiver::Receive(std::span<const store::Target> targets, RangeSet& left) try {
  const std::string answer = ask_(job_, ParcelItem(next_), 0);
  Reader reader(answer);
  const uint64_t work = reader.Varint();
  if (!reader.done()) {
    Take(reader, targets, left);
    ++next_;
  } else if (work == 0 || std::exchange(donor_work_, work) == work) {
    std::this_thread::sleep_for(kPollInterval);
    if (Clock::now() - advanced_ < kPatience) return true;
    Fail(Code::kOperationFailed, "it does not advance");
  } else {
    std::this_thread::sleep_for(kPollInterval);
  }
  context_.progress.Add(&Tally::compared, 1);
  advanced_ = Clock::now();
  return true;
} catch (const Error& error) {
  LogInfo("job {} goes on without its donor: {}", job_, error.what());
  return false;
}

void Receiver::Take(Reader parcel, std::span<const store::Target> targets, RangeSet& left) {
  const Position position = parcel.Varint();
  if (position < since_) Fail(Code::kOperationFailed, "it read before this member buffered");
  RangeSet done;
  for (uint64_t count = parcel.Varint(); count > 0; --count) {
    done.Add({std::string(parcel.Bytes()), std::string(parcel.Bytes())});
  }
  std::vector<store::TableWriter> tables;
  Round round(context_, {AllKeys()}, {});
  round.Run([&] {
    Round::Stride stride(round, nullptr, 0);
    while (!parcel.done()) {
      const uint64_t id = parcel.Varint();
      const auto target = std::ranges::find(targets, id, [](auto& t) { return t.prefix.id; });
      if (target == targets.end()) Fail(Code::kOperationFailed, "it uses other prefixes");
      const uint64_t entries = parcel.Varint();
      const uint64_t first = parcel.Varint();
      std::array<std::string, 2> names;
      for (size_t part = 0; part < names.size(); ++part) {
        const uint64_t bytes = parcel.Varint();
        if (bytes == 0) continue;
        names[part] = fmt::format("received-{}-{}.run", job_, first + part);
        Fetch(first + part, bytes, names[part], stride);
      }
      tables.emplace_back(context_.store, target->prefix).Adopt(names[0], names[1], entries);
    }
  });
  while (context_.store.Current()->position() < position) {
    if (context_.throttle.interrupted()) Fail(Code::kInterrupted, "the job is interrupted");
    std::this_thread::sleep_for(kPollInterval);
  }
  // An ingest outlives a crash, so the position that it shows must too.
  if (context_.store.DurablePosition() < position) context_.store.Barrier();
  context_.store.Ingest(tables);
  left.Remove(done);
}

void Receiver::Fetch(uint64_t file, uint64_t bytes, const std::string& name,
                     Round::Stride& stride) {
  store::FileWriter writer(context_.store.files(), name);
  while (writer.size() < bytes) {
    const std::string chunk = ask_(job_, FileItem(file), writer.size());
    if (chunk.empty()) Fail(Code::kOperationFailed, "a table is cut short");
    writer.Append(chunk);
    stride.StepUncounted(chunk.size());
  }
  writer.Finish();
}

}  // namespace underway::job
