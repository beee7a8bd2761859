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
// A node that has more WAL than the primary gets this long to continue a chain.
constexpr Duration kGapDelay = 3s;
constexpr std::size_t kMaxSampleCount = 100'000;
// A restore replays at most this much log, or as much as its base holds.
constexpr std::uint64_t kMaxReplaySize = std::uint64_t{4} << 30;
constexpr Duration kMaxBaseInterval = 24h;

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

LogHeader make_next_header(LogHeader header, const LogPiece& piece, const std::string& pair_name) {
  header.pair_name = pair_name;
  header.start_position = std::exchange(header.end_position, piece.end_position);
  header.previous_commit =
      std::exchange(header.last_commit, piece.last_commit.value_or(header.last_commit));
  header.chain_size += piece.entries.size();
  return header;
}

bool needs_base(const Timeline& timeline, const LogHeader& head, Duration retention) {
  const std::vector<Lsn> base_lsns = timeline.list_bases();
  if (base_lsns.empty() || base_lsns.back() < head.chain_start_lsn) return true;
  ObjectReader reader(timeline.get_base_path(base_lsns.back()));
  const LogHeader base_head = timeline.read_base_header(reader, base_lsns.back()).log_head;
  return head.chain_size >
             base_head.chain_size + std::max(kMaxReplaySize, reader.get_remaining_size()) ||
         head.last_commit.time - base_head.last_commit.time >
             std::min(kMaxBaseInterval, retention / 2);
}

void expire_timelines(const Timeline& current, WallTime min_time) {
  current.expire_objects(min_time);
  for (const Timeline& timeline : Timeline::list_timelines(current.get_directory().parent_path())) {
    if (timeline.get_id().data_id != current.get_id().data_id ||
        timeline.get_id() >= current.get_id())
      continue;
    if (timeline.find_last_header().value_or(LogHeader{}).last_commit.time < min_time) {
      std::filesystem::remove_all(timeline.get_directory());
    }
  }
}

}  // namespace

void Archiver::set_input(std::optional<ArchiverInput> input) {
  const std::scoped_lock lock(mutex_);
  if (!input || !input_ || input->record.forced_epoch != input_->record.forced_epoch) {
    unarchived_samples_.clear();
  }
  input_ = std::move(input);
  if (input_ && unarchived_samples_.size() < kMaxSampleCount) {
    unarchived_samples_.push_back({input_->published_position.lsn, Clock::now()});
  }
}

ArchiverStatus Archiver::get_status() const {
  const std::scoped_lock lock(mutex_);
  if (!input_) return {};
  ArchiverStatus status{
      .url = input_->record.archive->url,
      .error = log_worker_.error.empty() ? base_worker_.error : log_worker_.error};
  if (!unarchived_samples_.empty()) {
    status.lag = std::chrono::floor<Duration>(Clock::now() - unarchived_samples_.front().time);
  }
  return status;
}

Duration Archiver::run_step(Worker& worker, Duration (Archiver::*function)(const Step&),
                            Duration error_pause) {
  std::unique_lock lock(mutex_);
  const std::optional<ArchiverInput> input = input_;
  lock.unlock();
  if (!input || input->published_position.epoch == Epoch{}) return kStepInterval;

  Duration pause = error_pause;
  std::string error;
  try {
    if (!worker.send_request) worker.send_request = create_sender_();
    const Timeline timeline(parse_archive_url(input->record.archive->url),
                            {input->record.data_id, input->record.forced_epoch});
    pause = (this->*function)({*input, timeline, worker.send_request});
  } catch (const std::exception& exception) {
    error = exception.what();
  }
  lock.lock();
  if (!error.empty() && worker.error.empty()) spdlog::error("archiving has failed: {}", error);
  if (error.empty() && !worker.error.empty()) spdlog::info("archiving continues");
  worker.error = std::move(error);
  return pause;
}

