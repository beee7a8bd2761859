#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "coordination/configuration.h"
#include "engine/replicated_state.h"
#include "replication/log_description.h"
#include "storage/page_store.h"

namespace holdfast {

enum class Role : std::uint8_t {
  kSpare,  // Any node that is not a member: starting, recovering, catching up or following.
  kStandby,
  kPrimary,
};

inline std::string_view get_role_name(Role role) {
  if (role == Role::kPrimary) return "primary";
  return role == Role::kStandby ? "standby" : "spare";
}

struct FollowerStatus {
  std::string node_name;
  Role role = Role::kSpare;
  Lsn received_lsn{};
  Lsn durable_lsn{};
  bool has_volatile_state = false;
  // Stream bytes that it has not applied. Absent while it is behind the frames in memory.
  std::optional<std::uint64_t> lag_size;
};

struct PeerActivity {
  // Of every other voter. A stalled disk and a loop of restarts count as silence.
  std::map<std::string, Duration> silences_by_peer;
  // The peer address at which each other voter last answered, or else that of the record.
  std::map<std::string, std::string> addresses_by_peer;
};

// A voter of the record, as a data node sees it.
struct VoterStatus {
  std::string node_name;
  bool is_arbiter = false;
  bool is_reachable = false;   // It answers, and its disk works.
  bool has_record = false;     // It has reported the newest record.
  bool is_continuous = false;  // It has reported the continuity id that this record names.
};

// Whether the voters that a node reaches could choose a record that it proposes.
enum class QuorumState : std::uint8_t {
  kReachable,
  kUnconfirmedMajority,  // Only after a RecoveryConfirmation, because some have rebooted.
  kUnreachable,
  kRejected,  // A voter hears the node of which this one is a clone.
};

// The command that ends a wait which may not end by itself.
enum class OperatorAction : std::uint8_t {
  kNone,
  kConfirmRecovery,  // RecoveryConfirmation.
  kPromote,          // A forced promotion.
  kRepairNode,       // No command: the node lacks disk space, or its source has damaged data.
};

struct ReplicaStatus {
  Role role = Role::kSpare;
  std::string activity;  // What the node is doing or waiting for, as a short phrase.
  OperatorAction operator_action = OperatorAction::kNone;  // For the wait in `activity`.
  Epoch epoch{};  // Of the newest configuration that the node knows; 0 if none.
  // Primary: commits are enabled and the standby answers. Standby: the primary answers.
  // False while the node's disk is stalled.
  bool is_in_sync = false;
  // The node holds the sessions, locks and cursors, so it could be admitted without delay.
  bool has_volatile_state = false;
  bool is_cache_warm = false;  // See CacheWarmer::is_warm().
  // The node is a member in sync or a spare that could become one, is warm, and is not stopping.
  bool is_ready = false;
  // Otherwise no role can change, and the node is not ready. Nor is it ready while a reachable
  // voter is not continuous.
  bool has_quorum = false;
  std::vector<VoterStatus> voters;
  std::uint64_t role_change_count = 0;
  std::optional<std::string> primary_name;
  std::optional<std::string> standby_name;

  LogDescription log;
  std::optional<Configuration> record;  // The newest that the node knows.
  Position end_position;                // Last frame sealed or received.
  Lsn applied_lsn{};
  Lsn durable_lsn{};  // Every durable record up to this LSN is synced.
  Lsn published_lsn{};
  Lsn checkpoint_lsn{};
  std::uint64_t stream_byte_count = 0;  // Frame bytes sealed or received since the data was opened.
  std::vector<FollowerStatus> followers;  // Empty unless the node is primary.

  std::uint64_t verification_count = 0;  // Of the whole data file, since it was opened.

  EngineStatistics engine;
  PageStoreStatistics page_store;

  bool is_distributed = false;  // Primary: the pair is part of a distributed database.
  WallTime last_commit_time;    // Of the last commit record, or 0.
  // Replica: the node has caught up, and receives new commits.
  bool is_replica_current = false;
  std::optional<Duration> replica_lag;  // Absent until it has first caught up.
};

}  // namespace holdfast
