#include "archive/archiver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "io/system_random.h"

namespace holdfast::archive {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStepInterval = 500ms;
// A new timeline needs several steps of two nodes until it is restorable.
constexpr Duration kStartupStepInterval = 100ms;
constexpr Duration kStartupDuration = 5s;
// A node that has more WAL than the primary gets this long to continue a chain.
constexpr Duration kGapDelay = 3s;
// A working archive stays below this lag, and so causes no write to the data directory.
constexpr Duration kMinStoredLag = 3s;
constexpr Duration kLagStoreInterval = 1s;
constexpr std::size_t kMaxSampleCount = 100'000;
constexpr std::size_t kMinPartSize = std::size_t{8} << 20;
// A restore replays at most this much log, or as much as its base holds.
constexpr std::uint64_t kMaxReplaySize = std::uint64_t{4} << 30;
constexpr Duration kMaxBaseInterval = 24h;
// The search for lost objects takes at most this fraction of the time.
constexpr int kCheckIntervalFactor = 100;
constexpr Duration kMinCheckInterval = 2s;

WallTime get_wall_time() { return std::chrono::floor<Duration>(std::chrono::system_clock::now()); }

// Returns the lag from which a node in `role` starts to write.
Duration get_writer_delay(Role role) {
  if (role == Role::kSpare) return {};
  return role == Role::kStandby ? 750ms : 1250ms;
}

template <typename Reply>
Reply expect_reply(AdminReply reply) {
  if (const auto* error = std::get_if<AdminError>(&reply)) {
    throw std::runtime_error("cannot read the node's data: " + error->message);
  }
  return std::get<Reply>(std::move(reply));
}

bool is_base_recent(const std::optional<BaseHeader>& base, const LogHeader& head,
                    Duration retention) {
  return base &&
         head.chain_size <= base->log_head.chain_size + std::max(kMaxReplaySize, base->size) &&
         head.last_commit.time - base->log_head.last_commit.time <=
             std::min(kMaxBaseInterval, retention / 2);
}

}  // namespace

LogHeader make_next_header(LogHeader header, const LogPiece& piece, const std::string& pair_name) {
  header.pair_name = pair_name;
  header.start_position = std::exchange(header.end_position, piece.end_position);
  header.previous_commit =
      std::exchange(header.last_commit, piece.last_commit.value_or(header.last_commit));
  header.chain_size += piece.entries.size();
  return header;
}

void Archiver::set_input(std::optional<ArchiverInput> input) {
  const std::scoped_lock lock(mutex_);
  if (!input || !input_ || input->record.forced_epoch != input_->record.forced_epoch) {
    unarchived_samples_.clear();
    unrestorable_time_.reset();
    chain_time_.reset();
    complete_time_.reset();
    if (input) restore_lag(*input);
  }
  input_ = std::move(input);
  if (!statistics_.start_time) statistics_.start_time = get_wall_time();
  if (input_ && unarchived_samples_.size() < kMaxSampleCount) {
    unarchived_samples_.push_back({input_->published_position.lsn, Clock::now(),
                                   input_->role == Role::kPrimary || input_->record.is_replica()});
  }
}

void Archiver::restore_lag(const ArchiverInput& input) {
  const Configuration& record = input.record;
  if (!lag_origin_ || lag_origin_->url != record.archive->location.url ||
      lag_origin_->data_id != record.data_id || lag_origin_->forced_epoch != record.forced_epoch)
    return;
  const Duration lag = std::max(get_wall_time() - lag_origin_->time, Duration{});
  unarchived_samples_.push_back({lag_origin_->lsn, Clock::now() - lag, /*has_all_commits=*/false});
}

Duration Archiver::store_lag() {
  std::unique_lock lock(mutex_);
  if (!input_) return kLagStoreInterval;
  std::optional<LagOrigin> origin;
  if (!unarchived_samples_.empty()) {
    const PublicationSample& sample = unarchived_samples_.front();
    const Configuration& record = input_->record;
    if (const auto lag = std::chrono::floor<Duration>(Clock::now() - sample.time);
        lag >= kMinStoredLag) {
      origin = LagOrigin{record.archive->location.url, record.data_id, record.forced_epoch,
                         sample.lsn, get_wall_time() - lag};
    }
  }
  if (origin.has_value() == lag_origin_.has_value() && (!origin || origin->lsn == lag_origin_->lsn))
    return kLagStoreInterval;
  lag_origin_ = origin;
  lock.unlock();
  write_lag_file(lag_path_, origin);
  return kLagStoreInterval;
}

