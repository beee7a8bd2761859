#include "replication/site_feed.h"

#include <algorithm>
#include <utility>

#include "replication/residency_records.h"
#include "storage/storage_error.h"
#include "stream/frame.h"

namespace holdfast {
namespace {

constexpr std::size_t kBatchSize = std::size_t{128} << 10;
// Allows 160 MB/s at a round trip of 100 ms.
constexpr std::uint64_t kWindowSize = std::uint64_t{16} << 20;

// A report reads each resident page, so it is paced and takes at most this fraction of the time.
constexpr int kReportIntervalFactor = 10;
constexpr Duration kMinReportInterval = std::chrono::seconds(2);
constexpr std::size_t kLeafCountPerPause = 256;
constexpr Duration kPauseTime = std::chrono::milliseconds(2);
// A report is due when the pages read since the last one are this fraction of the resident pages.
constexpr std::uint64_t kTurnoverDivisor = 64;

}  // namespace

SiteFeed::SiteFeed(NodeContext& context, LocalData& data, std::unique_ptr<PeerChannel> channel)
    : context_(context), data_(data), channel_(std::move(channel)) {
  channel_->set_handlers({.on_message = [this](std::string_view message) {
    handle_acknowledgement(decode_value<SiteAcknowledgement>(message));
  }});
}

void SiteFeed::handle_tick() {
  if (is_open() && channel_->get_silence() > kSiteSilenceTimeout) close_connection();
  if (progress_ && !has_sent_since_tick_) send_batch({});
  has_sent_since_tick_ = false;
  ticked_.notify_all();
}

void SiteFeed::handle_acknowledgement(const SiteAcknowledgement& acknowledgement) {
  if (acknowledgement.received_byte_count > sent_byte_count_)
    throw DecodeError("a replica has acknowledged more bytes than it was sent");
  if (!progress_) {
    const LogDescription& log = data_.get_log().get_description();
    const Position start = acknowledgement.end_position;
    if (start.lsn < log.base_lsn || !log.contains_position(start)) return close_connection();
    sent_position_ = start;
    entry_task_ = context_.scheduler.start_task([this, start] { send_entries(start.lsn); });
    residency_task_ = context_.scheduler.start_task([this] { send_residency_reports(); });
  }
  progress_ = acknowledgement;
  context_.replica_needed_lsn = std::max(context_.replica_needed_lsn, acknowledgement.needed_lsn);
  acknowledged_.notify_all();
}

Lsn SiteFeed::get_sendable_lsn() const {
  // A node that has restarted knows no stable LSN until its pair has a primary.
  const Lsn stable_lsn =
      std::max(data_.get_stable_lsn(), data_.get_log().get_description().published_lsn);
  if (!context_.log_complete_time || !data_.has_volatile_state()) return stable_lsn;
  // The node is about to learn the outcome of a pending commit, which then travels with its record.
  const std::optional<Lsn> pending_lsn = data_.get_state()->get_oldest_pending_commit();
  return std::min(stable_lsn,
                  pending_lsn ? get_predecessor(*pending_lsn) : data_.get_applied_lsn());
}

Lsn SiteFeed::get_sent_published_lsn() const {
  const Lsn lsn = data_.get_published_lsn();
  if (lsn <= sent_position_.lsn) return lsn;
  // The start of a later epoch, which the follower lacks, may void its last commit records.
  const Epoch epoch = data_.get_log().get_description().history.get_position(lsn).epoch;
  return epoch == sent_position_.epoch ? sent_position_.lsn : Lsn{};
}

void SiteFeed::send_entries(Lsn start_lsn) try {
  WalReader reader(data_.get_log().get_wal(), start_lsn);
  std::string next_frame;  // Read, but not stable yet.
  Position next_position;
  while (is_open()) {
    wait_for_window();
    std::vector<std::string> frames;
    std::size_t size = 0;
    Position end_position = sent_position_;
    for (; size < kBatchSize; context_.scheduler.yield_if_due()) {
      if (next_frame.empty()) {
        const std::optional<WalEntry> entry = reader.read_entry();
        if (!entry && reader.is_overtaken()) return close_connection();
        if (!entry) break;
        next_position = entry->position;
        append_frame(next_frame,
                     {{.position = entry->position, .requires_sync = true, .is_durable_only = true},
                      entry->payload});
      }
      if (next_position.lsn > get_sendable_lsn()) break;
      end_position = next_position;
      size += frames.emplace_back(std::exchange(next_frame, {})).size();
    }
    sent_position_ = end_position;
    const bool is_at_end = size < kBatchSize;
    send_batch({.frames = {frames.begin(), frames.end()}, .is_at_end = is_at_end});
    is_at_end ? ticked_.wait_for_notification() : context_.scheduler.yield_now();
  }
} catch (const CorruptionError& error) {
  context_.logger.error("cannot send the WAL to the replica: {}", error.what());
  close_connection();
}

// The WAL has no residency hints. Writes load their own leaves, and reports add those of reads.
void SiteFeed::send_residency_reports() {
  std::optional<std::uint64_t> reported_miss_count;
  while (true) {
    ticked_.wait_until([&] {
      const PageStoreStatistics statistics = data_.get_store().get_statistics();
      return data_.get_cache_warmer().is_warm() &&
             (progress_->needs_residency_report || !reported_miss_count ||
              statistics.miss_count >
                  *reported_miss_count + statistics.resident_page_count / kTurnoverDivisor);
    });
    reported_miss_count = data_.get_store().get_statistics().miss_count;
    const TimePoint start_time = context_.loop.get_time();
    send_residency_report();
    const Duration duration = context_.loop.get_time() - start_time;
    context_.scheduler.sleep_for(kMinReportInterval);
    if (!progress_->needs_residency_report)
      context_.scheduler.sleep_for(kReportIntervalFactor * duration);
  }
}

void SiteFeed::send_residency_report() {
  RecordWriter writer([] {});
  const auto send_records = [&] {
    wait_for_window();
    send_batch({.residency_records = writer.get_records()});
    writer.start_frame({});
  };
  append_residency_record(writer, ResidencyReportStart{});
  std::size_t leaf_count = 0;
  data_.get_store().visit_resident_leaves(
      [&](const ResidencyHint& hint) { append_residency_record(writer, hint); },
      [&] {
        if (++leaf_count % kLeafCountPerPause != 0) return;
        send_records();
        context_.scheduler.sleep_for(kPauseTime);
      });
  append_residency_record(writer, ResidencyReportEnd{});
  send_records();
}

void SiteFeed::wait_for_window() {
  acknowledged_.wait_until([&] {
    return !progress_->is_congested &&
           sent_byte_count_ - progress_->received_byte_count < kWindowSize;
  });
}

void SiteFeed::send_batch(SiteBatch batch) {
  batch.published_lsn = get_sent_published_lsn();
  batch.log_complete_time = context_.log_complete_time;
  const std::string message = encode_value(batch);
  channel_->send_message(message);
  sent_byte_count_ += message.size();
  has_sent_since_tick_ = true;
}

}  // namespace holdfast
