#pragma once

// A witness is a node or a client that has seen a published commit. Every later primary has that
// commit, unless several disks went back in time. A node that lacks one therefore does not serve
// until an operator forces a promotion, which cancels everything seen in earlier epochs.

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "coordination/configuration.h"
#include "replication/log_description.h"

namespace holdfast {

struct WitnessedCommit {
  // A message names the commit with the highest rank.
  [[nodiscard]] std::pair<Position, bool> get_rank() const { return {position, is_direct}; }

  DataId data_id{};
  Position position;                    // The stream up to here is published.
  std::string witness;                  // For messages, such as "node a".
  bool is_publication_unknown = false;  // See find_bypassed_commit().
  bool is_direct = true;                // False for a voter, which may have been told by any node.
};

// Returns whether the pair with `record` must have `commit`.
bool is_binding(const WitnessedCommit& commit, const Configuration& record);

// Returns the last commit that the log of node `node_name` shows as published.
WitnessedCommit get_last_commit(const LogDescription& log, const std::string& node_name);

WitnessedCommit make_voter_commit(DataId data_id, Position position, const std::string& node_name);

// Returns whether `log` has published commits which the pair with `record` must have, and `other`
// lacks.
bool has_commits_beyond(const LogDescription& log, const LogDescription& other,
                        const Configuration& record);

// Returns the last commit record in the `log` of node `node_name` if `other` has reached a later
// epoch without any frame of that record's epoch. Commits need both members to have the start of
// their epoch, so `other` does not continue the history in which it may have been acknowledged.
std::optional<WitnessedCommit> find_bypassed_commit(const LogDescription& log,
                                                    const std::string& node_name,
                                                    const LogDescription& other);

// Returns whether `log` proves that the pair has had a later epoch than that of `record`.
bool is_record_outdated(const Configuration& record, const LogDescription& log);

// What a node has heard since it started: the last commit of each witness in each recent epoch. A
// witness that falls silent still counts.
class WitnessedCommits {
 public:
  void add_commit(const WitnessedCommit& commit);
  // Adds what the `log` of node `node_name` shows.
  void add_log(const LogDescription& log, const std::string& node_name,
               const LogDescription& own_log);

  [[nodiscard]] const std::vector<WitnessedCommit>& get_commits() const { return commits_; }
  // These two consider only the commits that are binding under `record`.
  [[nodiscard]] std::vector<WitnessedCommit> list_missing_commits(
      const LogDescription& log, const Configuration& record) const;
  [[nodiscard]] Lsn find_last_lsn(const Configuration& record) const;

 private:
  std::vector<WitnessedCommit> commits_;  // In the order of arrival.
};

}  // namespace holdfast