Duration Archiver::get_log_lag() const {
  const std::scoped_lock lock(mutex_);
  if (unarchived_samples_.empty()) return {};
  return std::chrono::floor<Duration>(Clock::now() - unarchived_samples_.front().time);
}

ArchiverStatus Archiver::get_status() const {
  const Duration log_lag = get_log_lag();
  const std::scoped_lock lock(mutex_);
  if (!input_) return {.statistics = statistics_};
  ArchiverStatus status{.url = input_->record.archive->location.url,
                        .lag = log_lag,
                        .error = log_worker_.error.empty() ? base_worker_.error : log_worker_.error,
                        .statistics = statistics_};
  if (complete_time_)
    status.complete_age = std::chrono::ceil<Duration>(Clock::now() - *complete_time_);
  if (unrestorable_time_)
    status.lag =
        std::max(log_lag, std::chrono::floor<Duration>(Clock::now() - *unrestorable_time_));
  return status;
}

Duration Archiver::run_step(Worker& worker, Duration (Archiver::*function)(const Step&),
                            Duration error_pause) {
  std::unique_lock lock(mutex_);
  const std::optional<ArchiverInput> input = input_;
  lock.unlock();
  if (!input || input->published_position.epoch == Epoch{}) {
    worker.timeline.reset();
    return kStepInterval;
  }

  Duration pause = error_pause;
  std::string error;
  try {
    if (!worker.send_request) worker.send_request = create_sender_();
    const ArchiveLocation& location = input->record.archive->location;
    const TimelineId id{input->record.data_id, input->record.forced_epoch};
    const bool is_reopened = std::exchange(worker.location, location) != location ||
                             !worker.timeline || worker.timeline->get_id() != id;
    if (is_reopened) {
      worker.timeline = Timeline::open_for_pair(Archive(location, stop_source_.get_token()), id,
                                                input->record.pair_id);
    }
    pause = (this->*function)({*input, *worker.timeline, worker.send_request, is_reopened});
  } catch (const std::exception& exception) {
    if (stop_source_.stop_requested()) return error_pause;
    worker.send_request = nullptr;  // Its certificate may have been replaced.
    worker.timeline.reset();
    error = exception.what();
  }
  lock.lock();
  if (!error.empty() && worker.error.empty()) spdlog::error("archiving has failed: {}", error);
  if (error.empty() && !worker.error.empty()) spdlog::info("archiving continues");
  if (!error.empty() && &worker == &log_worker_) {
    ++statistics_.failed_count;
    statistics_.last_failed = {head_.end_position.lsn, get_wall_time()};
  }
  worker.error = std::move(error);
  return pause;
}

Duration Archiver::continue_log(const Step& step) {
  const Timeline& timeline = step.timeline;
  if (step.is_reopened) {
    head_ = {.timeline_id = timeline.get_id()};
    publish_progress(/*is_writer=*/false);
    loss_time_.reset();
    has_origin_ = false;
    open_time_ = Clock::now();
    head_ = timeline.find_last_header().value_or(head_);
  }
  const bool has_other_writer = follow_other_writers(timeline);
  publish_progress(is_writer_ && !has_other_writer);
  if (has_other_writer) loss_time_.reset();

  const bool is_due = is_writer_ || get_log_lag() >= get_writer_delay(step.input.role);
  if ((is_due || head_.end_position.lsn == Lsn{}) && !is_writer_ && !has_other_writer) {
    // Another node may have started a new chain.
    const std::optional<LogHeader> last_header = timeline.find_last_header();
    if (last_header && last_header->end_position.lsn > head_.end_position.lsn) {
      head_ = *last_header;
      loss_time_.reset();
    }
  }
  const bool is_empty = head_.end_position.lsn == Lsn{};
  const auto [data_id, forced_epoch] = timeline.get_id();
  std::optional<Lsn> max_lsn;
  if (step.input.record.is_replica()) max_lsn = step.input.published_position.lsn;
  auto piece = expect_reply<LogPiece>(step.send_request(
      step.input.record.pair_id,
      LogRequest{data_id, forced_epoch, head_.end_position, is_due && !is_empty, max_lsn}));

  if (is_empty || piece.lacks_entries) {
    handle_lost_entries(step);
  } else if (piece.end_position.lsn > head_.end_position.lsn) {
    loss_time_.reset();
    const LogObject object{make_next_header(head_, piece, step.input.record.name),
                           std::move(piece.entries)};
    if (!std::exchange(has_origin_, true)) timeline.write_origin(step.input.record.pair_id);
    timeline.write_named_points(piece.named_points);
    const bool is_written = timeline.write_log_object(object);
    if (is_written) advance_head(object.header);
    // The primary leaves the rest of a chain that it has started, and so its base, to the spare.
    publish_progress(is_written && head_.start_position.lsn != head_.chain_start_lsn);
    if (is_written && head_.end_position.lsn < step.input.published_position.lsn) return {};
  }
  return Clock::now() - open_time_ < kStartupDuration ? kStartupStepInterval : kStepInterval;
}

