#include "failover/pair_register.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "failover/peer_status.h"

namespace holdfast {

PairRegister::PairRegister(NodeContext& context, ContinuityMemory& memory, PairId pair_id,
                           const AddressHints& address_hints,
                           std::function<void()> on_record_changed)
    : context_(context),
      address_hints_(address_hints),
      on_record_changed_(std::move(on_record_changed)),
      proposer_(context.random.generate_value<std::uint64_t>() | 1),
      request_timer_(context.loop,
                     [this] {
                       update_links();
                       send_requests(make_request());
                     }),
      voter_(context, memory, pair_id,
             {.on_record_changed = [this] { handle_record_change(); },
              .on_own_reply = [this](const VoterReply& reply) { handle_reply(reply); }}) {}

void PairRegister::attach_replica(NodeContext& replica) {
  replica_ = &replica;
  update_links();
}

void PairRegister::detach_replica() {
  detached_member_ = std::exchange(replica_, nullptr)->self;
  polling_end_time_ = context_.loop.get_time() + context_.timeouts.record_delivery;
}

void PairRegister::handle_tick() {
  update_generation();
  voter_.handle_tick();
  update_links();
  for (auto& [node_name, link] : links_) link.handle_tick();
  // Without a spare, the replies also measure the members' links.
  const Duration interval = get_record().has_spare() ? context_.timeouts.voter_poll_interval
                                                     : context_.timeouts.status_interval;
  if (!links_.empty() && context_.loop.get_time() - request_time_ > interval)
    send_requests(make_request());
  changed_.notify_all();
}

void PairRegister::update_generation() {
  const Configuration& record = get_record();
  if (replica_ == nullptr || record.primary != replica_->self || record.is_replica() ||
      record.is_deleted) {
    return generation_rule_.reset();
  }
  const TimePoint now = context_.loop.get_time();
  if (!generation_rule_ || generation_rule_->get_member_generation().epoch != record.epoch)
    generation_rule_.emplace(context_.timeouts, record.epoch, now);
  VoterStore& store = voter_.get_store();
  GenerationRule::Input input{
      .member_number = store.get_synced().generation.get_number(record.epoch),
      .witness_number = generation_rule_->get_member_generation().number};
  if (record.standby) {
    const auto link = links_.find(record.standby->node_name);
    if (link == links_.end() || !link->second.get_last_reply()) {
      input.member_number = 0;
    } else {
      const DiskGeneration& generation = link->second.get_last_reply()->synced_generation;
      input.member_number = std::min(input.member_number, generation.get_number(record.epoch));
    }
  }
  for (const auto& [standby_name, witnesses] : list_generation_witnesses()) {
    input.witness_number = std::min(input.witness_number, witnesses.number);
    input.witness_silence = std::max(input.witness_silence, witnesses.silence);
  }
  if (!generation_rule_->handle_tick(input, now)) return;
  store.advance_generation(generation_rule_->get_member_generation());
  request_timer_.start_soon();
}

std::map<std::string, GenerationWitnesses> PairRegister::list_generation_witnesses() const {
  const Configuration& record = get_record();
  std::map<std::string, GenerationWitnesses> witnesses_by_standby;
  for (const Voter& standby : record.voters) {
    if (record.standby ? standby.node_name != record.standby->node_name
                       : standby.is_arbiter || standby.node_name == record.primary.node_name)
      continue;
    GenerationWitnesses& witnesses = witnesses_by_standby[standby.node_name];
    for (const auto& [node_name, link] : links_) {
      if (node_name == record.primary.node_name || node_name == standby.node_name) continue;
      const std::optional<VoterReply>& reply = link.get_last_reply();
      witnesses.silence = std::min(witnesses.silence, link.get_silence());
      if (!reply || reply->offered_id == ContinuityId{}) ++witnesses.unheard_count;
      if (reply) {
        witnesses.number =
            std::max(witnesses.number, reply->synced_generation.get_number(record.epoch));
      }
    }
  }
  return witnesses_by_standby;
}

void PairRegister::update_links() {
  if (replica_ == nullptr && context_.loop.get_time() >= polling_end_time_) return links_.clear();
  const Configuration& record = get_record();
  // A voter that was removed is told so first.
  std::erase_if(links_, [&](const auto& entry) {
    const std::optional<VoterReply>& reply = entry.second.get_last_reply();
    return record.find_voter(entry.first) == nullptr &&
           (!reply || reply->record_id >= record.get_id() ||
            entry.second.get_silence() > context_.timeouts.record_delivery);
  });
  for (const Voter& voter : record.voters) {
    if (voter.node_name == context_.self.node_name) continue;
    VoterLink& link = links_
                          .try_emplace(voter.node_name, context_, record.pair_id, voter,
                                       [this](const VoterReply& reply) { handle_reply(reply); })
                          .first->second;
    const auto hint = address_hints_.find(voter.node_name);
    link.set_addresses(voter.peer_address,
                       hint != address_hints_.end() ? hint->second : voter.peer_address);
  }
  update_replica_addresses();
}

void PairRegister::update_replica_addresses() {
  if (replica_ == nullptr) return;
  for (const Voter& voter : get_record().voters) {
    const auto link = links_.find(voter.node_name);
    replica_->peer_addresses[voter.node_name] =
        link != links_.end() ? link->second.get_address() : voter.peer_address;
  }
}

VoterConditions PairRegister::list_reachable_voters(Duration max_age) const {
  VoterConditions conditions;
  if (voter_.is_disk_working() && voter_.get_offered_id() != ContinuityId{})
    conditions[context_.self.node_name] = {context_.self.continuity_id,
                                           voter_.get_state().is_empty()};
  for (const auto& [node_name, link] : links_) {
    if (link.is_reachable(max_age)) conditions[node_name] = link.get_last_reply()->condition;
  }
  return conditions;
}

bool PairRegister::has_quorum(Duration max_age) const {
  return is_quorum(get_record(), list_reachable_voters(max_age), rule_);
}

QuorumState PairRegister::get_quorum_state() const {
  const auto rejects_this_node = [](const auto& entry) {
    const std::optional<VoterReply>& reply = entry.second.get_last_reply();
    return entry.second.is_established() && reply && reply->is_sender_rejected;
  };
  if (std::ranges::any_of(links_, rejects_this_node)) return QuorumState::kRejected;
  const VoterConditions conditions = list_reachable_voters(context_.timeouts.voter_silence);
  if (is_quorum(get_record(), conditions, rule_)) return QuorumState::kReachable;
  return is_quorum(get_record(), conditions, QuorumRule::kConfirmedDisks)
             ? QuorumState::kUnconfirmedMajority
             : QuorumState::kUnreachable;
}

bool PairRegister::would_lose_quorum(const Configuration& successor) const {
  return has_quorum(context_.timeouts.voter_silence) &&
         !is_quorum(complete_successor(successor),
                    list_reachable_voters(context_.timeouts.voter_silence));
}

std::vector<VoterStatus> PairRegister::list_voters() const {
  const VoterConditions conditions = list_reachable_voters(context_.timeouts.voter_silence);
  std::vector<VoterStatus> statuses;
  for (const Voter& voter : get_record().voters) {
    VoterStatus& status = statuses.emplace_back(voter.node_name, voter.is_arbiter,
                                                conditions.contains(voter.node_name));
    if (voter.node_name == context_.self.node_name) {
      status.has_record = true;
      status.is_continuous = voter.continuity_id == context_.self.continuity_id;
    } else if (const auto link = links_.find(voter.node_name);
               link != links_.end() && link->second.get_last_reply()) {
      const VoterReply& reply = *link->second.get_last_reply();
      status.has_record = reply.record_id == get_record().get_id();
      status.is_continuous = voter.continuity_id == reply.condition.continuity_id;
    }
  }
  return statuses;
}

bool PairRegister::has_discontinuous_voter() const {
  return std::ranges::any_of(list_voters(), [](const VoterStatus& voter) {
    return voter.is_reachable && !voter.is_continuous;
  });
}

bool PairRegister::is_proposed_as_member() const {
  const std::optional<Proposal>& accepted = voter_.get_state().accepted_proposal;
  return (accepted && accepted->successor.has_member(context_.self.node_name)) ||
         std::ranges::any_of(links_, [&](const auto& entry) {
           const std::optional<VoterReply>& reply = entry.second.get_last_reply();
           return reply && reply->is_sender_proposed && reply->record_id == get_record().get_id();
         });
}

void PairRegister::confirm_disks() {
  rule_ = QuorumRule::kConfirmedDisks;
  confirmed_ids_ = {{context_.self.node_name, context_.self.continuity_id}};
  for (const auto& [node_name, link] : links_) {
    if (link.is_established() && link.get_last_reply())
      confirmed_ids_[node_name] = link.get_last_reply()->condition.continuity_id;
  }
}

bool PairRegister::was_confirmed(const std::string& node_name, ContinuityId continuity_id) const {
  const auto entry = confirmed_ids_.find(node_name);
  return entry != confirmed_ids_.end() && entry->second == continuity_id;
}

bool PairRegister::check_quorum(Duration max_age) {
  if (has_quorum(max_age)) return true;
  const TimePoint start_time = context_.loop.get_time();
  send_requests(make_request());
  while (!has_quorum(max_age + context_.clock.get_time_since(start_time))) {
    if (context_.clock.get_time_since(start_time) >= context_.timeouts.failure) return false;
    changed_.wait_for_notification();
  }
  return true;
}

void PairRegister::request_padded_replies() {
  VoterRequest request = make_request();
  request.padding.resize(kEchoPaddingSize);
  send_requests(request);
}

bool PairRegister::request_witness(WitnessRequest kind) {
  VoterRequest request = make_request();
  request.syncs_last_commit = true;
  bool is_requested = false;
  for (auto& [node_name, link] : links_) {
    if (get_record().has_member(node_name) || get_record().find_voter(node_name) == nullptr ||
        !link.is_reachable(context_.timeouts.voter_silence)) {
      continue;
    }
    link.send_request(request, get_record());
    is_requested = true;
    if (kind == WitnessRequest::kOneVoter) break;
  }
  return is_requested;
}

bool PairRegister::propose_records(const SuccessorFunction& make_successor, TimePoint deadline) {
  while (std::optional<Configuration> successor = make_successor(get_record())) {
    if (context_.loop.get_time() >= deadline) return false;
    polling_end_time_ = context_.loop.get_time() + context_.timeouts.record_delivery;
    if (is_ballot_running_ || !has_quorum(context_.timeouts.voter_silence)) {
      changed_.wait_for_notification();
    } else {
      run_ballot(complete_successor(std::move(*successor)), deadline);
    }
  }
  return true;
}

// Any id that a voter has reported is safe to name: it precedes all votes on the next successor.
Configuration PairRegister::complete_successor(Configuration successor) const {
  successor.version = get_record().version + 1;
  // `holdfast promote` reports that `start_position` covers the commits before this time.
  if (successor.epoch != get_record().epoch ||
      successor.start_position != get_record().start_position) {
    successor.write_time = std::chrono::floor<std::chrono::seconds>(context_.loop.get_wall_time());
  }
  const VoterConditions conditions = list_reachable_voters(context_.timeouts.voter_silence);
  for (Voter& voter : successor.voters) {
    if (!conditions.contains(voter.node_name)) continue;
    voter.continuity_id = voter.node_name == context_.self.node_name
                              ? voter_.get_offered_id()
                              : links_.at(voter.node_name).get_last_reply()->offered_id;
  }
  return successor;
}

// Returns when the record has changed, at `deadline`, without a quorum, or some time after a
// preemption.
void PairRegister::run_ballot(Configuration successor, TimePoint deadline) {
  const RecordId record_id = get_record().get_id();
  const TimePoint start_time = context_.loop.get_time();
  proposer_.start_ballot(get_record(), std::move(successor),
                         replica_ != nullptr ? std::optional(replica_->self) : std::nullopt, rule_);
  ballot_rule_ = rule_;
  is_ballot_running_ = true;
  const absl::Cleanup end_ballot = [this] {
    is_ballot_running_ = false;
    changed_.notify_all();
  };
  context_.record_mark(CoverageMark::kBallotStarted);
  send_requests(make_request());
  const auto is_decided = [&] { return get_record().get_id() != record_id; };
  changed_.wait_until([&] {
    polling_end_time_ = context_.loop.get_time() + context_.timeouts.record_delivery;
    return is_decided() || proposer_.is_preempted() || context_.loop.get_time() >= deadline ||
           !has_quorum(context_.timeouts.voter_silence) || ballot_rule_ != rule_;
  });
  if (proposer_.get_phase() == Proposer::Phase::kChosen)
    ballot_duration_ =
        std::min(context_.clock.get_time_since(start_time), context_.timeouts.voter_silence);
  if (is_decided() || !proposer_.is_preempted()) return;
  context_.record_mark(CoverageMark::kBallotPreempted);
  // The other ballot gets about as much time to finish as this one has taken.
  const Duration delay =
      std::clamp(context_.loop.get_time() - start_time, context_.timeouts.min_ballot_backoff,
                 context_.timeouts.failure);
  const TimePoint retry_time =
      context_.loop.get_time() + delay +
      Duration(context_.random.generate_value<std::uint64_t>() % (2 * delay.count() + 1));
  while (!is_decided() && changed_.wait_until_deadline(std::min(retry_time, deadline))) {
  }
}

VoterRequest PairRegister::make_request() const {
  VoterRequest request{.record_id = get_record().get_id(),
                       .last_commit = voter_.get_last_commit(),
                       .commit_history = voter_.get_commit_history(),
                       .witness_generation = voter_.get_witness_generation(),
                       .send_time = context_.loop.get_time()};
  if (generation_rule_) {
    request.member_generation = generation_rule_->get_member_generation();
    request.witness_generation = generation_rule_->get_witness_generation();
  }
  if (is_ballot_running_) {
    if (VoteRequest vote_request = proposer_.get_request();
        vote_request.record_id == request.record_id)
      request.vote_request = std::move(vote_request);
  }
  return request;
}

void PairRegister::send_requests(const VoterRequest& request) {
  request_timer_.cancel();
  request_time_ = context_.loop.get_time();
  for (auto& [node_name, link] : links_) link.send_request(request, get_record());
  if (request.vote_request) voter_.handle_own_request(request);
}

void PairRegister::handle_reply(const VoterReply& reply) {
  changed_.notify_all();
  const bool is_confirmed = was_confirmed(reply.node_name, reply.condition.continuity_id);
  if (!is_confirmed && std::exchange(rule_, QuorumRule::kStandard) != QuorumRule::kStandard) {
    context_.logger.warn("the confirmation has lapsed, because node {} has started since",
                         reply.node_name);
  }
  if (reply.record) voter_.adopt_record(*reply.record);
  if (!reply.padding.empty() && replica_ != nullptr) replica_->role_event.notify_all();
  if (replica_ != nullptr && !get_record().has_member(reply.node_name))
    replica_->on_witness(reply.synced_commit);
  if (!reply.vote) {
    // The voter has just connected, or offers another id.
    if (!reply.request_time && !reply.confirms_commit) request_timer_.start_soon();
    return;
  }
  if (ballot_rule_ == QuorumRule::kConfirmedDisks && !is_confirmed) return;
  const Proposer::Phase phase = proposer_.get_phase();
  proposer_.handle_vote(reply.node_name, *reply.vote);
  if (proposer_.get_phase() == phase) return;
  if (proposer_.get_phase() == Proposer::Phase::kChosen) {
    context_.record_mark(CoverageMark::kRecordChosen);
    voter_.adopt_record(proposer_.get_chosen_record());
  } else {
    context_.record_mark(CoverageMark::kBallotPrepared);
    request_timer_.start_soon();
  }
}

void PairRegister::handle_record_change() {
  if (is_quorum(get_record(), list_reachable_voters(context_.timeouts.voter_silence)))
    rule_ = QuorumRule::kStandard;
  request_timer_.start_soon();
  changed_.notify_all();
  update_replica_addresses();
  if (replica_ != nullptr) replica_->role_event.notify_all();
  on_record_changed_();
}

}  // namespace holdfast
