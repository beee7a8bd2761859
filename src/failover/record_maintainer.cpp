#include "failover/record_maintainer.h"

#include <algorithm>

namespace holdfast {

RecordMaintainer::RecordMaintainer(NodeContext& context, const ReplicaResources& resources,
                                   PairRegister& pair_register, const PeerMonitor& peers)
    : context_(context),
      resources_(resources),
      register_(pair_register),
      peers_(peers),
      task_(context.scheduler.start_task([this] { maintain_record(); })) {}

void RecordMaintainer::maintain_record() {
  while (true) {
    context_.scheduler.sleep_for(context_.timeouts.tick);
    register_.propose_records(
        [this](const Configuration& current) { return make_late_exit_record(current); });
    const Configuration& record = register_.get_record();
    const bool is_renewal_due = (record.primary == context_.self || record.is_replica()) &&
                                register_.has_discontinuous_voter();
    const bool is_due =
        is_renewal_due || (register_.is_proposed_as_member() && !has_running_member());
    if (!is_due || record.is_deleted || register_.get_quorum_state() != QuorumState::kReachable)
      continue;
    context_.record_mark(is_renewal_due ? CoverageMark::kContinuityRenewed
                                        : CoverageMark::kAbandonedProposalFound);
    register_.propose_records([record_id = record.get_id()](const Configuration& current) {
      return current.get_id() == record_id ? std::optional(current) : std::nullopt;
    });
  }
}

bool RecordMaintainer::has_running_member() const {
  const Configuration& record = register_.get_record();
  const auto is_member = [&](const Member& node) {
    return node == record.primary || node == record.get_mirror();
  };
  return is_member(context_.self) ||
         std::ranges::any_of(peers_.get_live_statuses(), is_member, &PeerStatus::member);
}

bool RecordMaintainer::has_unrecorded_exit(const std::optional<Member>& member) const {
  const Incarnation incarnation =
      register_.get_voter().get_store().get_current().exited_incarnation;
  return member && incarnation != Incarnation{} &&
         *member == Member{context_.self.node_name, incarnation} &&
         member->resources != ExclusiveResources{};
}

std::optional<Configuration> RecordMaintainer::make_late_exit_record(
    const Configuration& record) const {
  const bool was_primary = has_unrecorded_exit(record.primary);
  if (record.is_deleted || (!was_primary && !has_unrecorded_exit(record.get_mirror())))
    return std::nullopt;
  Configuration next = record;
  (was_primary ? next.primary : next.standby ? *next.standby : *next.candidate).resources = {};
  return next;
}

void RecordMaintainer::record_exit(TimePoint deadline) {
  task_ = {};
  register_.propose_records(
      [this](const Configuration& current) {
        const bool has_quorum = register_.get_quorum_state() == QuorumState::kReachable;
        return has_quorum ? make_exit_record(current) : std::nullopt;
      },
      deadline);
  if (const std::optional<Configuration> record = make_exit_record(register_.get_record())) {
    context_.logger.warn("no quorum of the voters has confirmed the last position, {}",
                         format_position(record->start_position));
    register_.get_voter().get_store().set_exited_incarnation(context_.self.incarnation);
    register_.get_voter().sync_state(context_.loop.get_time() + context_.timeouts.failure);
  }
}

// A mirror that has stopped following may have proposed a takeover. Its next ballot either prevents
// that takeover, or completes it, after which this node is the primary of `record`.
std::optional<Configuration> RecordMaintainer::make_exit_record(Configuration record) const {
  std::optional<Member>& mirror = record.standby ? record.standby : record.candidate;
  const bool is_primary = record.primary == context_.self;
  if (record.is_deleted ||
      (!is_primary && (mirror != context_.self || resources_.get_receiver() != nullptr)))
    return std::nullopt;
  Member& self = is_primary ? record.primary : *mirror;
  if (self.resources == ExclusiveResources{}) return std::nullopt;
  self.resources = {};
  // A published commit is a WAL entry that both members have synced.
  if (is_primary && record.standby && resources_.get_primary() != nullptr) {
    record.start_position.lsn = std::max(record.start_position.lsn,
                                         resources_.get_data()->get_state()->get_published_lsn());
  }
  return record;
}

}  // namespace holdfast