Duration Archiver::continue_log(const Step& step) {
  const Timeline& timeline = step.timeline;
  // After an exception, the next step reads the head from the archive again.
  std::optional<LogHeader> head = std::exchange(head_, std::nullopt);
  if (std::exchange(timeline_directory_, timeline.get_directory()) != timeline.get_directory() ||
      !head) {
    publish_progress({}, /*is_writer=*/false);
    loss_time_.reset();
    timeline.create_directories();
    head = timeline.find_last_header().value_or(LogHeader{.timeline_id = timeline.get_id()});
  }
  const bool has_other_writer = follow_other_writers(timeline, *head);
  publish_progress(*head, is_writer_ && !has_other_writer);
  if (has_other_writer) loss_time_.reset();

  const bool is_due = is_writer_ || get_status().lag >= get_writer_delay(step.input.role);
  if (is_due && !is_writer_ && !has_other_writer) {
    // Another node may have started a new chain.
    const std::optional<LogHeader> last_header = timeline.find_last_header();
    if (last_header && last_header->end_position.lsn > head->end_position.lsn) head = last_header;
  }
  const bool is_empty = head->end_position.lsn == Lsn{};
  const auto [data_id, forced_epoch] = timeline.get_id();
  auto piece = expect_reply<LogPiece>(step.send_request(
      step.input.record.pair_id,
      LogRequest{data_id, forced_epoch, head->end_position, is_due && !is_empty}));

  Duration pause = kStepInterval;
  if (is_empty || piece.lacks_entries) {
    handle_lost_entries(step, *head);
  } else if (piece.end_position.lsn > head->end_position.lsn) {
    const LogObject object{make_next_header(*head, piece, step.input.record.name),
                           std::move(piece.entries)};
    const bool is_written = timeline.write_log_object(object);
    if (is_written) head = object.header;
    // The primary leaves the rest of a chain that it has started, and so its base, to the spare.
    publish_progress(*head, is_written && head->start_position.lsn != head->chain_start_lsn);
    if (is_written && head->end_position.lsn < step.input.published_position.lsn) pause = {};
  }
  head_ = std::move(head);
  return pause;
}

bool Archiver::follow_other_writers(const Timeline& timeline, LogHeader& head) {
  const Lsn previous_lsn = head.end_position.lsn;
  while (exists(timeline.get_log_path(head.end_position.lsn))) {
    head = timeline.read_log_header(head.end_position.lsn);
  }
  return head.end_position.lsn != previous_lsn;
}

void Archiver::handle_lost_entries(const Step& step, LogHeader& head) {
  if (!loss_time_) loss_time_ = Clock::now();
  const Position position = step.input.published_position;
  if (step.input.role != Role::kPrimary || position.lsn <= head.end_position.lsn) return;
  if (head.end_position.lsn != Lsn{}) {
    if (Clock::now() - *loss_time_ < kGapDelay) return;
    spdlog::error(
        "the archive has a gap from LSN {} to {}, because no node has that WAL; see "
        "max_archive_backlog",
        to_integer(head.end_position.lsn), to_integer(position.lsn));
  }
  loss_time_.reset();
  head = {.timeline_id = head.timeline_id,
          .end_position = position,
          .last_commit = {.time = head.last_commit.time},
          .chain_start_lsn = position.lsn};
}

void Archiver::publish_progress(const LogHeader& head, bool is_writer) {
  is_writer_ = is_writer;
  const std::scoped_lock lock(mutex_);
  written_head_ = is_writer ? std::optional(head) : std::nullopt;
  while (!unarchived_samples_.empty() && unarchived_samples_.front().lsn <= head.end_position.lsn) {
    unarchived_samples_.pop_front();
  }
}

Duration Archiver::continue_bases(const Step& step) {
  std::unique_lock lock(mutex_);
  const std::optional<LogHeader> head = written_head_;
  lock.unlock();
  const Duration retention = step.input.record.archive->retention;
  if (head && head->timeline_id == step.timeline.get_id() &&
      needs_base(step.timeline, *head, retention)) {
    // First, because a full archive may need that space.
    expire_timelines(step.timeline, head->last_commit.time - retention);
    write_base(step, *head);
  }
  return kStepInterval;
}

void Archiver::write_base(const Step& step, const LogHeader& head) {
  ObjectWriter writer(step.timeline.get_temporary_directory());
  writer.append_block(encode_value(BaseHeader{head}));
  BackupRequest request{.backup_id = SystemRandom().generate_value<BackupId>(),
                        .min_published_lsn = head.end_position.lsn};
  BackupPiece piece;
  while (!piece.is_last) {
    piece = expect_reply<BackupPiece>(step.send_request(step.input.record.pair_id, request));
    writer.append_block(piece.bytes);
    request.offset += piece.bytes.size();
    // After a forced promotion, the backup could hold another timeline's commits.
    const std::scoped_lock lock(mutex_);
    if (is_stopping_ || !input_ || input_->record.forced_epoch != head.timeline_id.forced_epoch)
      return;
  }
  writer.publish_object(step.timeline.get_base_path(piece.published_lsn));
  spdlog::info("archived a base backup of {} MiB at LSN {}", request.offset >> 20,
               to_integer(piece.published_lsn));
}

}  // namespace holdfast::archive
