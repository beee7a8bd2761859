#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "archive/archive_object.h"
#include "replication/backup_request.h"

namespace holdfast::archive {

// Returns the directory of a file:// URL. Throws std::invalid_argument for any other `url`.
std::filesystem::path parse_archive_url(std::string_view url);

// A restore changes the first field, and a forced promotion the second.
struct TimelineId {
  DataId data_id{};
  Epoch forced_epoch{};

  friend auto operator<=>(const TimelineId&, const TimelineId&) = default;
};

// The first block of a log object. Its second block has the TimedEntries after `start_position`, up
// to `end_position`. A *chain* is a sequence of objects of which each starts where the previous
// ends.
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

// The first block of a base object. The other blocks form a backup file.
struct BaseHeader {
  LogHeader log_head;  // The last log object when the backup started.
};

// The archived history of one pair, between its restores and forced promotions:
//
//   ROOT/DATA_ID-FORCED_EPOCH/base/PUBLISHED_LSN
//                             log/START_LSN_PREFIX/START_LSN
//                             partial/RANDOM
//
// Objects are created only if absent and never change, so several nodes may write at once. All
// functions block, and throw std::system_error or DamagedObjectError.
class Timeline {
 public:
  Timeline(const std::filesystem::path& root_directory, TimelineId id);

  // In ascending order of their ids.
  static std::vector<Timeline> list_timelines(const std::filesystem::path& root_directory);

  [[nodiscard]] TimelineId get_id() const { return id_; }
  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  [[nodiscard]] std::filesystem::path get_log_path(Lsn start_lsn) const;
  [[nodiscard]] std::filesystem::path get_base_path(Lsn published_lsn) const;
  [[nodiscard]] std::filesystem::path get_temporary_directory() const {
    return directory_ / "partial";
  }

  // Both ascending.
  [[nodiscard]] std::vector<Lsn> list_log_objects() const;
  [[nodiscard]] std::vector<Lsn> list_bases() const;
  // Returns the header of the last log object that starts at or before `max_start_lsn`.
  [[nodiscard]] std::optional<LogHeader> find_last_header(Lsn max_start_lsn = Lsn{
                                                              ~std::uint64_t{0}}) const;
  [[nodiscard]] std::optional<LogHeader> find_previous_header(Lsn start_lsn) const;
  [[nodiscard]] LogHeader read_log_header(Lsn start_lsn) const;
  [[nodiscard]] LogObject read_log_object(Lsn start_lsn) const;
  // Returns the header of a log object that has the entries directly after `lsn`.
  [[nodiscard]] LogHeader find_continuation(Lsn lsn) const;
  // Reads the first block of `reader`, which is that of the base `published_lsn`.
  BaseHeader read_base_header(ObjectReader& reader, Lsn published_lsn) const;

  // Does not create the root directory, whose absence may mean that its file system is not mounted.
  void create_directories() const;
  // Returns false if another object has that start position.
  [[nodiscard]] bool write_log_object(const LogObject& object) const;
  // Removes the objects that no restore to `min_time` or later needs. The last base stays.
  void expire_objects(WallTime min_time) const;

 private:
  [[nodiscard]] LogHeader read_log_header(ObjectReader& reader, Lsn start_lsn) const;

  TimelineId id_;
  std::filesystem::path directory_;
};

}  // namespace holdfast::archive