bool Archiver::follow_other_writers(const Timeline& timeline) {
  const Lsn previous_lsn = head_.end_position.lsn;
  while (auto header = timeline.find_log_header(head_.end_position.lsn))
    advance_head(std::move(*header));
  return head_.end_position.lsn != previous_lsn;
}

void Archiver::advance_head(LogHeader header) {
  head_ = std::move(header);
  const std::scoped_lock lock(mutex_);
  ++statistics_.archived_count;
}

void Archiver::handle_lost_entries(const Step& step) {
  publish_progress(/*is_writer=*/false);
  if (!loss_time_) loss_time_ = Clock::now();
  if (step.input.record.is_replica()) {  // It starts no chain, so its lag would grow forever.
    const std::scoped_lock lock(mutex_);
    unarchived_samples_.clear();
  }
  const Position position = step.input.published_position;
  if (step.input.role != Role::kPrimary || position.lsn <= head_.end_position.lsn) return;
  if (head_.end_position.lsn != Lsn{}) {
    if (Clock::now() - *loss_time_ < kGapDelay) return;
    spdlog::error(
        "the archive has a gap from LSN {} to {}, because no node has that WAL; see "
        "max_archive_backlog",
        to_integer(head_.end_position.lsn), to_integer(position.lsn));
  }
  loss_time_.reset();
  head_ = {.timeline_id = head_.timeline_id,
           .end_position = position,
           .last_commit = {.time = head_.last_commit.time},
           .chain_start_lsn = position.lsn};
  is_writer_ = true;
}

void Archiver::publish_progress(bool is_writer) {
  is_writer_ = is_writer;
  const bool has_object = head_.end_position.lsn > head_.chain_start_lsn;
  const std::scoped_lock lock(mutex_);
  if (is_writer && has_object && !has_written_head_) base_thread_.request_step();
  has_written_head_ = is_writer && has_object;
  if (std::exchange(published_chain_lsn_, head_.chain_start_lsn) != head_.chain_start_lsn &&
      !chain_time_ && !unarchived_samples_.empty())
    chain_time_ = unarchived_samples_.front().time;
  last_head_ = has_object ? std::optional(head_) : std::nullopt;
  if (has_object && head_.last_commit.lsn != Lsn{})
    statistics_.last_archived = {head_.start_position.lsn, head_.last_commit.time};
  // The archive has frames that the pair has lost, and none of those that replace them.
  if (input_ && input_->published_position.epoch > head_.end_position.epoch &&
      input_->published_position.lsn < head_.end_position.lsn)
    return;
  while (!unarchived_samples_.empty() &&
         unarchived_samples_.front().lsn <= head_.end_position.lsn) {
    if (const PublicationSample& sample = unarchived_samples_.front();
        sample.has_all_commits && sample.lsn != Lsn{})
      complete_time_ = sample.time;
    unarchived_samples_.pop_front();
  }
}

