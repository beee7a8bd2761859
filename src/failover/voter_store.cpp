#include "failover/voter_store.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <tuple>
#include <utility>

namespace holdfast {
namespace {

constexpr const char* kContinuityRegionName = "continuity";
constexpr std::size_t kSlotCount = 2;
constexpr std::size_t kFileSize = kSlotCount * kVoterSlotSize;

struct alignas(kDiskBlockSize) FileBuffer {
  std::array<std::byte, kFileSize> bytes{};
};

struct CommitSlot {
  Position position;
  std::uint64_t checksum = 0;
};

std::uint64_t compute_checksum(Position position) {
  return XXH3_64bits(&position, sizeof(position));
}

// Returns the later state of the two in `slots`, and the index of the other slot.
std::pair<StoredVoter, std::size_t> read_slots(std::span<const std::byte> slots) {
  const auto read_slot = [&](std::size_t index) {
    const auto* text = reinterpret_cast<const char*>(slots.data());
    return parse_voter_slot({text + index * kVoterSlotSize, kVoterSlotSize})
        .value_or(StoredVoter{});
  };
  StoredVoter first = read_slot(0);
  StoredVoter second = read_slot(1);
  if (first.sequence_number > second.sequence_number) return {std::move(first), 1};
  return {std::move(second), 0};
}

}  // namespace

ContinuityId read_continuity_id(ContinuityMemory& memory) {
  ContinuityId id{};
  std::memcpy(&id, memory.map_region(kContinuityRegionName, sizeof(id)).data(), sizeof(id));
  return id;
}

ContinuityId renew_continuity_id(ContinuityMemory& memory, Random& random) {
  const ContinuityId id{random.generate_value<std::uint64_t>() | 1};
  std::memcpy(memory.map_region(kContinuityRegionName, sizeof(id)).data(), &id, sizeof(id));
  return id;
}

VoterStore::VoterStore(NodeContext& context, ContinuityMemory& memory, PairId pair_id,
                       std::function<void()> on_synced)
    : context_(context),
      file_name_(make_voter_file_name(pair_id)),
      region_(memory.map_region(file_name_, kFileSize + kSlotCount * sizeof(CommitSlot))),
      on_synced_(std::move(on_synced)),
      task_(context.scheduler.start_task([this] { sync_on_request(); }, TaskPriority::kHigh)) {
  std::tie(current_, memory_slot_index_) = read_slots(region_);
  for (std::size_t index = 0; index < kSlotCount; ++index) {
    CommitSlot slot;
    std::memcpy(&slot, &region_[kFileSize + index * sizeof(slot)], sizeof(slot));
    if (slot.checksum == compute_checksum(slot.position) && slot.position >= current_.last_commit) {
      current_.last_commit = slot.position;
      commit_slot_index_ = 1 - index;
    }
  }
}

bool VoterStore::load_file() {
  const auto buffer = std::make_unique<FileBuffer>();
  context_.disk.open_file(file_name_)->read_at(0, buffer->bytes);
  StoredVoter stored;
  std::tie(stored, file_slot_index_) = read_slots(buffer->bytes);
  advance_last_commit(stored.last_commit);
  if (stored.sequence_number <= current_.sequence_number &&
      stored.state.record.get_id() <= current_.state.record.get_id()) {
    advance_generation(stored.generation);
    return true;
  }
  // Continuity memory stays behind until the caller has renewed the id, in case of a crash.
  current_.sequence_number = std::max(current_.sequence_number, stored.sequence_number);
  current_.state = std::move(stored.state);
  current_.exited_incarnation = stored.exited_incarnation;
  current_.generation = stored.generation;
  return false;
}

bool VoterStore::is_disk_working() const {
  return !has_write_failed_ &&
         (!write_start_time_ ||
          context_.clock.get_time_since(*write_start_time_) < context_.timeouts.disk);
}

void VoterStore::set_state(VoterState state) {
  current_.state = std::move(state);
  ++current_.sequence_number;
  const std::string slot = format_voter_slot(current_);
  std::memcpy(&region_[memory_slot_index_ * kVoterSlotSize], slot.data(), slot.size());
  memory_slot_index_ = 1 - memory_slot_index_;
}

void VoterStore::set_exited_incarnation(Incarnation incarnation) {
  current_.exited_incarnation = incarnation;
  set_state(current_.state);
}

void VoterStore::advance_generation(DiskGeneration generation) {
  if (!generation.is_later_than(current_.generation, current_.state.record.epoch)) return;
  current_.generation = generation;
  set_state(current_.state);
}

void VoterStore::advance_last_commit(Position position) {
  if (position <= current_.last_commit) return;
  current_.last_commit = position;
  const CommitSlot slot{position, compute_checksum(position)};
  std::memcpy(&region_[kFileSize + commit_slot_index_ * sizeof(slot)], &slot, sizeof(slot));
  commit_slot_index_ = 1 - commit_slot_index_;
}

void VoterStore::include_last_commit() {
  if (current_.last_commit > synced_.last_commit) set_state(current_.state);
}

void VoterStore::request_sync() {
  if (std::exchange(requested_sequence_number_, current_.sequence_number) !=
      current_.sequence_number)
    sync_requested_.notify_all();
}

void VoterStore::sync_on_request() {
  while (true) {
    sync_requested_.wait_until(
        [&] { return requested_sequence_number_ > synced_.sequence_number; });
    StoredVoter voter = current_;
    write_start_time_ = context_.loop.get_time();
    try {
      write_file(voter);
      has_write_failed_ = false;
    } catch (const DiskError& error) {
      if (!std::exchange(has_write_failed_, true))
        context_.logger.error("cannot vote for pair {}: {}", voter.state.record.name, error.what());
    }
    write_start_time_.reset();
    if (has_write_failed_) {
      context_.scheduler.sleep_for(context_.timeouts.failure);
    } else {
      synced_ = std::move(voter);
      on_synced_();
    }
  }
}

void VoterStore::write_file(const StoredVoter& voter) {
  const auto buffer = std::make_unique<FileBuffer>();
  if (!file_) {
    std::unique_ptr<File> file = context_.disk.open_file(file_name_);
    // With both slots allocated, a full disk prevents no vote.
    if (file->get_size() == 0) file->write_at(0, buffer->bytes);
    // An earlier process may have ended before it synced the slot that is now kept.
    file->sync_data();
    context_.disk.sync_directory();
    file_ = std::move(file);
  }
  const std::string slot = format_voter_slot(voter);
  std::memcpy(buffer->bytes.data(), slot.data(), slot.size());
  const std::size_t block_count = (slot.size() + kDiskBlockSize - 1) / kDiskBlockSize;
  file_->write_and_sync_at(file_slot_index_ * kVoterSlotSize,
                           std::span(buffer->bytes).first(block_count * kDiskBlockSize));
  file_slot_index_ = 1 - file_slot_index_;
}

}  // namespace holdfast
