#pragma once

// A forced promotion starts a new lineage, whose first record names the node with the longest log
// as the only member. No quorum chooses that record, so nothing but the operator can fence the
// nodes that do not answer. The command:
//
//   1. inspects every node and calls plan_forced_promotion();
//   2. inspects them again with InspectionRequest::forced_epoch of that plan, and plans again;
//   3. installs the record of the second plan on every node that answered.
//
// A log does not show whether its last commits were acknowledged, or refused by a later epoch.
// Those that no record and no witness settles are in doubt, and the operator chooses their outcome.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/random.h"
#include "failover/peer_status.h"

namespace holdfast {

// No record proves that it is current, so an absent node may have seen any number of epochs that
// the others have not. Logs and clients order primaries by epoch, so the new one must exceed those.
inline constexpr std::uint64_t kUnseenEpochAllowance = 1'000'000'000'000;

// What one node tells the operator's command.
struct NodeInspection {
  // Without a replica, only `member`, `log` and `configuration` are set. The last has pair id 0 if
  // the node has no record of the pair.
  PeerStatus status;
  std::string peer_address;
  bool is_empty_voter = true;                    // See VoterState::is_empty.
  std::optional<Configuration> accepted_record;  // A successor that may have been chosen.
  // Of the last deleted pair in which the node had the same data.
  std::optional<Configuration> deleted_record;
  bool has_reachable_primary = false;
  // The record names this incarnation, which is in sync or reaches a quorum of the voters.
  bool is_working_member = false;
  std::optional<WallTime> last_frame_time;  // When it last received a frame, since it started.
  std::vector<WitnessedCommit> witnessed_commits;
  // The frames whose commit records the log neither publishes nor voids, if the state is loaded.
  std::optional<std::vector<Lsn>> pending_commit_lsns;
};

enum class InDoubtChoice : std::uint8_t { kKeep, kDiscard };

struct PromotionInput {
  // The copy in etcd, or else a first record made from the directory. It supplies the pair's id,
  // and its name and voters unless a node has a later record.
  Configuration known_record;
  std::vector<WitnessedCommit> witnessed_commits;  // From etcd.
  std::vector<NodeInspection> inspections;         // Of the nodes that answered, arbiters too.
  std::vector<std::string> fenced_node_names;      // Powered off or erased, says the operator.
  std::optional<std::string> node_name;            // Required if logs have diverged.
  std::optional<InDoubtChoice> in_doubt_choice;
  // The nodes that could have joined the pair: those of the pool, and its retired ones. They count
  // as data nodes unless the answers exclude a later record.
  std::vector<std::string> possible_node_names;
  Epoch source_epoch{};  // For a replica, which becomes the source: see choose_source_epoch().
};

// Which acknowledged commits the promoted log may lack.
enum class LossRisk : std::uint8_t {
  kNone,
  kOnlyIfDiskIsOld,  // It covers the log of a last member.
  kAfterRecord,      // Those acknowledged after the record's `write_time`.
  kBeforeRecord,     // Also earlier ones: the log does not reach the record's position.
  kUnknown,          // No record matches the logs.
};

struct PromotionPlan {
  [[nodiscard]] bool is_executable() const { return unfenced_node_names.empty() && !needs_choice; }

  Configuration record;  // Its primary is the promoted node, and its start the end of that log.
  LossRisk loss_risk = LossRisk::kUnknown;
  // The last commit that a witness has seen and the log lacks. It overrides `loss_risk`.
  std::optional<WitnessedCommit> lost_commit;
  Configuration latest_record;  // `loss_risk` refers to it.
  // Of the pair whose deletion this undoes. `record` takes over its archive, but not its site.
  std::optional<Configuration> deleted_record;
  // The data nodes that neither answered nor are in PromotionInput::fenced_node_names.
  std::vector<std::string> unfenced_node_names;
  // The frames with commit records that may have been either acknowledged or refused.
  std::vector<Position> commits_in_doubt;
  bool needs_choice = false;  // There are such commits, and no PromotionInput::in_doubt_choice.
};

// Throws std::runtime_error if a primary is running or about to, if the pair is deleted, if it is
// a replica that has a quorum or its source, or if no node can be promoted.
PromotionPlan plan_forced_promotion(const PromotionInput& input, Random& random);

// Gives `record` an epoch far beyond `last_epoch`, the highest known, as its lineage id.
void start_lineage(Configuration& record, Epoch last_epoch, Random& random);

}  // namespace holdfast
