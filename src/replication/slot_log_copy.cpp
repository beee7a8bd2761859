#include "replication/slot_log_copy.h"

#include "replication/data_copy.h"
#include "replication/peer_channel.h"
#include "replication/peer_messages.h"
#include "storage/storage_error.h"

namespace holdfast {
namespace {

constexpr std::size_t kLogChunkSize = std::size_t{256} << 10;
constexpr std::size_t kSyncChunkCount = 16;
// After this many transfers without a chunk, the caller selects a source again.
constexpr int kMaxFailureCount = 4;

enum class TransferEnd : std::uint8_t { kComplete, kInterrupted, kRecycled, kDiskLow };

class SlotLogImporter {
 public:
  SlotLogImporter(NodeContext& context, const Member& source, Position end_position)
      : context_(context), source_(source), end_position_(end_position) {}

  // Continues after get_received_lsn(), on a new connection. Suspends.
  TransferEnd run_transfer(const std::function<bool()>& is_source_alive);
  [[nodiscard]] Lsn get_received_lsn() const { return wal_ ? wal_->get_end_position().lsn : Lsn{}; }

 private:
  // Returns false if the disk is low.
  bool append_chunk(std::string_view chunk);

  NodeContext& context_;
  const Member& source_;
  Position end_position_;
  std::optional<WriteAheadLog> wal_;
  std::size_t chunk_count_ = 0;
};

TransferEnd SlotLogImporter::run_transfer(const std::function<bool()>& is_source_alive) {
  std::deque<std::string> chunks;
  Signal chunk_received(context_.scheduler);
  const std::unique_ptr<PeerChannel> channel = PeerChannel::connect_to(
      context_, source_.node_name,
      {context_.options.pair_id, CopyRequest{context_.self.node_name, source_.incarnation,
                                             end_position_, get_received_lsn()}});
  channel->set_handlers({.on_message = [&](std::string_view chunk) {
    chunks.emplace_back(chunk);
    chunk_received.notify_all();
  }});
  const auto wait_for_chunk = [&] {
    while (chunks.empty() && is_transferring(context_, *channel) && is_source_alive())
      chunk_received.wait_until_deadline(context_.loop.get_time() +
                                         get_tick_interval(context_.options));
    return !chunks.empty() && !chunks.front().empty();
  };

  bool has_space = true;
  for (; has_space && wait_for_chunk(); chunks.pop_front()) {
    has_space = append_chunk(chunks.front());
    channel->send_message({});
  }
  if (wal_) wal_->sync_entries();
  const bool has_last_chunk = !chunks.empty() && chunks.front().empty();
  if (wal_ ? wal_->get_end_position() == end_position_ : has_last_chunk)
    return TransferEnd::kComplete;
  if (!has_space) return TransferEnd::kDiskLow;
  return has_last_chunk ? TransferEnd::kRecycled : TransferEnd::kInterrupted;
}

bool SlotLogImporter::append_chunk(std::string_view chunk) {
  Decoder decoder(chunk);
  const auto base_lsn = decoder.read_value<Lsn>();
  if (wal_ && base_lsn != get_received_lsn()) {  // The slots have advanced since the interruption.
    wal_->sync_entries();
    wal_.reset();
  }
  while (!decoder.is_at_end()) {
    const auto entry = decoder.read_value<WalEntry>();
    if (!wal_) {
      WriteAheadLog::reset_log(context_.disk, {entry.position.epoch, base_lsn});
      wal_.emplace(context_.scheduler, context_.disk,
                   WalOptions{context_.options.wal_segment_size});
    }
    wal_->append_entry(entry);
  }
  if (!wal_ || ++chunk_count_ % kSyncChunkCount != 0) return true;
  wal_->sync_entries();
  return context_.disk.measure_space().free_size >= 2 * context_.options.disk_reserve_size;
}

}  // namespace

SlotLogExporter::SlotLogExporter(NodeContext& context, LocalData& data, Position end_position,
                                 Lsn received_lsn)
    : context_(context),
      read_lsn_(std::max(
          received_lsn != Lsn{} ? received_lsn : data.find_slot_lsn().value_or(end_position.lsn),
          data.get_log().get_wal().get_base_position().lsn)),
      end_lsn_(end_position.lsn),
      reader_(data.get_log().get_wal(), read_lsn_),
      retention_(data.get_log().get_retention(), read_lsn_,
                 2 * context.options.max_slot_wal_keep_size) {}

// A chunk has the LSN that precedes its entries, and then those.
std::string SlotLogExporter::read_chunk() try {
  if (read_lsn_ >= end_lsn_) return {};
  std::string chunk = encode_value(read_lsn_);
  for (; read_lsn_ < end_lsn_ && chunk.size() < kLogChunkSize; context_.scheduler.yield_if_due()) {
    const std::optional<WalEntry> entry = reader_.read_entry();
    if (!entry || entry->position.lsn > end_lsn_) return {};
    append_encoded(chunk, *entry);
    read_lsn_ = entry->position.lsn;
  }
  return chunk;
} catch (const CorruptionError& error) {
  context_.logger.error("cannot send the WAL of the replication slots: {}", error.what());
  return {};
}

bool fetch_slot_log(NodeContext& context, const Member& source, Position checkpoint_position,
                    const std::function<bool()>& is_source_alive) {
  SlotLogImporter importer(context, source, checkpoint_position);
  TransferEnd end = importer.run_transfer(is_source_alive);
  for (int failure_count = 0;
       end == TransferEnd::kInterrupted && is_source_alive() && failure_count < kMaxFailureCount;) {
    context.scheduler.sleep_for(get_tick_interval(context.options));
    const Lsn previous_lsn = importer.get_received_lsn();
    end = importer.run_transfer(is_source_alive);
    failure_count = importer.get_received_lsn() == previous_lsn ? failure_count + 1 : 0;
  }
  if (end == TransferEnd::kComplete) return true;
  context.logger.warn("could not fetch the WAL of the replication slots from node {}: {}",
                      source.node_name,
                      end == TransferEnd::kDiskLow       ? "the disk has no space for it"
                      : end == TransferEnd::kInterrupted ? "the transfer was interrupted"
                                                         : "that node no longer has it");
  return end != TransferEnd::kInterrupted;
}

}  // namespace holdfast
