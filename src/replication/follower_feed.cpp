#include "replication/follower_feed.h"

#include <absl/container/fixed_array.h>
#include <absl/container/inlined_vector.h>
#include <fmt/core.h>

#include <algorithm>

#include "storage/storage_error.h"

namespace holdfast {
namespace {

constexpr std::size_t kBatchSize = std::size_t{256} << 10;
constexpr std::uint64_t kMinWindowSize = std::uint64_t{512} << 10;
constexpr std::uint64_t kMaxWindowSize = std::uint64_t{4} << 20;
constexpr unsigned kMaxStalledTickCount = 20;

std::string encode_durable_only_frame(Position position, std::string_view records,
                                      bool is_wal_entry) {
  std::string bytes;
  append_frame(
      bytes,
      {{.position = position, .requires_sync = is_wal_entry, .is_durable_only = true}, records});
  return bytes;
}

}  // namespace

FollowerFeed::FollowerFeed(NodeContext& context, LocalData& data,
                           const std::optional<Mirror>& mirror, const StreamRequest& request,
                           std::unique_ptr<PeerChannel> channel,
                           std::function<void(FollowerFeed&)> on_acknowledgement)
    : context_(context),
      data_(data),
      mirror_(mirror),
      follower_(request.follower),
      on_acknowledgement_(std::move(on_acknowledgement)),
      sent_lsn_(request.end_position.lsn),
      channel_(std::move(channel)),
      window_opened_(context.scheduler) {
  channel_->set_handlers(
      {.on_message = [this](std::string_view message) { handle_acknowledgement(message); },
       .on_closed = [this](CloseReason) { context_.role_event.notify_all(); }});
  // A short first message establishes the connection, however long the first frame takes.
  send_heartbeat();
  retain_frames();
  send_frames();
}

void FollowerFeed::send_frames() {
  if (!is_open() || wal_task_.is_active()) return;
  if (sent_lsn_ < data_.get_log().get_frames().get_base_lsn()) {
    wal_task_ = context_.scheduler.start_task([this] { send_wal_entries(); });
  } else {
    send_buffered_frames();
  }
}

void FollowerFeed::send_buffered_frames() {
  const FrameBuffer& buffer = data_.get_log().get_frames();
  const Lsn limit_lsn =
      mirror_ && !is_mirror() ? mirror_->progress.received_lsn : data_.get_log().get_end_lsn();
  while (sent_lsn_ < limit_lsn && has_window()) {
    std::vector<std::string_view> frames;
    for (std::size_t size = 0; sent_lsn_ < limit_lsn && size < kBatchSize;) {
      sent_lsn_ = get_successor(sent_lsn_);
      size += frames.emplace_back(buffer.get_frame(sent_lsn_).get_bytes()).size();
    }
    send_batch(std::move(frames));
  }
}

void FollowerFeed::handle_tick() {
  if (!is_open()) return;
  if (channel_->get_silence() > 4 * context_.options.failure_timeout) {
    close_connection();
    return;
  }
  stalled_tick_count_ = progress_.is_congested ? stalled_tick_count_ + 1 : 0;
  is_progressing_ = channel_->get_silence() < context_.options.failure_timeout &&
                    stalled_tick_count_ <= kMaxStalledTickCount;
  std::shift_right(tick_byte_counts_.begin(), tick_byte_counts_.end(), 1);
  tick_byte_counts_.front() = progress_.received_byte_count;
  retain_frames();
  send_frames();
  if (!has_sent_since_tick_) send_heartbeat();
  has_sent_since_tick_ = false;
}

void FollowerFeed::retain_frames() {
  LocalLog& log = data_.get_log();
  if (const Lsn base_lsn = log.get_frames().get_base_lsn(); sent_lsn_ >= base_lsn)
    log.retain_frames_after(follower_.node_name, std::max(progress_.received_lsn, base_lsn));
}

// A batch that waits in the socket ages, and its echo then permits no reply.
std::uint64_t FollowerFeed::get_window_size() const {
  return std::clamp(progress_.received_byte_count - tick_byte_counts_.back(), kMinWindowSize,
                    kMaxWindowSize);
}

bool FollowerFeed::take_image_request() {
  return needs_images() && !std::exchange(has_requested_images_, true);
}

bool FollowerFeed::is_live() const {
  return is_open() && !wal_task_.is_active() && progress_.received_lsn >= last_durable_only_lsn_;
}

void FollowerFeed::handle_acknowledgement(std::string_view message) {
  const auto progress = decode_value<Acknowledgement>(message);
  if (progress.received_lsn > sent_lsn_ || progress.received_byte_count > sent_byte_count_) {
    throw DecodeError(fmt::format("node {} acknowledged LSN {}, but was sent only LSN {}",
                                  follower_.node_name, to_integer(progress.received_lsn),
                                  to_integer(sent_lsn_)));
  }
  const bool was_blocked = !has_window();
  if (progress.applied_lsn > progress_.applied_lsn) stalled_tick_count_ = 0;
  progress_ = progress;
  if (progress_.has_volatile_state) has_requested_images_ = false;
  if (was_blocked) {
    window_opened_.notify_all();
    send_frames();
  }
  check_round_trip();
  on_acknowledgement_(*this);
}

void FollowerFeed::check_round_trip() {
  const TimePoint now = context_.loop.get_time();
  const FailoverTimeouts& timeouts = context_.timeouts;
  // An idle follower repeats its last echo.
  if (std::exchange(checked_send_time_, progress_.echoed_send_time) == progress_.echoed_send_time)
    return;
  const Duration required_delay =
      std::min(2 * (now - progress_.echoed_send_time), timeouts.failure);
  const Duration previous_delay = get_takeover_delay(now);
  if (required_delay < previous_delay) return;
  raised_delay_ = required_delay;
  raised_delay_end_time_ = now + timeouts.slow_stream_memory;
  // This acknowledgement may be too old to release the replies that it covers.
  if (required_delay > previous_delay) send_heartbeat();
}

Duration FollowerFeed::get_takeover_delay(TimePoint now) const {
  return now < raised_delay_end_time_ ? raised_delay_ : context_.timeouts.min_heartbeat;
}

void FollowerFeed::send_wal_entries() {
  context_.record_mark(CoverageMark::kWalCatchUpStarted);
  context_.logger.info("node {} catches up from the WAL after LSN {}", follower_.node_name,
                       to_integer(sent_lsn_));
  try {
    read_wal_entries();
    // Otherwise the base of the buffer would move on with the next frame.
    retain_frames();
    if (is_open()) send_buffered_frames();
  } catch (const CorruptionError& error) {
    context_.logger.error("cannot send the WAL to node {}: {}", follower_.node_name, error.what());
    // A data copy does not bypass damage after the checkpoint.
    if (sent_lsn_ >= data_.get_log().get_description().checkpoint_lsn) {
      data_.get_verifier().record_failure(std::current_exception());
    }
    data_.get_log().withdraw_old_entries();
    close_connection();
  }
}

// Ends with the follower at the base of the frame buffer.
void FollowerFeed::read_wal_entries() {
  LocalLog& log = data_.get_log();
  WalReader reader(log.get_wal(), sent_lsn_);
  std::vector<std::string> frames;
  for (bool is_at_buffer = false; !is_at_buffer && is_open();) {
    window_opened_.wait_until([&] { return has_window(); });
    context_.scheduler.yield_now();
    frames.clear();
    for (std::size_t size = 0; size < kBatchSize && !is_at_buffer;) {
      const std::optional<WalEntry> entry = reader.read_entry();
      if (!entry && reader.is_overtaken()) {
        close_connection();
        return;
      }
      const Lsn base_lsn = log.get_frames().get_base_lsn();
      is_at_buffer = !entry || entry->position.lsn > base_lsn;
      if (!is_at_buffer) {
        sent_lsn_ = entry->position.lsn;
        frames.push_back(encode_durable_only_frame(entry->position, entry->payload, true));
        size += frames.back().size();
      } else if (sent_lsn_ < base_lsn) {
        // This frame stands for the skipped ones, which had only volatile records.
        sent_lsn_ = base_lsn;
        const Position position = log.get_description().history.get_position(base_lsn);
        frames.push_back(encode_durable_only_frame(position, {}, false));
      }
    }
    last_durable_only_lsn_ = sent_lsn_;
    has_requested_images_ = false;
    send_batch({frames.begin(), frames.end()});
  }
}

void FollowerFeed::send_batch(std::vector<std::string_view> frames) {
  // The connection may have closed during a read of the WAL.
  if (!is_open()) return;
  const TimePoint now = context_.loop.get_time();
  // The frames are the last field, so they replace its count of zero without being copied.
  std::string header = encode_value(
      SourceMessage{FrameBatch{now, data_.get_stable_lsn(), is_mirror(), channel_->get_silence(),
                               data_.get_log().get_retained_lsn(), get_takeover_delay(now)}});
  header.pop_back();
  append_varint(header, frames.size());
  absl::FixedArray<std::string> sizes(frames.size());
  absl::InlinedVector<std::string_view, 3> parts{header};
  for (std::size_t index = 0; index < frames.size(); ++index) {
    append_varint(sizes[index], frames[index].size());
    parts.insert(parts.end(), {sizes[index], frames[index]});
    sent_byte_count_ += frames[index].size();
  }
  channel_->send_message_parts(parts);
  has_sent_since_tick_ = true;
}

// A congested mirror slows the engine instead: frames that exist must reach it, or replies stall.
bool FollowerFeed::has_window() const {
  return sent_byte_count_ - progress_.received_byte_count < get_window_size() &&
         (is_mirror() || !progress_.is_congested);
}

}  // namespace holdfast
