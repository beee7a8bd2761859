#include "failover/voter_link.h"

#include <fmt/format.h>

#include <utility>

namespace holdfast {

VoterLink::VoterLink(NodeContext& context, PairId pair_id, const Voter& voter,
                     std::function<void(const VoterReply&)> on_reply)
    : context_(context),
      node_name_(voter.node_name),
      on_reply_(std::move(on_reply)),
      record_address_(voter.peer_address),
      hinted_address_(voter.peer_address),
      known_address_(voter.peer_address),
      working_time_(context.loop.get_time()),
      delay_time_(working_time_),
      subscription_(context, voter.node_name,
                    {.make_request = [this, pair_id] { return start_attempt(pair_id); },
                     .on_message =
                         [this](std::string_view message) {
                           handle_reply(decode_value<VoterReply>(message));
                         },
                     .on_closed = [](CloseReason) {}}) {}

void VoterLink::set_addresses(const std::string& record_address,
                              const std::string& hinted_address) {
  if (record_address != record_address_) known_address_ = record_address_ = record_address;
  hinted_address_ = hinted_address;
}

PeerRequest VoterLink::start_attempt(PairId pair_id) {
  attempted_address_ = attempted_address_ == record_address_ ? hinted_address_ : record_address_;
  context_.peer_addresses[node_name_] = attempted_address_;
  return {pair_id, VoterSubscription{context_.self.node_name, context_.self.continuity_id}};
}

void VoterLink::send_request(VoterRequest request, const Configuration& record) {
  if (!is_established() || !last_reply_) return;
  if (last_reply_->record_id < record.get_id()) request.record = record;
  if (last_reply_->last_commit.epoch >= request.last_commit.epoch) request.commit_history = {};
  request.time_since_delay = context_.loop.get_time() - delay_time_;
  subscription_.send_message(encode_value(request));
}

void VoterLink::handle_tick() {
  subscription_.handle_tick();
  if (is_echo_overdue()) delay_time_ = context_.loop.get_time();
}

bool VoterLink::is_reachable(Duration max_age) const {
  return is_established() && echo_time_ && last_reply_->is_disk_working &&
         last_reply_->offered_id != ContinuityId{} && !last_reply_->is_sender_rejected &&
         get_silence() <= max_age;
}

bool VoterLink::is_echo_overdue() const {
  return !echo_time_ ||
         context_.clock.get_time_since(*echo_time_) >= context_.timeouts.overdue_echo;
}

void VoterLink::handle_reply(VoterReply reply) {
  // Otherwise one node could count as two voters.
  if (reply.node_name != node_name_) {
    throw DecodeError(fmt::format(R"(the address of node "{}" is answered by node "{}")",
                                  node_name_, reply.node_name));
  }
  const TimePoint now = context_.loop.get_time();
  known_address_ = attempted_address_;
  if (reply.request_time) {
    if (reply.is_disk_working) working_time_ = now;
    echo_time_ = reply.request_time;
    // A pause of this process adds up to two ticks, and is no fault of its link.
    if (context_.clock.get_time_since(*echo_time_) >= 3 * context_.timeouts.tick) delay_time_ = now;
  }
  last_reply_ = std::move(reply);
  on_reply_(*last_reply_);
}

}  // namespace holdfast
