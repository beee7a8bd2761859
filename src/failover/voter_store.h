#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "failover/continuity_memory.h"
#include "failover/voter_format.h"
#include "replication/node_context.h"

namespace holdfast {

// Returns the continuity id in `memory`, or 0 if it has none.
ContinuityId read_continuity_id(ContinuityMemory& memory);
// Stores and returns a new one.
ContinuityId renew_continuity_id(ContinuityMemory& memory, Random& random);

// The state of one voter. Every change reaches continuity memory at once, and the disk on request.
// A failed write is logged and repeated, because the process may have other duties.
class VoterStore {
 public:
  // `on_synced` is called whenever get_synced() has changed.
  VoterStore(NodeContext& context, ContinuityMemory& memory, PairId pair_id,
             std::function<void()> on_synced);

  // Reads the file, and returns false if it has a state that continuity memory lacks. Suspends.
  // Precondition: the file exists, and no function that changes the state has been called.
  bool load_file();

  // Its record has pair id 0 until a state is set or loaded.
  [[nodiscard]] const StoredVoter& get_current() const { return current_; }
  [[nodiscard]] const StoredVoter& get_synced() const { return synced_; }
  // Returns false if the last write has failed, or has lasted for disk_timeout.
  [[nodiscard]] bool is_disk_working() const;

  void set_state(VoterState state);
  void set_exited_incarnation(Incarnation incarnation);
  // Has no effect unless `generation` is a later one of the record's epoch.
  void advance_generation(DiskGeneration generation);
  // Has no effect unless `position` is higher than the stored one. Cheap enough for every commit.
  void advance_last_commit(Position position);
  // Makes the next sync include the last commit, even if the state is unchanged.
  void include_last_commit();
  void request_sync();

 private:
  void sync_on_request();
  void write_file(const StoredVoter& voter);

  NodeContext& context_;
  std::string file_name_;
  std::span<std::byte> region_;  // Two slots for the state, and then two for the last commit.
  std::function<void()> on_synced_;
  StoredVoter current_;
  StoredVoter synced_;
  // Each is the index of the slot that the next write replaces.
  std::size_t memory_slot_index_ = 0;
  std::size_t commit_slot_index_ = 0;
  std::size_t file_slot_index_ = 0;
  std::unique_ptr<File> file_;
  std::uint64_t requested_sequence_number_ = 0;
  std::optional<TimePoint> write_start_time_;
  bool has_write_failed_ = false;
  Signal sync_requested_{context_.scheduler};
  Task task_;
};

}  // namespace holdfast
