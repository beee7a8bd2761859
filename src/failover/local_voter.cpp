#include "failover/local_voter.h"

#include <algorithm>
#include <utility>

namespace holdfast {

LocalVoter::LocalVoter(NodeContext& context, ContinuityMemory& memory, PairId pair_id,
                       Handlers handlers)
    : context_(context),
      pair_id_(pair_id),
      handlers_(std::move(handlers)),
      store_(context, memory, pair_id, [this] { handle_sync(); }) {}

void LocalVoter::complete_inspection(NodeInspection& inspection) const {
  const VoterState& state = get_state();
  inspection.status.configuration = state.record;
  inspection.is_empty_voter = state.is_empty();
  if (state.accepted_proposal) inspection.accepted_record = state.accepted_proposal->successor;
  inspection.witnessed_commits.push_back(
      make_voter_commit(state.record.data_id, get_last_commit(), context_.self.node_name));
}

void LocalVoter::adopt_record(const Configuration& record) {
  if (record.pair_id != pair_id_) throw DecodeError("the record belongs to another pair");
  if (has_record() && record.get_id() <= get_state().record.get_id()) return;
  if (const std::optional<std::string> error = find_record_error(record)) throw DecodeError(*error);
  VoterState state = get_state();
  apply_record(state, record, context_.self.node_name, context_.self.continuity_id);
  // The sync waits for the next tick, so that it does not delay a vote which follows at once.
  store_.set_state(std::move(state));
  handlers_.on_record_changed();
}

void LocalVoter::advance_last_commit(Position position, const EpochHistory& history) {
  const Position last_commit = get_last_commit();
  if (position.epoch < last_commit.epoch) return;
  if (position.epoch > last_commit.epoch) {
    // A replica follows the other site, whichever commits it had as a source.
    const Configuration& record = get_state().record;
    const LogDescription log{.history = history, .end_position = position};
    if (!record.is_replica() && is_binding({record.data_id, last_commit}, record) &&
        log.lacks_position(last_commit)) {
      return;
    }
  }
  if (position.epoch > last_commit.epoch || commit_history_.epoch_starts.empty())
    commit_history_ = history;
  store_.advance_last_commit(position);
}

void LocalVoter::sync_state(TimePoint deadline) {
  const std::uint64_t sequence_number = store_.get_current().sequence_number;
  store_.request_sync();
  while (store_.get_synced().sequence_number < sequence_number &&
         synced_.wait_until_deadline(deadline)) {
  }
}

void LocalVoter::accept_subscription(const VoterSubscription& subscription,
                                     std::unique_ptr<PeerChannel> channel) {
  Sender& sender = senders_.emplace_back(subscription, std::move(channel));
  sender.channel->set_handlers({.on_message = [this, &sender](std::string_view message) {
    handle_request(sender, decode_value<VoterRequest>(message));
  }});
  send_reply(sender, make_reply(sender));
}

void LocalVoter::handle_tick() {
  senders_.remove_if([&](const Sender& sender) {
    return !sender.channel->is_open() ||
           sender.channel->get_silence() > context_.timeouts.voter_silence;
  });
  if (!has_record()) return;
  // The log of a data node shows its commits.
  if (context_.loop.get_time() >= next_progress_time_ &&
      !get_state().record.has_data_node(context_.self.node_name)) {
    next_progress_time_ = context_.loop.get_time() + context_.options.progress_interval;
    store_.include_last_commit();
  }
  store_.request_sync();
}

void LocalVoter::handle_request(Sender& sender, const VoterRequest& request) {
  sender.record_id = request.record_id;
  sender.request_time = context_.loop.get_time();
  sender.delay_time = sender.request_time - request.time_since_delay;
  if (request.record) adopt_record(*request.record);
  advance_last_commit(request.last_commit, request.commit_history);
  if (request.witness_generation.is_later_than(witness_generation_, get_state().record.epoch))
    witness_generation_ = request.witness_generation;
  const Configuration& record = get_state().record;
  const bool is_member = record.standby ? record.has_member(context_.self.node_name)
                                        : record.primary.node_name == context_.self.node_name;
  store_.advance_generation(is_member ? request.member_generation : request.witness_generation);
  if (request.syncs_last_commit && has_record()) {
    sender.awaited_commit = request.last_commit;
    store_.include_last_commit();
    store_.request_sync();
  }
  if (request.vote_request && has_record() && !is_clone(sender)) {
    VoterState state = get_state();
    const bool has_changed = apply_vote_request(state, *request.vote_request);
    if (has_changed) store_.set_state(std::move(state));
    // A repeated request must not postpone the vote.
    if (has_changed || !sender.vote_sequence_number)
      sender.vote_sequence_number = store_.get_current().sequence_number;
    store_.request_sync();
  }
  VoterReply reply = make_reply(sender);
  reply.request_time = request.send_time;
  reply.padding = request.padding;
  send_reply(sender, reply);
  send_vote_if_due(sender);
}

// A clone of a disk has every stored id of the original, but not its continuity memory.
bool LocalVoter::is_clone(const Sender& sender) const {
  const Voter* voter = get_state().record.find_voter(sender.identity.node_name);
  if (voter == nullptr || voter->continuity_id == sender.identity.continuity_id) return false;
  return std::ranges::any_of(senders_, [&](const Sender& other) {
    return other.identity.continuity_id == voter->continuity_id && other.channel->is_open();
  });
}

VoterReply LocalVoter::make_reply(const Sender& sender) const {
  VoterReply reply{
      .node_name = context_.self.node_name,
      .condition = {context_.self.continuity_id, !has_record() || get_state().is_empty()},
      .offered_id = get_offered_id(),
      .is_disk_working = store_.is_disk_working(),
      .is_sender_rejected = is_clone(sender),
      .last_commit = get_last_commit(),
      .synced_commit = store_.get_synced().last_commit,
      .synced_generation = store_.get_synced().generation};
  if (has_record()) reply.record_id = get_state().record.get_id();
  if (reply.record_id > sender.record_id) reply.record = get_state().record;
  const std::optional<Proposal>& accepted = get_state().accepted_proposal;
  reply.is_sender_proposed = accepted && accepted->successor.has_member(sender.identity.node_name);
  for (const Sender& other : senders_) {
    const bool is_overdue = !other.record_id || context_.clock.get_time_since(other.request_time) >=
                                                    context_.timeouts.overdue_echo;
    reply.times_since_delay[other.identity.node_name] =
        is_overdue ? Duration{} : context_.loop.get_time() - other.delay_time;
  }
  return reply;
}

void LocalVoter::send_reply(const Sender& sender, const VoterReply& reply) const {
  if (sender.channel) {
    sender.channel->send_message(encode_value(reply));
  } else {
    handlers_.on_own_reply(reply);
  }
}

void LocalVoter::send_vote_if_due(Sender& sender) {
  const StoredVoter& synced = store_.get_synced();
  if (!sender.vote_sequence_number || *sender.vote_sequence_number > synced.sequence_number) return;
  sender.vote_sequence_number.reset();
  VoterReply reply = make_reply(sender);
  reply.vote = {context_.self.continuity_id, synced.state};
  send_reply(sender, reply);
}

void LocalVoter::handle_sync() {
  const bool has_new_id = std::exchange(announced_id_, get_offered_id()) != get_offered_id();
  for (Sender& sender : senders_) {
    send_vote_if_due(sender);
    if (has_new_id) send_reply(sender, make_reply(sender));
    if (sender.awaited_commit && *sender.awaited_commit <= store_.get_synced().last_commit) {
      sender.awaited_commit.reset();
      VoterReply reply = make_reply(sender);
      reply.confirms_commit = true;
      send_reply(sender, reply);
    }
  }
  send_vote_if_due(own_sender_);
  synced_.notify_all();
}

}  // namespace holdfast
