#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "archive/archive.h"
#include "replication/backup_request.h"

namespace holdfast::archive {

// A restore changes the first field, and a forced promotion the second.
struct TimelineId {
  DataId data_id{};
  Epoch forced_epoch{};

  friend auto operator<=>(const TimelineId&, const TimelineId&) = default;
};

// The body of a log object has the TimedEntries after `start_position`, up to `end_position`.
// A *chain* is a sequence of objects of which each starts where the previous one ends.
struct LogHeader {
  TimelineId timeline_id;
  std::string pair_name;
  Position start_position;
  Position end_position;
  // The last commits up to those two positions. The LSN is 0 while the chain has had no commit.
  CommitPoint previous_commit;
  CommitPoint last_commit;
  Lsn chain_start_lsn{};
  std::uint64_t chain_size = 0;  // The bytes of the chain's entries, up to `end_position`.
};

struct LogObject {
  LogHeader header;
  std::string entries;
};

// A base is this header, and a backup file in parts. The header is written last.
struct BaseHeader {
  LogHeader log_head;  // The last log object when the backup started.
  BackupId backup_id{};
  std::uint64_t size = 0;  // Of the backup file.
};

// The archived history of one pair, between its restores and forced promotions:
//
//   DATA_ID-FORCED_EPOCH/base/PUBLISHED_LSN
//                        parts/HEAD_LSN-BACKUP_ID/OFFSET
//                        log/LSN_PREFIX/LSN_PREFIX/LSN_PREFIX/START_LSN
//                        points/LSN
//                        origin                  The id of the pair that writes it.
//                        receipts/PUBLISHED_LSN  Proves that the base existed, and counts its
//                        parts. losses/LSN              The log object after this LSN was found
//                        missing. damaged/PUBLISHED_LSN   That base was found incomplete.
//
// The pairs of two sites share a data id, but do not continue each other's timelines. The names of
// those of the second one to arrive end with -PAIR_ID.
//
// A timeline that an earlier program wrote lacks the last four.
//
// Objects are created only if absent and never change, so several nodes may write at once. The
// functions block and throw as those of Archive do.
class Timeline {
 public:
  static constexpr Lsn kMaxLsn{~std::uint64_t{0}};

  Timeline(Archive archive, TimelineId id, std::optional<PairId> second_pair_id = {});

  // Returns the timeline that the pair has written, or is to write.
  static Timeline open_for_pair(const Archive& archive, TimelineId id, PairId pair_id);

  // In ascending order of their ids.
  static std::vector<Timeline> list_timelines(const Archive& archive);

  [[nodiscard]] const Archive& get_archive() const { return archive_; }
  [[nodiscard]] TimelineId get_id() const { return id_; }
  [[nodiscard]] std::string describe_location() const {
    return archive_.get_store().describe_object(prefix_);
  }
  [[nodiscard]] std::string get_base_key(Lsn published_lsn) const;

  // Identifies the pair within the archive.
  [[nodiscard]] DataId get_source_id() const {
    return second_pair_id_ ? static_cast<DataId>(*second_pair_id_) : id_.data_id;
  }

  // These six are ascending.
  [[nodiscard]] std::vector<Lsn> list_log_objects(Lsn max_start_lsn = kMaxLsn,
                                                  Lsn min_start_lsn = {}) const;
  // Omits those that a node has found incomplete, unless they are complete again.
  [[nodiscard]] std::vector<Lsn> list_usable_bases() const;
  [[nodiscard]] std::vector<Lsn> list_losses() const;
  [[nodiscard]] std::vector<Lsn> list_bases() const;
  [[nodiscard]] std::vector<Lsn> list_receipts() const;
  [[nodiscard]] std::vector<NamedPoint> list_named_points() const;
  [[nodiscard]] std::optional<LogHeader> find_log_header(Lsn start_lsn) const;
  // Returns the header of the last log object that starts at or before `max_start_lsn`.
  [[nodiscard]] std::optional<LogHeader> find_last_header(Lsn max_start_lsn = kMaxLsn) const;
  [[nodiscard]] std::optional<LogHeader> find_previous_header(Lsn start_lsn) const;
  [[nodiscard]] LogObject read_log_object(Lsn start_lsn) const;
  // Returns a log object that has the entries directly after `lsn`.
  [[nodiscard]] LogObject read_continuation(Lsn lsn) const;
  [[nodiscard]] BaseHeader read_base_header(Lsn published_lsn) const;
  [[nodiscard]] std::string read_base_part(const BaseHeader& base, std::uint64_t offset) const;
  // Throws unless the base's header and all its parts exist. It reads no part.
  void check_base_exists(Lsn published_lsn) const;
  // Throws unless the base of each receipt exists, and the origin, which precedes them.
  void check_receipts() const;
  void check_point_exists(Lsn lsn) const;
  // Returns about how many bytes of the newest base are written, even if it is incomplete.
  [[nodiscard]] std::uint64_t measure_newest_parts() const;

  // Precedes the other writes. It keeps an intact origin.
  void write_origin(PairId pair_id) const;
  void write_loss(Lsn lsn) const;
  void mark_damaged_base(Lsn published_lsn) const;
  // Returns false if another object has that start position.
  [[nodiscard]] bool write_log_object(const LogObject& object) const;
  // `points` are those of one log object, which must be written afterwards.
  void write_named_points(const std::vector<NamedPoint>& points) const;
  void append_base_part(BaseHeader& base, std::string_view bytes) const;
  void publish_base(const BaseHeader& base, Lsn published_lsn) const;
  // Precondition: publish_base() was not called for it, because a failed request may take effect.
  void remove_base_parts(const BaseHeader& base) const { remove_children(get_part_prefix(base)); }
  // Removes the objects that no restore to `min_time` or later needs, also from the earlier
  // timelines of its pair. The last base stays.
  void expire_objects(WallTime min_time) const;
  void remove_all_objects() const;

 private:
  [[nodiscard]] std::string get_log_key(Lsn start_lsn) const;
  [[nodiscard]] std::string get_part_prefix(const BaseHeader& base) const;
  [[nodiscard]] std::optional<PairId> find_origin() const;
  // Returns the LSNs that name the children of `prefix`, in ascending order.
  [[nodiscard]] std::vector<Lsn> list_lsns(const std::string& prefix) const;
  // Visits start LSNs in descending order until `visit_lsn` returns false, and returns false then.
  bool visit_log_objects(const std::string& prefix, std::size_t level_count, Lsn max_start_lsn,
                         const std::function<bool(Lsn)>& visit_lsn) const;
  [[nodiscard]] ObjectContent read_object(const std::string& key) const;
  template <typename Value>
  [[nodiscard]] std::optional<Value> find_value(const std::string& key) const;
  [[nodiscard]] LogObject decode_log_object(Lsn start_lsn, ObjectContent content) const;
  void remove_children(const std::string& prefix) const;
  void remove_objects_before(Lsn base_lsn, Lsn log_lsn) const;

  Archive archive_;
  TimelineId id_;
  std::optional<PairId> second_pair_id_;
  std::string prefix_;
};

}  // namespace holdfast::archive
