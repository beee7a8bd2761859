#include "simulation/restore_injector.h"

namespace holdfast::testing {

using std::chrono::milliseconds;
using std::chrono::seconds;

void RestoreInjector::take_snapshot() {
  Snapshot& snapshot = snapshots_.emplace_back(Snapshot{world_.etcd.take_snapshot()});
  for (const auto& node : pair_.nodes) snapshot.disks.push_back(node->disk_content);
}

void RestoreInjector::restore_snapshots() {
  if (world_.random.generate_bool(0.3)) {
    for (const auto& node : pair_.nodes) node->start_shutdown();
    world_.scheduler.sleep_for(seconds(1));
  }
  kill_nodes();
  take_snapshot();
  if (world_.random.generate_bool(0.5)) {
    world_.write_log("faults", "etcd is restored");
    world_.etcd.restore_snapshot(choose_snapshot().etcd);
  }
  for (std::size_t index = 0; index < pair_.nodes.size(); ++index) {
    if (world_.random.generate_bool(0.3)) continue;
    world_.write_log("faults", "the disk of " + pair_.nodes[index]->get_name() + " is restored");
    pair_.nodes[index]->disk_content = choose_snapshot().disks[index];
  }
  start_nodes();
  if (pair_.has_primary() || promote_without_loss()) return;

  world_.write_log("faults", "the current disks return");
  kill_nodes();
  for (std::size_t index = 0; index < pair_.nodes.size(); ++index) {
    pair_.nodes[index]->disk_content = snapshots_.back().disks[index];
  }
  start_nodes();
  if (!pair_.has_primary() && !promote_without_loss()) {
    world_.report_violation("a promotion would lose commits although every disk is current");
  }
}

void RestoreInjector::lose_only_member() {
  SimulatedNode& member =
      *pair_.find_node(world_.random.generate_bool(0.5) ? Role::kPrimary : Role::kStandby);
  for (const auto& node : pair_.nodes) {
    if (node.get() != &member) node->cut_power();
  }
  for (auto count = world_.random.generate_below(4); count > 0; --count) {
    world_.scheduler.sleep_for(world_.generate_duration(seconds(1), seconds(7)));
    member.cut_power();
    member.start_process();
  }
  world_.scheduler.sleep_for(world_.generate_duration(seconds(1), seconds(7)));
  world_.write_log("faults", "the only member loses its disk");
  world_.random.generate_bool(0.5) ? member.kill_process() : member.replace_machine();
  member.disk_content = {};
  start_nodes();
  if (!pair_.has_primary() && !promote_without_loss()) {
    world_.report_violation("a promotion would lose commits that the former member has");
  }
}

const RestoreInjector::Snapshot& RestoreInjector::choose_snapshot() {
  return snapshots_[world_.random.generate_below(snapshots_.size())];
}

// Writes to etcd that are on their way land meanwhile.
void RestoreInjector::kill_nodes() {
  for (const auto& node : pair_.nodes) node->kill_process();
  world_.scheduler.sleep_for(milliseconds(100));
}

void RestoreInjector::start_nodes() {
  for (const auto& node : pair_.nodes) {
    node->start_process();
    world_.scheduler.sleep_for(world_.generate_duration(milliseconds(1), milliseconds(300)));
  }
  world_.scheduler.sleep_for(seconds(3));
}

// Returns false, and changes nothing, if the command reports that commits are lost.
bool RestoreInjector::promote_without_loss() {
  const PromotionPlan plan = pair_.plan_promotion();
  if (plan.lost_commit || plan.loss_risk == LossRisk::kBeforeRecord) return false;
  world_.write_log("faults", "the operator promotes " + plan.record.primary.node_name);
  world_.etcd.write_configuration(plan.record);
  return true;
}

}  // namespace holdfast::testing
