#pragma once

#include <chrono>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>

#include "archive/base_check.h"
#include "archive/lag_file.h"
#include "archive/timeline.h"
#include "coordination/periodic_thread.h"
#include "failover/admin_messages.h"
#include "sql/node_services.h"

namespace holdfast::archive {

struct ArchiverInput {
  Configuration record;  // It has an archive.
  Role role = Role::kSpare;
  Position published_position;  // Of a replica: its last commit as the source.
};

struct ArchiverStatus {
  std::string url;    // Empty unless the pair is archived.
  Duration lag{};     // The age of the oldest commit that this node has, and no restore can reach.
  std::string error;  // Empty if the last attempts succeeded.
  ArchiverStatistics statistics;
  // The age of the last moment at which this node, as the primary or in a replica, had only commits
  // that the archive now has. Unlike `lag`, it does not start at zero in a new process.
  std::optional<Duration> complete_age;
};

// Sends a request to the archiver's own node, and blocks for the reply.
using RequestSender = std::function<AdminReply(PairId, const AdminRequest&)>;

// Returns the header of the object that continues `header` with `piece`.
LogHeader make_next_header(LogHeader header, const LogPiece& piece, const std::string& pair_name);

// Copies the settled log of a data node, and base backups, to the archive that its pair's record
// names. It has a thread for each, so a slow archive delays nothing else.
//
// Every node follows the end of the archive, and keeps its WAL from there. The spare writes at
// once, the standby if the archive lags, and the primary if it lags further. Whoever has written
// the last log object continues without delay, and takes the bases.
class Archiver {
 public:
  // Each thread calls `create_sender` once. The file `lag_path` carries the lag over a restart.
  Archiver(std::function<RequestSender()> create_sender, std::filesystem::path lag_path)
      : create_sender_(std::move(create_sender)), lag_path_(std::move(lag_path)) {}
  // Waits for the file operations in progress.
  ~Archiver() { stop_source_.request_stop(); }

  // Neither blocks. Without an input, nothing is archived.
  void set_input(std::optional<ArchiverInput> input);
  [[nodiscard]] ArchiverStatus get_status() const;

 private:
  using Clock = std::chrono::steady_clock;

  // The state of one thread.
  struct Worker {
    RequestSender send_request;
    ArchiveLocation location;
    std::optional<Timeline> timeline;  // It is reopened after an error, which rereads its files.
    std::string error;                 // Guarded by `mutex_`.
  };
  struct Step {
    const ArchiverInput& input;
    const Timeline& timeline;
    const RequestSender& send_request;
    bool is_reopened;  // What the thread knew of the timeline is void.
  };
  struct PublicationSample {
    Lsn lsn;
    Clock::time_point time;
    bool has_all_commits;  // The node was the primary, or in a replica.
  };

  // These three return the pause before the next step.
  Duration run_step(Worker& worker, Duration (Archiver::*function)(const Step&),
                    Duration error_pause);
  Duration continue_log(const Step& step);
  Duration continue_bases(const Step& step);

  // Advances `head_` over the objects that other nodes have written. Returns whether there were
  // any.
  bool follow_other_writers(const Timeline& timeline);
  // `header` is that of the stored object after `head_`.
  void advance_head(LogHeader header);
  // Starts a new chain on the primary, if no node has continued `head_` for a while.
  void handle_lost_entries(const Step& step);
  // Returns the header of the newest base of `head`'s chain, unless it or its log has lost objects.
  std::optional<BaseHeader> find_intact_base(const Timeline& timeline, const LogHeader& head,
                                             bool checks_objects);
  // Makes `lag_origin_` the first sample, if it belongs to `input`. Requires `mutex_`.
  void restore_lag(const ArchiverInput& input);
  Duration store_lag();
  void set_restorable(bool is_restorable);
  [[nodiscard]] Duration get_log_lag() const;
  void write_base(const Step& step, const LogHeader& head);
  void publish_progress(bool is_writer);

  std::function<RequestSender()> create_sender_;
  std::filesystem::path lag_path_;
  std::stop_source stop_source_;

  mutable std::mutex mutex_;                                        // Guards the next nine.
  std::optional<LagOrigin> lag_origin_ = read_lag_file(lag_path_);  // As in that file.
  std::optional<ArchiverInput> input_;
  ArchiverStatistics statistics_;
  std::deque<PublicationSample> unarchived_samples_;
  std::optional<Clock::time_point> complete_time_;  // See ArchiverStatus::complete_age.
  std::optional<LogHeader> last_head_;              // The last log object.
  bool has_written_head_ = false;
  std::optional<Clock::time_point>
      unrestorable_time_;  // Since when its chain lacks an intact base.
  // Of the oldest commit that was unarchived when the chain changed, until that has a base.
  std::optional<Clock::time_point> chain_time_;

  // Only the log thread uses these.
  LogHeader head_;  // Without any object, it ends at LSN 0.
  bool is_writer_ = false;
  bool has_origin_ = false;
  Lsn published_chain_lsn_{};  // The start of the chain at the last publish_progress().
  Clock::time_point open_time_;
  std::optional<Clock::time_point>
      loss_time_;  // Since when the node lacks the entries after `head_`.

  // Only the base thread uses these.
  std::optional<BaseHeader> last_base_;
  std::optional<BaseCheck> base_check_;
  Lsn damaged_base_lsn_{};
  Clock::time_point next_check_time_;
  std::optional<BaseHeader> unfinished_base_;

  Worker log_worker_;
  Worker base_worker_;
  PeriodicThread base_thread_{"archive-base", [this] {
                                return run_step(base_worker_, &Archiver::continue_bases,
                                                std::chrono::seconds(5));
                              }};
  PeriodicThread log_thread_{
      "archive-log",
      [this] { return run_step(log_worker_, &Archiver::continue_log, std::chrono::seconds(1)); }};
  // The other two threads may be blocked in the archive.
  PeriodicThread lag_thread_{"archive-lag", [this] { return store_lag(); }};
};

}  // namespace holdfast::archive
