#include "replication/local_data.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/large_strings.h"
#include "replication/slot_log_backfill.h"
#include "replication/superseded_data.h"
#include "storage/leaf_preloader.h"
#include "txn/version_store.h"

namespace holdfast {
namespace {

// The standby's backlog is takeover time.
constexpr Duration kMaxApplyDelay = std::chrono::milliseconds(50);
constexpr std::size_t kMaxApplyQueueSize = std::size_t{16} << 20;
// Frames are applied one at a time, so the pages of this many later bytes are loaded meanwhile.
constexpr std::size_t kPreloadSize = std::size_t{256} << 10;

std::unique_ptr<PageStore> open_store(NodeContext& context) {
  return std::make_unique<PageStore>(
      context.scheduler, context.disk,
      PageStoreOptions{.buffer_pool_size = context.options.buffer_pool_size,
                       .prefault_memory = context.options.prefault_memory,
                       .disk_reserve_size = context.options.disk_reserve_size});
}

// Loads the leaves that the next entries of `reader` change. Returns the LSN of the last such
// entry.
Lsn preload_entries(Scheduler& scheduler, WalReader& reader, ReplicatedState& state,
                    LeafPreloader& preloader) {
  Lsn lsn{};
  while (!preloader.is_full()) {
    const std::optional<WalEntry> entry = reader.read_entry();
    if (!entry) break;
    lsn = entry->position.lsn;
    state.visit_written_keys(entry->payload, [&](TreeId tree_id, std::string_view key) {
      preloader.add_key(tree_id, key);
    });
    scheduler.yield_if_due();
  }
  preloader.load_leaves();
  return lsn;
}

}  // namespace

std::unique_ptr<LocalData> LocalData::open_directory(NodeContext& context) {
  finish_setting_aside(context.disk);
  std::unique_ptr<PageStore> store = open_store(context);
  std::string metadata = take_checkpoint_head(*store);
  if (metadata.empty()) return nullptr;
  return std::make_unique<LocalData>(context, std::move(store), std::move(metadata));
}

void LocalData::initialize_directory(NodeContext& context, DataId data_id) {
  WriteAheadLog::reset_log(context.disk, Position{});
  const std::unique_ptr<PageStore> store = open_store(context);
  store->begin_checkpoint();
  store->write_checkpoint(
      encode_checkpoint_metadata({.pair_name = context.options.pair_name, .data_id = data_id}));
  store->commit_checkpoint();
}

// After a crash between the two steps, LocalLog finds that the old WAL either continues the new
// checkpoint or must be replaced.
void LocalData::install_copy(NodeContext& context, CheckpointImporter& importer) {
  importer.install_file();
  context.record_mark(CoverageMark::kCopyFileInstalled);
  const std::string metadata = take_checkpoint_head(*open_store(context));
  WriteAheadLog::reset_log(context.disk, decode_checkpoint_metadata(metadata).position);
}

LocalData::LocalData(NodeContext& context, std::unique_ptr<PageStore> store, std::string metadata)
    : context_(context),
      opened_metadata_(std::move(metadata)),
      apply_queue_changed_(context.scheduler),
      store_(std::move(store)) {
  const CheckpointMetadata checkpoint = decode_checkpoint_metadata(opened_metadata_);
  has_opened_slots_ = VersionStore::has_slots(checkpoint.state);
  applied_position_ = checkpoint.position;
  log_ = std::make_unique<LocalLog>(context, checkpoint);
  checkpoints_ = std::make_unique<CheckpointScheduler>(context, *store_, checkpoint.data_id,
                                                       checkpoint.position.lsn);
  verifier_ = std::make_unique<DataVerifier>(context, *store_);
  space_monitor_ =
      std::make_unique<SpaceMonitor>(context, store_->get_disk_space(), log_->get_wal());
  cache_warmer_ = std::make_unique<CacheWarmer>(context, *store_);
}

LocalData::~LocalData() = default;

void LocalData::load_state(const ReplicatedStateFactory& create_state) {
  if (state_) return;
  const TimePoint start_time = context_.loop.get_time();
  const Position checkpoint_position = applied_position_;
  const std::string metadata = std::exchange(opened_metadata_, {});
  state_ = create_state(*store_, decode_checkpoint_metadata(metadata).state);
  checkpoints_->set_slot_lsn(state_->get_versions().get_slot_table().find_retained_lsn());
  SkippedWrites& skipped = context_.skipped_writes;
  const LogDescription& log = log_->get_description();
  if (skipped.data_id != log.data_id || !log.contains_position(skipped.position)) skipped = {};
  state_->get_versions().skip_writes(skipped.write_ids);
  WalReader reader(log_->get_wal(), checkpoint_position.lsn);
  WalReader preload_reader(log_->get_wal(), checkpoint_position.lsn);
  LeafPreloader preloader(*store_);
  Lsn preloaded_lsn{};
  while (const std::optional<WalEntry> entry = reader.read_entry()) {
    if (entry->position.lsn > preloaded_lsn)
      preloaded_lsn = preload_entries(context_.scheduler, preload_reader, *state_, preloader);
    state_->apply_frame({{.position = entry->position, .is_durable_only = true}, entry->payload});
    applied_position_ = entry->position;
    checkpoints_->count_entry(entry->payload.size());
    context_.scheduler.yield_if_due();
  }
  checkpoints_->finish_replay(state_->get_versions().get_next_write_id());
  apply_task_ = context_.scheduler.start_task([this] { apply_queued_frames(); });
  slot_log_backfill_ = std::make_unique<SlotLogBackfill>(context_, *log_, store_->get_disk_space(),
                                                         state_->get_versions().get_slot_table());
  context_.record_mark(CoverageMark::kWalReplayFinished);
  context_.logger.info("replayed the WAL from {} to {} in {} ms",
                       format_position(checkpoint_position), format_position(applied_position_),
                       (context_.loop.get_time() - start_time).count() / 1000);
}

void LocalData::append_sealed_frame(FramePointer frame) {
  const Position position = frame->get_frame().header.position;
  stream_byte_count_ += frame->get_bytes().size();
  finish_frame(position, append_to_log(std::move(frame)));
}

std::optional<std::size_t> LocalData::append_to_log(FramePointer frame) {
  const std::optional<std::size_t> entry_size = log_->append_frame(std::move(frame));
  store_->get_disk_space().count_log_bytes(entry_size.value_or(0));
  return entry_size;
}

FrameHeader LocalData::receive_frame(std::string_view bytes) {
  auto frame = std::make_shared<const StoredFrame>(bytes);
  const FrameHeader header = frame->get_frame().header;
  const Position end = log_->get_end_position();
  if (header.position.epoch < end.epoch || header.position.lsn <= end.lsn ||
      (!header.is_durable_only && header.position.lsn != get_successor(end.lsn))) {
    throw DecodeError(fmt::format("frame {} does not follow frame {}",
                                  format_position(header.position), format_position(end)));
  }
  if (header.is_durable_only) {
    last_durable_only_lsn_ = header.position.lsn;
  } else {
    // On receipt, so that the pages load while earlier frames are applied.
    cache_warmer_->apply_records(frame->get_frame().records);
  }
  const std::optional<std::size_t> entry_size = append_to_log(frame);
  stream_byte_count_ += bytes.size();
  apply_queue_size_ += bytes.size();
  apply_queue_.push_back({std::move(frame), entry_size, context_.loop.get_time()});
  apply_queue_changed_.notify_all();
  return header;
}

void LocalData::apply_queued_frames() {
  while (true) {
    apply_queue_changed_.wait_until([&] { return !apply_queue_.empty(); });
    const QueuedFrame& queued = apply_queue_.front();
    const std::uint64_t miss_count = store_->get_statistics().miss_count;
    state_->apply_frame(queued.frame->get_frame());
    finish_frame(queued.frame->get_frame().header.position, queued.entry_size);
    apply_queue_size_ -= queued.frame->get_bytes().size();
    apply_queue_.pop_front();
    if (apply_queue_.empty()) apply_queue_changed_.notify_all();
    if (observer_) observer_();
    if (store_->get_statistics().miss_count != miss_count) preload_queued_frames();
    context_.scheduler.yield_if_due();
  }
}

void LocalData::preload_queued_frames() {
  std::size_t size = 0;
  for (std::size_t index = 0; index < apply_queue_.size() && size < kPreloadSize; ++index) {
    QueuedFrame& queued = apply_queue_[index];
    const std::string_view records = queued.frame->get_frame().records;
    size += queued.frame->get_bytes().size();
    if (std::exchange(queued.is_preloaded, true)) continue;
    state_->visit_written_keys(records, [this](TreeId tree_id, std::string_view key) {
      store_->preload_leaf(tree_id, key);
    });
  }
}

void LocalData::finish_frame(Position position, std::optional<std::size_t> entry_size) {
  applied_position_ = position;
  if (has_volatile_state()) checkpoints_->exclude_continued_writes(state_->get_versions());
  if (!entry_size) return;
  checkpoints_->count_entry(*entry_size);
  checkpoints_->start_checkpoint_if_due(*state_, position, log_->get_description().history);
}

void LocalData::wait_until_applied() {
  apply_queue_changed_.wait_until([&] { return apply_queue_.empty(); });
}

void LocalData::advance_published_lsn(Lsn lsn) {
  source_published_lsn_ = std::max(source_published_lsn_, std::min(lsn, log_->get_end_lsn()));
}

Lsn LocalData::get_published_lsn() const {
  return std::max({source_published_lsn_, log_->get_description().published_lsn,
                   state_ ? state_->get_published_lsn() : Lsn{}});
}

void LocalData::advance_stable_lsn(Lsn lsn) {
  stable_lsn_ = std::max(stable_lsn_, std::min(lsn, log_->get_end_lsn()));
  checkpoints_->set_stable_lsn(std::min(stable_lsn_, log_->get_durable_lsn()));
}

void LocalData::handle_tick() {
  log_->set_checkpoint_lsn(checkpoints_->get_committed_lsn());
  log_->expire_retentions();
  if (slot_log_backfill_) slot_log_backfill_->handle_tick();
  slot_retention_.reset();
  if (const std::optional<Lsn> lsn = checkpoints_->find_slot_lsn())
    slot_retention_.emplace(log_->get_retention(), *lsn, context_.options.max_slot_wal_keep_size);
}

bool LocalData::may_lack_slot_log() const {
  return has_opened_slots_ && !has_volatile_state() &&
         log_->get_wal().get_base_position().lsn == log_->get_end_lsn();
}

bool LocalData::has_volatile_state() const {
  return state_ && applied_position_.lsn >= last_durable_only_lsn_ && state_->has_volatile_state();
}

bool LocalData::is_congested() const {
  if (log_->is_congested() || apply_queue_size_ > kMaxApplyQueueSize) return true;
  if (checkpoints_->is_checkpoint_running() && get_space_level() == SpaceLevel::kExhausted)
    return true;
  // Throttling the primary would not shorten the page faults for a large row.
  return !is_prefaulting_heap() && get_apply_delay() > kMaxApplyDelay;
}

Duration LocalData::get_disk_stall_time() const {
  const Duration delay = get_apply_delay();
  const Duration read_time = context_.disk.get_read_wait_time(context_.clock);
  return std::max(delay > kMaxApplyDelay ? std::min(delay, get_disk_wait_time()) : Duration{},
                  read_time > context_.options.failure_timeout / 2 ? read_time : Duration{});
}

Duration LocalData::get_apply_delay() const {
  return apply_queue_.empty() ? Duration{}
                              : context_.loop.get_time() - apply_queue_.front().receive_time;
}

}  // namespace holdfast
