#pragma once

// Explores every schedule of the shipped failover/membership_protocol.h, breadth first, within
// bounds. There is no time: any step may follow any other, which covers pauses, stopped clocks,
// timeouts and an arbitrary policy. A request may arrive at any later moment and any number of
// times, and a vote may be lost. Any voter may be handed any chosen record, however old.

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

namespace holdfast {

// The model breaks a rule by giving the protocol false inputs.
enum class RemovedRule : std::uint8_t {
  kNone,
  kContinuity,        // A rebooted voter counts as continuous, so any majority is a quorum.
  kEmptyVoterLimit,   // No voter counts as empty.
  kSyncBeforeVote,    // A reboot loses the voter's last change.
  kUniqueBallots,     // A restarted proposer keeps its id.
  kPromises,          // A voter accepts a ballot below its promise.
  kCompleteAccepted,  // A proposer ignores the accepted proposals that it finds.
  kSingleRoundZero,   // Every proposer skips the first phase.
};

struct ModelBounds {
  std::size_t voter_count = 3;  // At most 5. The first two also propose.
  std::uint64_t instance_count = 1;
  std::uint8_t ballot_count = 2;
  std::uint8_t restart_count = 1;  // Reboots, and crashes of a proposer.
  // How many of the reboots return to a snapshot of the disk, and how many erase it.
  std::uint8_t old_disk_count = 0;
  std::uint8_t empty_disk_count = 0;
  bool starts_at_first_record = false;  // Otherwise every voter is continuous at the start.
  bool replaces_voter = false;          // A successor may replace the last voter with another node.
  RemovedRule removed_rule = RemovedRule::kNone;
};

struct ModelResult {
  std::size_t state_count = 0;
  std::uint64_t decided_instance_count = 0;  // The most in any schedule.
  // A shortest schedule in which two successors of one record are chosen. Empty if there is none.
  std::vector<std::string> counterexample;
};

ModelResult explore_membership_model(const ModelBounds& bounds);

}  // namespace holdfast
