#include "replication/site_receiver.h"

#include <utility>

namespace holdfast {
namespace {

constexpr Duration kSyncInterval = std::chrono::milliseconds(100);
// Shorter than kSiteSilenceTimeout, because the source's pair has other nodes.
constexpr Duration kMaxSourceSilence = std::chrono::seconds(1);

}  // namespace

std::optional<SiteConnection> connect_to_site_source(NodeContext& context,
                                                     const std::string& address, PairId pair_id,
                                                     const std::function<bool()>& is_cancelled) {
  std::optional<SiteOffer> offer;
  std::unique_ptr<PeerChannel> channel = PeerChannel::connect_to_address(
      context, address, {pair_id, SiteRequest{context.options.pair_id}});
  channel->set_handlers({.on_message = [&](std::string_view message) {
    offer = decode_value<SiteOffer>(message);
    context.role_event.notify_all();
  }});
  context.role_event.wait_until([&] {
    return offer || is_cancelled() || !channel->is_open() ||
           channel->get_silence() > kSiteSilenceTimeout;
  });
  channel->set_handlers({.on_message = [](std::string_view) {}});
  if (!offer) return std::nullopt;
  return SiteConnection{std::move(*offer), std::move(channel)};
}

SiteReceiver::SiteReceiver(NodeContext& context, LocalData& data,
                           std::unique_ptr<PeerChannel> channel)
    : context_(context), data_(data), channel_(std::move(channel)) {
  channel_->set_handlers(
      {.on_message = [this](std::string_view message) { receive_batch(message); }});
  send_acknowledgement();
}

void SiteReceiver::handle_tick() {
  send_acknowledgement();
  if (const TimePoint now = context_.loop.get_time(); now - sync_time_ >= kSyncInterval) {
    sync_time_ = now;
    data_.get_log().request_sync();
  }
}

bool SiteReceiver::is_exhausted() const {
  return is_source_outdated_ || !channel_->is_open() || channel_->get_silence() > kMaxSourceSilence;
}

std::optional<WallTime> SiteReceiver::get_complete_time() const {
  return is_exhausted() ? std::nullopt : complete_time_;
}

void SiteReceiver::receive_batch(std::string_view message) {
  const auto batch = decode_value<SiteBatch>(message);
  for (const std::string_view bytes : batch.frames) data_.receive_frame(bytes);
  data_.advance_stable_lsn(data_.get_log().get_end_lsn());
  data_.advance_published_lsn(batch.published_lsn);
  data_.get_cache_warmer().apply_records(batch.residency_records);
  if (batch.is_at_end) {
    complete_time_ = batch.log_complete_time;
    is_source_outdated_ = !complete_time_;
  }
  acknowledgement_.received_byte_count += message.size();
  if (!batch.is_at_end) send_acknowledgement();
}

void SiteReceiver::send_acknowledgement() {
  acknowledgement_.end_position = data_.get_log().get_end_position();
  // Not the durable LSN, because a node that is slightly behind may replace this one.
  acknowledgement_.needed_lsn = data_.get_log().get_description().checkpoint_lsn;
  acknowledgement_.is_congested = data_.is_congested();
  acknowledgement_.needs_residency_report = data_.get_cache_warmer().needs_report();
  channel_->send_message(encode_value(acknowledgement_));
}

}  // namespace holdfast
