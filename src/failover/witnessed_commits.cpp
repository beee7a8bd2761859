#include "failover/witnessed_commits.h"

#include <algorithm>

namespace holdfast {
namespace {

constexpr std::size_t kMaxCommitCount = 64;

bool has_binding_commits(const LogDescription& log, const Configuration& record) {
  return is_binding({log.data_id, log.get_published_position()}, record);
}

}  // namespace

bool is_binding(const WitnessedCommit& commit, const Configuration& record) {
  return commit.data_id == record.data_id && commit.position.epoch != Epoch{} &&
         commit.position.epoch >= record.first_binding_epoch &&
         (!commit.is_publication_unknown || commit.position.epoch > record.voided_epoch);
}

WitnessedCommit get_last_commit(const LogDescription& log, const std::string& node_name) {
  return {log.data_id, log.get_published_position(), "node " + node_name};
}

WitnessedCommit make_voter_commit(DataId data_id, Position position, const std::string& node_name) {
  return {.data_id = data_id,
          .position = position,
          .witness = "voter " + node_name,
          .is_direct = false};
}

bool has_commits_beyond(const LogDescription& log, const LogDescription& other,
                        const Configuration& record) {
  return has_binding_commits(log, record) &&
         (other.lacks_position(log.get_published_position()) || log.has_diverged_commits(other));
}

std::optional<WitnessedCommit> find_bypassed_commit(const LogDescription& log,
                                                    const std::string& node_name,
                                                    const LogDescription& other) {
  const Position position = log.history.get_position(log.last_commit_lsn);
  if (position.epoch == Epoch{} || other.end_position.epoch <= position.epoch ||
      other.history.epoch_starts.empty() ||
      position.epoch < other.history.epoch_starts.front().epoch ||
      std::ranges::count(other.history.epoch_starts, position.epoch, &Position::epoch) > 0) {
    return std::nullopt;
  }
  return WitnessedCommit{log.data_id, position, "the WAL of node " + node_name, true};
}

// Nothing is published without a standby.
bool is_record_outdated(const Configuration& record, const LogDescription& log) {
  return log.data_id == record.data_id && (log.end_position.epoch > record.epoch ||
                                           (!record.standby && has_binding_commits(log, record) &&
                                            log.published_lsn > record.published_lsn));
}

void WitnessedCommits::add_commit(const WitnessedCommit& commit) {
  if (commit.position.epoch == Epoch{}) return;
  const auto known = std::ranges::find_if(commits_, [&](const WitnessedCommit& other) {
    return other.position.epoch == commit.position.epoch && other.data_id == commit.data_id &&
           other.witness == commit.witness;
  });
  if (known != commits_.end()) {
    known->position = std::max(known->position, commit.position);
    return;
  }
  if (commits_.size() == kMaxCommitCount) commits_.erase(commits_.begin());
  commits_.push_back(commit);
}

void WitnessedCommits::add_log(const LogDescription& log, const std::string& node_name,
                               const LogDescription& own_log) {
  add_commit(get_last_commit(log, node_name));
  if (const auto commit = find_bypassed_commit(log, node_name, own_log)) add_commit(*commit);
  // Voters on old disks issue epochs again, so two histories may both have the last position.
  if (own_log.condition == DataCondition::kIntact && log.has_diverged_commits(own_log)) {
    add_commit({log.data_id, log.history.get_position(get_successor(log.find_common_lsn(own_log))),
                "the history of node " + node_name});
  }
}

std::vector<WitnessedCommit> WitnessedCommits::list_missing_commits(
    const LogDescription& log, const Configuration& record) const {
  std::vector<WitnessedCommit> missing_commits;
  for (const WitnessedCommit& commit : commits_) {
    if (is_binding(commit, record) && log.lacks_position(commit.position)) {
      missing_commits.push_back(commit);
    }
  }
  return missing_commits;
}

Lsn WitnessedCommits::find_last_lsn(const Configuration& record) const {
  Lsn last_lsn{};
  for (const WitnessedCommit& commit : commits_) {
    if (is_binding(commit, record)) last_lsn = std::max(last_lsn, commit.position.lsn);
  }
  return last_lsn;
}

}  // namespace holdfast
