#include "replication/slot_log_copy.h"

#include "replication/data_copy.h"
#include "replication/peer_channel.h"
#include "replication/peer_messages.h"
#include "storage/storage_error.h"

namespace holdfast {
namespace {

constexpr std::size_t kLogChunkSize = std::size_t{256} << 10;
constexpr std::size_t kSyncChunkCount = 16;

}  // namespace

SlotLogExporter::SlotLogExporter(NodeContext& context, LocalData& data, Position end_position)
    : context_(context),
      read_lsn_(std::max(data.find_slot_lsn().value_or(end_position.lsn),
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
  std::deque<std::string> chunks;
  Signal chunk_received(context.scheduler);
  const std::unique_ptr<PeerChannel> channel = PeerChannel::connect_to(
      context, source.node_name,
      {context.options.pair_id,
       CopyRequest{context.self.node_name, source.incarnation, checkpoint_position}});
  channel->set_handlers({.on_message = [&](std::string_view chunk) {
    chunks.emplace_back(chunk);
    chunk_received.notify_all();
  }});
  const auto wait_for_chunk = [&] {
    while (chunks.empty() && is_transferring(context, *channel) && is_source_alive())
      chunk_received.wait_until_deadline(context.loop.get_time() +
                                         get_tick_interval(context.options));
    return !chunks.empty() && !chunks.front().empty();
  };

  std::optional<WriteAheadLog> wal;
  bool has_space = true;
  for (std::size_t count = 1; has_space && wait_for_chunk(); chunks.pop_front(), ++count) {
    Decoder decoder(chunks.front());
    for (const auto base_lsn = decoder.read_value<Lsn>(); !decoder.is_at_end();) {
      const auto entry = decoder.read_value<WalEntry>();
      if (!wal) {
        WriteAheadLog::reset_log(context.disk, {entry.position.epoch, base_lsn});
        wal.emplace(context.scheduler, context.disk, WalOptions{context.options.wal_segment_size});
      }
      wal->append_entry(entry);
    }
    channel->send_message({});
    if (!wal || count % kSyncChunkCount != 0) continue;
    wal->sync_entries();
    has_space = context.disk.measure_space().free_size >= 2 * context.options.disk_reserve_size;
  }
  if (wal) wal->sync_entries();
  const bool has_last_chunk = !chunks.empty() && chunks.front().empty();
  if (wal ? wal->get_end_position() == checkpoint_position : has_last_chunk) return true;
  const char* cause =
      has_last_chunk ? "that node no longer has it" : "the transfer was interrupted";
  context.logger.warn("could not fetch the WAL of the replication slots from node {}: {}",
                      source.node_name, has_space ? cause : "the disk has no space for it");
  return has_last_chunk || !has_space;
}

}  // namespace holdfast
