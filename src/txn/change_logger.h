#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>
#include <string>

#include "txn/data_records.h"

namespace holdfast {

class VersionStore;

// What a reader of the WAL needs to decode the logged changes of one table.
struct LoggedDescription {
  std::uint64_t hash = 0;  // Of `bytes`. The changes name it.
  std::string bytes;
};
using LoggedDescriptionPtr = std::shared_ptr<const LoggedDescription>;

// Appends the annotations for logical replication, unless no slot could read them.
//
// The WAL describes itself, so a reader needs no history of the catalog: a description is repeated
// before its first use in each *period* of frames.
class ChangeLogger {
 public:
  explicit ChangeLogger(VersionStore& versions) : versions_(versions) {}

  // Returns the LSN after which a reader gets the descriptions for all changes after `lsn`.
  [[nodiscard]] static Lsn get_period_start(Lsn lsn);

  // Precedes the changes that name `description`. Precondition: their transaction has a write set.
  void log_description(const LoggedDescription& description);
  void log_change(const AnnotationRecord& record);
  // Starts a new period at once.
  void forget_descriptions() { logged_hashes_.clear(); }

 private:
  [[nodiscard]] bool is_enabled() const;

  VersionStore& versions_;
  Lsn period_start_lsn_{};
  absl::flat_hash_set<std::uint64_t> logged_hashes_;
};

}  // namespace holdfast
