#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "txn/peer_log.h"
#include "txn/slot_table.h"
#include "txn/statement_task.h"

namespace holdfast {

// Throws 42602 or 42622.
void check_slot_name(const std::string& name);

// Returns the `step_hash` for one of a step's calls, which it counts from 0 each time that it runs.
std::uint64_t add_call_index(std::uint64_t step_hash, std::uint64_t call_index);

// What the owner of a slot keeps on the write thread between two of its calls.
class SlotReader {
 public:
  virtual ~SlotReader() = default;
};

// What this primary has seen of a slot. It is not mirrored.
struct SlotActivity {
  std::shared_ptr<SlotReader> reader;  // Null unless the slot is being streamed.
  bool is_caught_up = false;
  LogPosition sent_position{};
  LogPosition written_position{};  // These three are reports of the client.
  LogPosition applied_position{};
  std::optional<WallTime> reply_time;
  std::uint64_t transaction_count = 0;
  std::uint64_t decoded_size = 0;
  std::uint64_t spilled_size = 0;
};

// A primary's operations on the SlotTable, for the write thread. A function with a `task` acts for
// its session and may suspend. A step that runs again after a takeover has the same `step_hash`,
// and so gets the same result. A missing slot is 42704, and one that another session owns 55006.
class SlotManager {
 public:
  static constexpr std::size_t kMaxSlotCount = 64;

  struct Resources {
    TransactionManager& transactions;
    WriteAheadLog& wal;
    PeerLog& peer_log;
    std::uint64_t max_wal_size;  // That the slots may retain.
    HistoryId history_id;
    std::function<bool(SessionId)> has_session;
    std::function<bool()> are_commits_enabled;
  };

  struct SlotStatus {
    std::string name;
    ReplicationSlot slot;
    bool is_streaming;
    SlotActivity activity;  // Without the reader.
    std::int64_t safe_wal_size;
  };

  struct CreationOptions {
    bool is_temporary = false;
    std::uint64_t step_hash = 0;
    Duration lock_timeout{};  // Zero: none.
    // In kCatalogTree. A transaction that changes publications has locked it.
    std::string publications_key;
    // Running statements on those tables may predate the publication, and so log no changes.
    std::function<std::vector<TreeId>()> list_published_table_ids;
  };

  explicit SlotManager(Resources resources);
  SlotManager(const SlotManager&) = delete;
  SlotManager& operator=(const SlotManager&) = delete;
  ~SlotManager() { resources_.transactions.slots = nullptr; }

  // Throws 0A000 if the node has no WAL.
  static SlotManager& get_instance(const StatementTask& task) HOLDFAST_ON_WRITE_THREAD;

  // A slot is created by two calls. The first returns once every transaction that commits later has
  // all its changes in the slot's WAL. The second takes a snapshot from after that return, and
  // waits until both members have the slot on disk. The slot then has the commits after that
  // snapshot. Throws 42602, 42710 or 53400, 25001 if the session's transaction has writes, and
  // 40P01 or 55P03 from the wait for other transactions.
  void start_creation(StatementTask& task, const std::string& name, const CreationOptions& options);
  LogPosition finish_creation(StatementTask& task, const std::string& name,
                              CommitSequence snapshot_sequence);
  void drop_slot(StatementTask& task, const std::string& name, std::uint64_t step_hash,
                 WaitPolicy policy);

  // Makes the session the owner, without a reader. Throws 55000 if the slot is lost.
  ReplicationSlot acquire_slot(SessionId session_id, const std::string& name);
  // Ends that for all its slots. It keeps its temporary ones, and loses the unfinished ones.
  void release_slots(SessionId session_id);
  // Neither position moves back. Precondition of these two: the caller owns the slot.
  void advance_slot(const std::string& name, LogPosition confirmed_position, Lsn restart_lsn);
  [[nodiscard]] SlotActivity& edit_activity(const std::string& name) { return activities_[name]; }

  [[nodiscard]] ReplicationSlot get_slot(std::string_view name) const;
  [[nodiscard]] std::vector<SlotStatus> list_slots();
  [[nodiscard]] SlotStatistics get_statistics() const;
  [[nodiscard]] WriteAheadLog& get_wal() const { return resources_.wal; }
  [[nodiscard]] PeerLog& get_peer_log() const { return resources_.peer_log; }
  [[nodiscard]] HistoryId get_history_id() const { return resources_.history_id; }
  [[noreturn]] static void throw_lost_slot(std::string_view name);

  // See txn/sender_priority.h. The priority lasts until `duration` has passed.
  void extend_sender_priority(Duration duration) {
    sender_priority_end_ = std::max(sender_priority_end_, loop_.get_time() + duration);
  }
  [[nodiscard]] bool has_sender_priority() const { return loop_.get_time() < sender_priority_end_; }
  [[nodiscard]] std::uint64_t get_max_wal_size() const { return resources_.max_wal_size; }

  void stop_maintenance() { maintenance_timer_.cancel(); }

 private:
  [[nodiscard]] const ReplicationSlot* find_slot(std::string_view name) const;
  void store_slot(const std::string& name, const std::optional<ReplicationSlot>& slot);
  void check_new_slot(const std::string& name, std::uint64_t step_hash) const;
  void wait_for_earlier_writers(StatementTask& task, const CreationOptions& options) const;
  // Waits, like a lock request, until `list_sessions` returns none.
  void wait_for_sessions(StatementTask& task, Duration lock_timeout,
                         absl::FunctionRef<std::set<SessionId>()> list_sessions) const;
  // Waits until the frame being built is published, or else until `should_stop()`.
  void wait_until_published(StatementTask& task, absl::FunctionRef<bool()> should_stop) const;
  // Applies the ends of sessions and the recycling of WAL.
  void update_slots();

  Resources resources_;
  VersionStore& versions_ = resources_.transactions.versions;
  EventLoop& loop_ = resources_.transactions.scheduler.get_loop();
  std::map<std::string, SlotActivity> activities_;
  std::map<std::string, TimePoint> drop_times_;
  TimePoint sender_priority_end_ = TimePoint::min();
  Timer maintenance_timer_{loop_, [this] { update_slots(); }};
};

}  // namespace holdfast
