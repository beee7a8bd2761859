#pragma once

#include <chrono>
#include <optional>
#include <vector>

#include "archive/timeline.h"

namespace holdfast::archive {

// Checks repeatedly that the objects for a restore from one base to the end of its chain exist. It
// reads the header of each log object once, and afterwards only listings.
class BaseCheck {
 public:
  explicit BaseCheck(Lsn base_lsn) : base_lsn_(base_lsn), checked_lsn_(base_lsn) {}

  // Returns false if the log up to `end_lsn` needs another call. Blocks, and throws as the
  // functions of Timeline do.
  bool check_objects(const Timeline& timeline, Lsn end_lsn);

  [[nodiscard]] Lsn get_base_lsn() const { return base_lsn_; }
  // Returns how long the listing of the log took, which each call that returns true repeats.
  [[nodiscard]] std::chrono::steady_clock::duration get_listing_time() const {
    return listing_time_;
  }
  // After a DamagedObjectError: the LSN after which the log is unusable, if that was the cause.
  [[nodiscard]] std::optional<Lsn> find_lost_lsn() const {
    return is_reading_log_ ? std::optional(checked_lsn_) : std::nullopt;
  }

 private:
  Lsn base_lsn_;
  Lsn checked_lsn_;
  std::vector<Lsn> start_lsns_;  // Of the log objects up to `checked_lsn_`.
  std::chrono::steady_clock::duration listing_time_{};
  bool is_reading_log_ = false;
};

}  // namespace holdfast::archive
