#include "simulation/record_history.h"

#include <fmt/format.h>

#include <set>

#include "replication/epoch_history.h"

namespace holdfast::testing {

std::optional<std::string> check_transition(const Configuration& previous,
                                            const Configuration& next) {
  if (next.forced_epoch != previous.forced_epoch || next.version != previous.version + 1 ||
      next.epoch == previous.epoch) {
    return std::nullopt;
  }
  // The log that a forced promotion has inspected may end in frames without a WAL entry.
  const bool may_end_earlier = previous.epoch == previous.forced_epoch;
  // The only member may recover from a log that lacks only frames after the published LSN.
  const Position min_position = previous.standby || next.standby
                                    ? previous.start_position
                                    : previous.get_published_position();
  if (next.start_position < min_position && !may_end_earlier) {
    return fmt::format("epoch {} starts at {}, but its predecessor requires {}",
                       to_integer(next.epoch), format_position(next.start_position),
                       format_position(min_position));
  }
  if (!previous.standby && (next.published_lsn > previous.published_lsn ||
                            (next.published_lsn < previous.published_lsn && !may_end_earlier))) {
    return fmt::format("epoch {} publishes commits that epoch {} voided", to_integer(next.epoch),
                       to_integer(previous.epoch));
  }
  return std::nullopt;
}

std::optional<std::string> RecordHistory::add_record(const Configuration& record) {
  const auto [entry, is_new] = records_.try_emplace({record.forced_epoch, record.version}, record);
  if (record.forced_epoch <= last_damaged_lineage_) {
    entry->second = record;
    return std::nullopt;
  }
  if (entry->second != record) {
    return fmt::format("the voters have chosen both {} and {}", format_configuration(entry->second),
                       format_configuration(record));
  }
  if (!is_new || entry == records_.begin()) return std::nullopt;
  return check_transition(std::prev(entry)->second, record);
}

std::size_t RecordHistory::count_epochs_after(Epoch epoch) const {
  std::set<Epoch> epochs;
  for (const auto& [record_id, record] : records_) {
    if (record.epoch > epoch) epochs.insert(record.epoch);
  }
  return epochs.size();
}

}  // namespace holdfast::testing
