#include "replication/prepared_channel.h"

#include <utility>

namespace holdfast {

void PreparedChannel::handle_tick(const std::string& node_name) {
  if (node_name_ != node_name) {
    node_name_ = node_name;
    channel_.reset();
  }
  const TimePoint now = context_.loop.get_time();
  if (node_name_.empty() || now < next_send_time_) return;
  next_send_time_ = now + context_.timeouts.late_message;
  if (!channel_ || !channel_->is_open() || channel_->has_timed_out()) {
    channel_ = PeerChannel::connect_without_request(context_, node_name_);
    has_answer_ = false;
    channel_->set_handlers({.on_message = [this](std::string_view) { has_answer_ = true; }});
  }
  channel_->send_message({});
}

std::unique_ptr<PeerChannel> PreparedChannel::take_channel(const std::string& node_name) {
  if (node_name != node_name_) return nullptr;
  std::unique_ptr<PeerChannel> channel = std::move(channel_);
  // A connection that is retransmitting may recover later than a new one opens.
  const bool is_working = channel && channel->is_open() && has_answer_ &&
                          channel->get_silence() < context_.timeouts.failure;
  return is_working ? std::move(channel) : nullptr;
}

}  // namespace holdfast
