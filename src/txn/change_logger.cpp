#include "txn/change_logger.h"

#include "txn/version_store.h"

namespace holdfast {

Lsn ChangeLogger::get_period_start(Lsn lsn) {
  constexpr std::uint64_t kPeriodFrameCount = 64;  // Part of the data format.
  return Lsn{to_integer(lsn) / kPeriodFrameCount * kPeriodFrameCount};
}

bool ChangeLogger::is_enabled() const { return !versions_.get_slot_table().get_slots().empty(); }

void ChangeLogger::log_description(const LoggedDescription& description) {
  if (!is_enabled()) return;
  const Lsn start_lsn = get_period_start(versions_.get_sealed_lsn());
  if (std::exchange(period_start_lsn_, start_lsn) != start_lsn) forget_descriptions();
  if (!logged_hashes_.insert(description.hash).second) return;
  versions_.append_annotation(
      {WriteId{}, AnnotationKind::kTableDescription, encode_value(description)});
}

void ChangeLogger::log_change(const AnnotationRecord& record) {
  if (is_enabled()) versions_.append_annotation(record);
}

}  // namespace holdfast