Duration Archiver::continue_bases(const Step& step) {
  if (step.is_reopened) {
    last_base_.reset();
    base_check_.reset();
    damaged_base_lsn_ = {};
    next_check_time_ = {};
  }
  if (unfinished_base_) {
    Timeline(step.timeline.get_archive(), unfinished_base_->log_head.timeline_id)
        .remove_base_parts(*unfinished_base_);
    unfinished_base_.reset();
  }
  std::unique_lock lock(mutex_);
  const std::optional<LogHeader> head = last_head_;
  const bool is_writer = has_written_head_;
  lock.unlock();
  // The backup of a replica would hold the other site's commits.
  if (step.input.record.is_replica()) set_restorable(true);
  if (!head || head->timeline_id != step.timeline.get_id() || step.input.record.is_replica())
    return kStepInterval;

  const Duration retention = step.input.record.archive->retention;
  const bool has_base = last_base_ && base_check_->get_base_lsn() >= head->chain_start_lsn;
  if (has_base) set_restorable(true);
  if (has_base && !is_writer) return kStepInterval;
  if (has_base && is_base_recent(last_base_, *head, retention) && Clock::now() < next_check_time_)
    return kStepInterval;
  // After a change of the URL, `head` may still be that of the former archive.
  if (!step.timeline.find_log_header(head->start_position.lsn)) return kStepInterval;
  last_base_ = find_intact_base(step.timeline, *head, is_writer);
  set_restorable(last_base_.has_value());
  if (!is_writer || is_base_recent(last_base_, *head, retention)) return kStepInterval;
  step.timeline.write_origin(step.input.record.pair_id);  // It may have been lost too.
  try {
    // First, because a full archive may need that space. No single clock decides what is removed.
    step.timeline.expire_objects(std::min(head->last_commit.time, get_wall_time()) - retention);
  } catch (const DamagedObjectError& error) {
    spdlog::error("cannot expire the archive: {}", error.what());
  }
  write_base(step, *head);
  return kStepInterval;
}

std::optional<BaseHeader> Archiver::find_intact_base(const Timeline& timeline,
                                                     const LogHeader& head, bool checks_objects) {
  const std::vector<Lsn> base_lsns = timeline.list_bases();
  if (base_lsns.empty() || base_lsns.back() < head.chain_start_lsn ||
      base_lsns.back() == damaged_base_lsn_)
    return std::nullopt;
  if (!base_check_ || base_check_->get_base_lsn() != base_lsns.back())
    base_check_.emplace(base_lsns.back());
  try {
    if (checks_objects && base_check_->check_objects(timeline, head.end_position.lsn)) {
      next_check_time_ =
          Clock::now() + kMinCheckInterval + kCheckIntervalFactor * base_check_->get_listing_time();
    }
    return timeline.read_base_header(base_lsns.back());
  } catch (const DamagedObjectError& error) {
    spdlog::error("the archive needs a new base backup: {}", error.what());
    const std::optional<Lsn> lost_lsn = base_check_->find_lost_lsn();
    lost_lsn ? timeline.write_loss(*lost_lsn) : timeline.mark_damaged_base(base_lsns.back());
    damaged_base_lsn_ = base_lsns.back();
    return std::nullopt;
  }
}

void Archiver::set_restorable(bool is_restorable) {
  const std::scoped_lock lock(mutex_);
  const Clock::time_point time = std::exchange(chain_time_, std::nullopt).value_or(Clock::now());
  unrestorable_time_ =
      is_restorable ? std::nullopt : std::optional(unrestorable_time_.value_or(time));
}

void Archiver::write_base(const Step& step, const LogHeader& head) {
  BaseHeader base{head, SystemRandom().generate_value<BackupId>()};
  unfinished_base_ = base;
  BackupPiece piece;
  for (std::string part; !piece.is_last;) {
    piece = expect_reply<BackupPiece>(step.send_request(
        step.input.record.pair_id,
        BackupRequest{base.backup_id, base.size + part.size(), head.end_position.lsn}));
    part += piece.bytes;
    if (piece.is_last || part.size() >= kMinPartSize)
      step.timeline.append_base_part(base, std::exchange(part, {}));
    // After a forced promotion, the backup could hold another timeline's commits.
    const std::scoped_lock lock(mutex_);
    if (stop_source_.stop_requested() || !input_ || input_->record.is_replica() ||
        input_->record.forced_epoch != head.timeline_id.forced_epoch)
      return;
  }
  unfinished_base_.reset();
  step.timeline.publish_base(base, piece.published_lsn);
  spdlog::info("archived a base backup of {} MiB at LSN {}", base.size >> 20,
               to_integer(piece.published_lsn));
}

}  // namespace holdfast::archive
