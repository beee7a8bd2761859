#include "replication/stream_receiver.h"

namespace holdfast {
namespace {

// No commit waits for a spare, so it syncs only this often.
constexpr Duration kLazySyncInterval = std::chrono::milliseconds(100);
// The WAL does not announce that it has written its buffer.
constexpr Duration kCongestionPollInterval = std::chrono::milliseconds(1);

}  // namespace

StreamReceiver::StreamReceiver(NodeContext& context, LocalData& data, Member source,
                               std::unique_ptr<PeerChannel> prepared_channel)
    : context_(context),
      data_(data),
      source_(std::move(source)),
      congestion_timer_(context.loop, [this] { send_acknowledgement(); }),
      subscription_(context, source_.node_name,
                    {.make_request = [this] { return make_request(); },
                     .on_message = [this](std::string_view message) { handle_message(message); },
                     .on_closed = [this](CloseReason) { context_.role_event.notify_all(); }},
                    std::move(prepared_channel)) {
  data_.get_log().set_durability_observer([this] { send_acknowledgement(); });
  data_.set_apply_observer([this] { report_readiness_change(); });
}

StreamReceiver::~StreamReceiver() {
  data_.get_log().set_durability_observer(nullptr);
  data_.set_apply_observer(nullptr);
  data_.get_log().request_sync();
}

void StreamReceiver::handle_tick() {
  subscription_.handle_tick();
  if (!has_sent_since_tick_) send_acknowledgement();
  has_sent_since_tick_ = false;
  const TimePoint now = context_.loop.get_time();
  if (!is_mirror_ && now - lazy_sync_time_ >= kLazySyncInterval) {
    lazy_sync_time_ = now;
    data_.get_log().request_sync();
  }
}

PeerRequest StreamReceiver::make_request() {
  acknowledgement_ = {};
  return {context_.options.pair_id,
          StreamRequest{context_.self, source_.incarnation, data_.get_log().get_end_position()}};
}

void StreamReceiver::handle_message(std::string_view message) {
  const auto decoded = decode_value<SourceMessage>(message);
  if (const auto* batch = std::get_if<FrameBatch>(&decoded)) {
    receive_batch(*batch);
  } else {
    is_rejected_ = true;
    context_.role_event.notify_all();
  }
}

void StreamReceiver::receive_batch(const FrameBatch& batch) {
  is_mirror_ = batch.is_mirror;
  reported_silence_ = batch.follower_silence;
  if (is_mirror_) data_.get_log().retain_frames_after({}, batch.retained_lsn);
  for (const std::string_view bytes : batch.frames) {
    const FrameHeader header = data_.receive_frame(bytes);
    if (header.is_durable_only) data_.get_cache_warmer().handle_stream_gap();
    if (header.requires_sync && is_mirror_) data_.get_log().request_sync();
    acknowledgement_.received_byte_count += bytes.size();
  }
  acknowledgement_.echoed_send_time = batch.send_time;
  acknowledgement_.takeover_delay = batch.takeover_delay;
  earliest_takeover_time_ = std::max(
      earliest_takeover_time_,
      context_.loop.get_time() + std::min(batch.takeover_delay, context_.timeouts.failure));
  acknowledgement_.receive_wall_time = context_.loop.get_wall_time();
  data_.advance_stable_lsn(batch.stable_lsn);
  send_acknowledgement();
}

// A role change waits for these events, so they do not wait for the next acknowledgement.
void StreamReceiver::report_readiness_change() {
  const bool has_caught_up =
      !is_mirror_ && data_.get_applied_lsn() == data_.get_log().get_end_lsn();
  if (has_caught_up || data_.get_applied_epoch() != acknowledged_epoch_ ||
      data_.has_volatile_state() != acknowledgement_.has_volatile_state) {
    send_acknowledgement();
  }
}

void StreamReceiver::send_acknowledgement() {
  acknowledgement_.received_lsn = data_.get_log().get_end_lsn();
  acknowledgement_.applied_lsn = data_.get_applied_lsn();
  acknowledgement_.durable_lsn = data_.get_log().get_durable_entry_lsn();
  acknowledgement_.disk_wait_time = data_.get_disk_wait_time();
  acknowledgement_.source_silence = get_silence();
  acknowledgement_.has_volatile_state = data_.has_volatile_state();
  acknowledgement_.is_congested = data_.is_congested();
  acknowledgement_.needs_residency_report = data_.get_cache_warmer().needs_report();
  acknowledgement_.space_level = data_.get_space_level();
  acknowledged_epoch_ = data_.get_applied_epoch();
  encode_buffer_.clear();
  append_encoded(encode_buffer_, acknowledgement_);
  subscription_.send_message(encode_buffer_);
  has_sent_since_tick_ = true;
  if (acknowledgement_.is_congested && !congestion_timer_.is_pending()) {
    congestion_timer_.start_after(kCongestionPollInterval);
  }
}

}  // namespace holdfast
