#include "replication/data_copy.h"

#include <fmt/core.h>

#include <deque>

#include "storage/storage_error.h"
#include "storage/wal_directory.h"
#include "storage/worker_group.h"

namespace holdfast {
namespace {

constexpr std::uint64_t kMaxUnconfirmedChunkCount = 32;
// The number of concurrent reads on the sender, and of concurrent writes on the receiver.
constexpr std::size_t kQueueDepth = 4;
constexpr std::uint64_t kProgressLogInterval = std::uint64_t{256} << 20;
// For the file system's own blocks, and for the first WAL files.
constexpr std::uint64_t kMinFreeSize = std::uint64_t{16} << 20;
// After this wait for space, the copy is tried again, because the source's data may have shrunk.
constexpr Duration kMaxSpaceWaitTime = std::chrono::minutes(1);

std::uint64_t measure_usable_size(Disk& disk) {
  const std::uint64_t free_size = disk.measure_space().free_size;
  return free_size - std::min(free_size, kMinFreeSize + free_size / 128);
}

// The result is too high for a file with holes.
std::uint64_t measure_old_data_size(Disk& disk) {
  std::uint64_t size = 0;
  for (const std::string& name : disk.list_files()) {
    if (name == storage::kDataFileName || name.starts_with(storage::kWalNamePrefix))
      size += disk.open_file(name)->get_size();
  }
  return size;
}

// After a crash, an empty data file counts as corrupt, so the node does not pass for a new one.
void remove_old_data(Disk& disk) {
  const std::unique_ptr<File> file = disk.open_file(storage::kDataFileName);
  file->set_size(0);
  file->sync_data();
  WriteAheadLog::reset_log(disk, Position{});
}

class CopyReceiver {
 public:
  // Suspends.
  CopyReceiver(NodeContext& context, const CopySource& source, bool is_sparse)
      : context_(context),
        source_name_(source.member.node_name),
        importer_(create_importer(context.disk, is_sparse)),
        channel_(PeerChannel::connect_to_address(
            context, source.address,
            {source.pair_id,
             CopyRequest{
                 context.self.node_name +
                     (source.pair_id == context.options.pair_id ? "" : " of the other site"),
                 source.member.incarnation}})) {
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
  static std::unique_ptr<CheckpointImporter> create_importer(Disk& disk, bool is_sparse) {
    storage::create_temporary_data_file(disk);  // Frees the space of an interrupted copy.
    return std::make_unique<CheckpointImporter>(
        disk, ImportOptions{measure_usable_size(disk), is_sparse});
  }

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

bool is_transferring(const NodeContext& context, const PeerChannel& channel) {
  return channel.is_open() && channel.get_silence() < 5 * context.options.disk_timeout;
}

CopySender::CopySender(NodeContext& context, LocalData& data, const CopyRequest& request,
                       std::unique_ptr<PeerChannel> channel)
    : context_(context),
      channel_(std::move(channel)),
      data_(data),
      progress_made_(context.scheduler) {
  channel_->set_handlers({.on_message = [this](std::string_view) {
    ++confirmed_chunk_count_;
    progress_made_.notify_all();
  }});
  if (request.slot_log_end) {
    log_exporter_.emplace(context, data, *request.slot_log_end, request.received_lsn);
  } else {
    exporter_.emplace(data.get_store());
  }
  while (tasks_.size() < (exporter_ ? kQueueDepth : 1)) {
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
    const std::uint64_t window_size =
        !exporter_ || exporter_->has_listed_blocks() ? kMaxUnconfirmedChunkCount : 1;
    return started_chunk_count_ < confirmed_chunk_count_ + window_size;
  });
  const std::uint64_t chunk_index = started_chunk_count_++;
  const std::string chunk = exporter_ ? exporter_->read_chunk() : log_exporter_->read_chunk();
  progress_made_.wait_until([&] { return sent_chunk_count_ == chunk_index; });
  // Requests run between any two chunks.
  context_.scheduler.yield_now();
  if (!is_complete_) channel_->send_message(chunk);
  is_complete_ = chunk.empty();
  ++sent_chunk_count_;
  progress_made_.notify_all();
}

std::unique_ptr<CheckpointImporter> fetch_data_copy(NodeContext& context, const CopySource& source,
                                                    const CopyTarget& target) {
  auto importer = CopyReceiver(context, source, false).wait_for_copy(target.is_source_alive);
  if (!importer || !importer->has_skipped_pages()) return importer;
  importer->discard_file();
  const std::uint64_t copy_size = importer->get_received_size();

  const TimePoint deadline = context.loop.get_time() + kMaxSpaceWaitTime;
  for (std::uint64_t usable_size = 0;
       (usable_size = measure_usable_size(context.disk)) < copy_size;) {
    const bool would_fit = usable_size + measure_old_data_size(context.disk) >= copy_size;
    if (!target.is_source_alive() || context.loop.get_time() > deadline) return nullptr;
    if (would_fit && target.can_remove_old_data()) {
      context.logger.warn("removing the old data to make room for the copy of {} MiB",
                          copy_size >> 20);
      target.close_old_data();
      remove_old_data(context.disk);
      break;
    }
    target.report_lack_of_space(fmt::format(
        "cannot copy the data from node {}: the disk has no space for its {} MiB{}",
        source.member.node_name, copy_size >> 20,
        would_fit ? ", and the old data may still be needed; enlarge the file system, or move "
                    "the old data elsewhere"
                  : "; enlarge the file system"));
    context.scheduler.sleep_for(context.options.failure_timeout);
  }

  importer = CopyReceiver(context, source, true).wait_for_copy(target.is_source_alive);
  if (!importer || !importer->has_skipped_pages()) return importer;
  importer->discard_file();
  return nullptr;
}

}  // namespace holdfast
