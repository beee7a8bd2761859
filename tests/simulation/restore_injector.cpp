#include "simulation/restore_injector.h"

namespace holdfast::testing {

using std::chrono::milliseconds;
using std::chrono::seconds;

void RestoreInjector::take_snapshot() {
  Snapshot& snapshot = snapshots_.emplace_back(Snapshot{world_.etcd.copy});
  for (const SimulatedNode* node : pair_.list_voters())
    snapshot.disks.push_back(node->disk_content);
}

void RestoreInjector::restore_snapshots() {
  const std::vector<SimulatedNode*> voters = pair_.list_voters();
  if (world_.random.generate_bool(0.3)) {
    for (const auto& node : pair_.nodes) node->start_shutdown();
    world_.scheduler.sleep_for(seconds(1));
  }
  stop_nodes();
  take_snapshot();
  if (world_.random.generate_bool(0.5)) {
    world_.write_log("faults", "etcd is restored");
    world_.etcd.copy = choose_snapshot().etcd;
  }
  for (std::size_t index = 0; index < voters.size(); ++index) {
    if (world_.random.generate_bool(0.3)) continue;
    world_.write_log("faults", "the disk of " + voters[index]->get_name() + " is restored");
    voters[index]->disk_content = choose_snapshot().disks[index];
  }
  start_nodes();
  if (pair_.has_primary() || promote_without_loss()) return;

  world_.write_log("faults", "the current disks return");
  stop_nodes();
  for (std::size_t index = 0; index < voters.size(); ++index) {
    voters[index]->disk_content = snapshots_.back().disks[index];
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

// Several voters may then lose both their memory and their disk, which only witnesses can detect.
void RestoreInjector::stop_nodes() {
  const double reboot_probability = world_.random.generate_bool(0.5) ? 1 : 0.5;
  for (SimulatedNode* node : pair_.list_voters()) {
    world_.random.generate_bool(reboot_probability) ? node->cut_power() : node->kill_process();
  }
  world_.records.forget_records();
  world_.scheduler.sleep_for(milliseconds(100));
}

void RestoreInjector::start_nodes() {
  for (SimulatedNode* node : pair_.list_voters()) {
    node->start_process();
    world_.scheduler.sleep_for(world_.generate_duration(milliseconds(1), milliseconds(300)));
  }
  world_.scheduler.sleep_for(seconds(3));
}

// Returns false, and changes nothing, if the command reports that commits are lost.
bool RestoreInjector::promote_without_loss() {
  const PromotionPlan plan = operator_.plan_promotion();
  if (plan.lost_commit || plan.loss_risk == LossRisk::kBeforeRecord) return false;
  // The clients have reported every acknowledged commit.
  operator_.force_promotion({.in_doubt_choice = InDoubtChoice::kDiscard});
  return true;
}

}  // namespace holdfast::testing
