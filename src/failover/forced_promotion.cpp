#include "failover/forced_promotion.h"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>

#include "failover/transitions.h"

namespace holdfast {
namespace {

// Without a current record, an absent node may have seen any number of epochs that the others have
// not. Logs and clients order primaries by epoch, so the new one must exceed those too.
constexpr std::uint64_t kUnseenEpochAllowance = 1'000'000;

void check_node(const std::optional<Configuration>& record, const NodeInspection& inspection) {
  const PeerStatus& node = inspection.status;
  const auto refuse = [&](std::string_view cause) {
    throw std::runtime_error(
        fmt::format("cannot promote: node {} {}", node.member.node_name, cause));
  };
  // Such a node may be repeating a write, and rejects answers from an etcd with a lower Raft term.
  if (node.configuration && (!record || node.configuration->configuration.epoch > record->epoch)) {
    refuse("still uses a record that etcd has lost; restart every node of the pair first");
  }
  if (node.is_primary) refuse("is a running primary");
  if (inspection.hears_primary) refuse("hears from a running primary");
  if (record && record->standby == node.member) refuse("is the standby, and takes over by itself");
  if (node.log.condition == DataCondition::kClosed) refuse("is still opening its data; retry");
}

const PeerStatus& find_longest_log(const std::optional<Configuration>& record,
                                   const std::vector<NodeInspection>& inspections) {
  const PeerStatus* longest = nullptr;
  for (const NodeInspection& inspection : inspections) {
    const PeerStatus& node = inspection.status;
    if (node.log.condition != DataCondition::kIntact) continue;
    const DataId expected_id =
        record ? record->data_id : (longest != nullptr ? *longest : node).log.data_id;
    if (node.log.data_id != expected_id) {
      throw std::runtime_error(fmt::format(
          "cannot promote: node {} has data id {}, but the pair's is {}; stop that node",
          node.member.node_name, to_integer(node.log.data_id), to_integer(expected_id)));
    }
    if (longest == nullptr || node.log.end_position > longest->log.end_position) longest = &node;
  }
  if (longest == nullptr) {
    throw std::runtime_error(
        "cannot promote: no running node has intact data; start one that has, or restore a backup");
  }
  return *longest;
}

struct Settlement {
  // Commit records up to here become published. Zero leaves those that the log itself publishes.
  Lsn published_lsn{};
  LossRisk loss_risk = LossRisk::kUnknown;
};

// A commit record at the end of the log is published only if no later epoch can have voided it,
// because its transaction may then have been refused.
Settlement settle_commits(const Configuration& record, const PeerStatus& node) {
  const LogDescription& log = node.log;
  if (log.end_position.epoch < record.start_position.epoch) return {{}, LossRisk::kBeforeRecord};
  if (!record.standby) {
    return {record.published_lsn, log.end_position.lsn >= record.published_lsn
                                      ? LossRisk::kNone
                                      : LossRisk::kBeforeRecord};
  }
  if (log.end_position < record.start_position)
    return {log.end_position.lsn, LossRisk::kBeforeRecord};
  const std::string& name = node.member.node_name;
  const bool is_member = name == record.primary.node_name || name == record.standby->node_name;
  return {log.end_position.lsn, is_member ? LossRisk::kOnlyIfDiskIsOld : LossRisk::kAfterRecord};
}

}  // namespace

PromotionPlan plan_forced_promotion(const std::optional<Configuration>& record,
                                    const std::vector<NodeInspection>& inspections,
                                    std::size_t absent_node_count) {
  for (const NodeInspection& inspection : inspections) check_node(record, inspection);
  const PeerStatus& node = find_longest_log(record, inspections);
  const Position end_position = node.log.end_position;

  Configuration previous{.data_id = node.log.data_id};
  Settlement settlement;
  if (record && record->epoch >= end_position.epoch) {
    previous.epoch = record->epoch;
    settlement = settle_commits(*record, node);
  } else {
    previous.epoch = Epoch{to_integer(end_position.epoch) + kUnseenEpochAllowance};
    const auto is_intact = [](const NodeInspection& inspection) {
      return inspection.status.log.condition == DataCondition::kIntact;
    };
    if (absent_node_count == 0 && std::ranges::all_of(inspections, is_intact)) {
      settlement = {end_position.lsn, LossRisk::kOnlyIfDiskIsOld};
    }
  }
  // No incarnation is named, so the node acts as a restarted member.
  Configuration next = make_solo_configuration(previous, {node.member.node_name}, end_position,
                                               settlement.published_lsn);
  next.forced_epoch = next.epoch;
  return {next, settlement.loss_risk};
}

}  // namespace holdfast
