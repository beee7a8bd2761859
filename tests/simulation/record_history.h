#pragma once

#include <algorithm>
#include <cstddef>
#include <iterator>
#include <map>
#include <optional>
#include <string>

#include "coordination/configuration.h"

namespace holdfast::testing {

// Returns a violation if `next` is the successor of `previous`, and must not be.
std::optional<std::string> check_transition(const Configuration& previous,
                                            const Configuration& next);

// Every record that any node has adopted.
class RecordHistory {
 public:
  // Returns a violation if the voters have chosen another record of that id, or if `record` must
  // not follow its predecessor.
  std::optional<std::string> add_record(const Configuration& record);
  // Notes that a node has proposed a successor of `record_id`.
  void add_ballot(RecordId record_id) { last_ballot_id_ = std::max(last_ballot_id_, record_id); }
  // For a fault that returns several voters to old disks, after which they may choose other
  // records.
  void forget_records() {
    last_damaged_lineage_ =
        std::max(last_damaged_lineage_.value_or(Epoch{}), get_latest().forced_epoch);
    records_.erase(std::next(records_.begin()), records_.end());
  }

  // Precondition of these: a record was added.
  [[nodiscard]] const Configuration& get_latest() const { return records_.rbegin()->second; }
  [[nodiscard]] bool has_undecided_ballot() const {
    return last_ballot_id_ == get_latest().get_id();
  }

  // Returns the number of epochs after `epoch` that have had a record.
  [[nodiscard]] std::size_t count_epochs_after(Epoch epoch) const;

 private:
  // By lineage and version.
  std::map<std::pair<Epoch, std::uint64_t>, Configuration> records_;
  RecordId last_ballot_id_;
  std::optional<Epoch> last_damaged_lineage_;
};

}  // namespace holdfast::testing
