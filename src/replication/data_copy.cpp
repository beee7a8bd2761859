#include "replication/data_copy.h"

#include <deque>

#include "storage/storage_error.h"
#include "storage/worker_group.h"

namespace holdfast {
namespace {

constexpr std::uint64_t kMaxUnconfirmedChunkCount = 32;
// The number of concurrent reads on the sender, and of concurrent writes on the receiver.
constexpr std::size_t kQueueDepth = 4;
constexpr std::uint64_t kProgressLogInterval = std::uint64_t{256} << 20;

// Either end may wait for a busy disk between two messages.
bool is_transferring(const NodeContext& context, const PeerChannel& channel) {
  return channel.is_open() && channel.get_silence() < 5 * context.options.disk_timeout;
}

class CopyReceiver {
 public:
  // Suspends.
  CopyReceiver(NodeContext& context, const Member& source)
      : context_(context),
        source_name_(source.node_name),
        importer_(std::make_unique<CheckpointImporter>(context.disk)),
        channel_(PeerChannel::connect_to(context, source.node_name,
                                         CopyRequest{context.self.node_name, source.incarnation})) {
    channel_->set_handlers({.on_message = [this](std::string_view chunk) {
      chunks_.emplace_back(chunk);
      writers_.start_worker();
    }});
  }

  // Returns null if the transfer fails, or once `is_source_alive` returns false.
  std::unique_ptr<CheckpointImporter> wait_for_copy(const std::function<bool()>& is_source_alive) {
    while (write_count_ > 0 || !(has_last_chunk_ || has_invalid_chunk_)) {
      if (write_count_ == 0 && chunks_.empty() &&
          (!is_transferring(context_, *channel_) || !is_source_alive())) {
        context_.record_mark(CoverageMark::kCopyInterrupted);
        context_.logger.warn("the data copy from node {} was interrupted after {} MiB",
                             source_name_, copied_size_ >> 20);
        return nullptr;
      }
      writer_finished_.wait_until_deadline(context_.loop.get_time() +
                                           get_tick_interval(context_.options));
    }
    if (has_invalid_chunk_) return nullptr;
    context_.logger.info("received {} MiB from node {}", copied_size_ >> 20, source_name_);
    return std::move(importer_);
  }

 private:
  void write_queued_chunks() {
    while (!chunks_.empty() && !has_last_chunk_ && !has_invalid_chunk_) {
      const std::string chunk = std::move(chunks_.front());
      chunks_.pop_front();
      has_last_chunk_ = chunk.empty();
      if (!has_last_chunk_) write_chunk(chunk);
    }
    writer_finished_.notify_all();
  }

  void write_chunk(std::string_view chunk) {
    ++write_count_;
    try {
      importer_->write_chunk(chunk);
    } catch (const DecodeError& error) {
      context_.logger.error("node {} sent an invalid chunk: {}", source_name_, error.what());
      has_invalid_chunk_ = true;
    }
    --write_count_;
    channel_->send_message({});
    copied_size_ += chunk.size();
    if (copied_size_ % kProgressLogInterval < chunk.size()) {
      context_.logger.info("copied {} MiB from node {}", copied_size_ >> 20, source_name_);
    }
  }

  NodeContext& context_;
  std::string source_name_;
  std::unique_ptr<CheckpointImporter> importer_;
  std::unique_ptr<PeerChannel> channel_;
  std::deque<std::string> chunks_;
  std::size_t write_count_ = 0;  // In progress. A failed write stays counted.
  std::uint64_t copied_size_ = 0;
  bool has_last_chunk_ = false;
  bool has_invalid_chunk_ = false;
  Signal writer_finished_{context_.scheduler};
  storage::WorkerGroup writers_{context_.scheduler, kQueueDepth, [this] { write_queued_chunks(); }};
};

}  // namespace

CopySender::CopySender(NodeContext& context, LocalData& data, std::unique_ptr<PeerChannel> channel)
    : context_(context),
      channel_(std::move(channel)),
      data_(data),
      exporter_(data.get_store()),
      progress_made_(context.scheduler) {
  channel_->set_handlers({.on_message = [this](std::string_view) {
    ++confirmed_chunk_count_;
    progress_made_.notify_all();
  }});
  while (tasks_.size() < kQueueDepth) {
    tasks_.push_back(context.scheduler.start_task([this] { send_chunks(); }));
  }
}

bool CopySender::is_active() const { return is_transferring(context_, *channel_); }

void CopySender::send_chunks() {
  try {
    while (!is_complete_ && channel_->is_open()) send_next_chunk();
  } catch (const CorruptionError& error) {
    data_.get_verifier().record_failure(std::current_exception());
    context_.logger.error("cannot send the data file: {}", error.what());
    close_connection();
  }
}

void CopySender::send_next_chunk() {
  progress_made_.wait_until([&] {
    const std::uint64_t window_size = exporter_.has_listed_blocks() ? kMaxUnconfirmedChunkCount : 1;
    return started_chunk_count_ < confirmed_chunk_count_ + window_size;
  });
  const std::uint64_t chunk_index = started_chunk_count_++;
  const std::string chunk = exporter_.read_chunk();
  progress_made_.wait_until([&] { return sent_chunk_count_ == chunk_index; });
  // Requests run between any two chunks.
  context_.scheduler.yield_now();
  if (!is_complete_) channel_->send_message(chunk);
  is_complete_ = chunk.empty();
  ++sent_chunk_count_;
  progress_made_.notify_all();
}

std::unique_ptr<CheckpointImporter> fetch_data_copy(NodeContext& context, const Member& source,
                                                    const std::function<bool()>& is_source_alive) {
  return CopyReceiver(context, source).wait_for_copy(is_source_alive);
}

}  // namespace holdfast
