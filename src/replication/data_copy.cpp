#include "replication/data_copy.h"

#include <deque>

#include "storage/storage_error.h"

namespace holdfast {
namespace {

constexpr int kMaxUnconfirmedChunkCount = 8;
constexpr std::uint64_t kProgressLogInterval = std::uint64_t{256} << 20;

// Either end may wait for a busy disk between two messages.
bool is_transferring(const NodeContext& context, const PeerChannel& channel) {
  return channel.is_open() && channel.get_silence() < 5 * context.options.disk_timeout;
}

}  // namespace

CopySender::CopySender(NodeContext& context, LocalData& data, std::unique_ptr<PeerChannel> channel)
    : context_(context), channel_(std::move(channel)), chunk_confirmed_(context.scheduler) {
  channel_->set_handlers({.on_message = [this](std::string_view) {
    --unconfirmed_chunk_count_;
    chunk_confirmed_.notify_all();
  }});
  task_ = context.scheduler.start_task([this, &data] {
    try {
      send_chunks(data.get_store());
    } catch (const CorruptionError& error) {
      data.get_verifier().record_failure(std::current_exception());
      context_.logger.error("cannot send the data file: {}", error.what());
      close_connection();
    }
  });
}

bool CopySender::is_active() const { return is_transferring(context_, *channel_); }

void CopySender::send_chunks(PageStore& store) {
  CheckpointExporter exporter(store);
  for (bool is_complete = false; !is_complete;) {
    chunk_confirmed_.wait_until(
        [&] { return unconfirmed_chunk_count_ < kMaxUnconfirmedChunkCount; });
    const std::string chunk = exporter.read_chunk();
    channel_->send_message(chunk);
    ++unconfirmed_chunk_count_;
    is_complete = chunk.empty();
  }
}

std::unique_ptr<CheckpointImporter> fetch_data_copy(NodeContext& context, const Member& source,
                                                    const std::function<bool()>& is_source_alive) {
  auto importer = std::make_unique<CheckpointImporter>(context.disk);
  std::deque<std::string> chunks;
  Signal chunk_arrived(context.scheduler);
  const std::unique_ptr<PeerChannel> channel = PeerChannel::connect_to(
      context, source.node_name, CopyRequest{context.self.node_name, source.incarnation});
  channel->set_handlers({.on_message = [&](std::string_view chunk) {
    chunks.emplace_back(chunk);
    chunk_arrived.notify_all();
  }});

  for (std::uint64_t copied_size = 0;; chunks.pop_front()) {
    while (chunks.empty()) {
      if (!is_transferring(context, *channel) || !is_source_alive()) {
        context.logger.warn("the data copy from node {} was interrupted after {} MiB",
                            source.node_name, copied_size >> 20);
        return nullptr;
      }
      chunk_arrived.wait_until_deadline(context.loop.get_time() +
                                        get_tick_interval(context.options));
    }
    const std::string& chunk = chunks.front();
    if (chunk.empty()) {
      context.logger.info("received {} MiB from node {}", copied_size >> 20, source.node_name);
      return importer;
    }
    try {
      importer->write_chunk(chunk);
    } catch (const DecodeError& error) {
      context.logger.error("node {} sent an invalid chunk: {}", source.node_name, error.what());
      return nullptr;
    }
    channel->send_message({});
    copied_size += chunk.size();
    if (copied_size % kProgressLogInterval < chunk.size()) {
      context.logger.info("copied {} MiB from node {}", copied_size >> 20, source.node_name);
    }
  }
}

}  // namespace holdfast
