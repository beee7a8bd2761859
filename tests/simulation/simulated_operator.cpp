#include "simulation/simulated_operator.h"

#include <chrono>
#include <optional>

#include "common/encoding.h"
#include "protocol/handshake.h"
#include "replication/peer_messages.h"

namespace holdfast::testing {

AdminReply SimulatedOperator::send_request(const SimulatedNode& node, const AdminRequest& request) {
  AdminError no_reply{"no reply"};
  if (!node.is_running()) return no_reply;
  std::optional<AdminReply> reply;
  Signal finished(world_.scheduler);
  const auto finish_call = [&](AdminReply result) {
    if (!reply) reply = std::move(result);
    finished.notify_all();
  };
  const std::unique_ptr<Connection> connection = authenticate_connection(
      network_->connect_to(node.get_peer_address()), HandshakeRole::kInitiator,
      {.cluster_secret = kClusterSecret, .purpose = ConnectionPurpose::kReplication}, world_.clock,
      world_.random, {});
  connection->set_max_message_size(std::size_t{1} << 20);
  connection->set_handlers(
      {.on_message =
           [&](std::string_view message) { finish_call(decode_value<AdminReply>(message)); },
       .on_closed = [&](CloseReason) { finish_call(no_reply); }});
  connection->send_message(encode_value(PeerRequest{pair_.get_first_record().pair_id, request}));
  finished.wait_until_deadline(world_.clock.get_time() + std::chrono::seconds(4));
  return reply.value_or(no_reply);
}

void SimulatedOperator::confirm_recovery() {
  world_.write_log(kHost, "confirms the recovery");
  for (const auto& node : pair_.nodes) send_request(*node, RecoveryConfirmation{});
}

PromotionPlan SimulatedOperator::plan_promotion(PromotionInput input, Epoch fencing_epoch) {
  const EtcdCopy copy = world_.etcd.is_down ? EtcdCopy{} : world_.etcd.copy;
  input.known_record = copy.record.pair_id == kPairId ? copy.record : pair_.get_first_record();
  input.witnessed_commits = {{copy.record.data_id, copy.last_commit, "etcd"}};
  for (const SimulatedNode* node : pair_.list_voters()) {
    const AdminReply reply = send_request(*node, InspectionRequest{fencing_epoch});
    if (const auto* inspection = std::get_if<NodeInspection>(&reply))
      input.inspections.push_back(*inspection);
  }
  return plan_forced_promotion(input, world_.random);
}

PromotionPlan SimulatedOperator::force_promotion(PromotionInput input) {
  for (const auto& node : pair_.nodes) {
    if (!node->is_running()) input.fenced_node_names.push_back(node->get_name());
  }
  PromotionPlan plan = plan_promotion(input);
  if (plan.is_executable()) plan = plan_promotion(input, plan.record.forced_epoch);
  if (!plan.is_executable()) return plan;
  world_.write_log(kHost, "promotes " + plan.record.primary.node_name);
  for (const SimulatedNode* node : pair_.list_voters())
    send_request(*node, InstallRecordRequest{plan.record});
  if (!world_.etcd.is_down) world_.etcd.copy = {plan.record};
  return plan;
}

}  // namespace holdfast::testing
