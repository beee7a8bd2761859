#include "sql/distribution/restore_points.h"

#include <algorithm>

#include "sql/distribution/distribution_context.h"
#include "txn/restore_point_label.h"

namespace holdfast::sql {

WallTime choose_restore_time(std::optional<std::string> name, ExecutionContext& context) {
  DistributionContext& distribution = get_distribution(context);
  if (!distribution.is_origin() || context.is_read_only) {
    throw_sql_error(sqlstate::kReadOnlySqlTransaction,
                    "cannot create a restore point of all pairs in a read-only transaction");
  }
  // So that pair logs every attempt, and its restore refuses a name that has several times.
  distribution.require_pair(kFirstPair);
  DataAccess& access = context.access;
  ClockAdvance advance{access.run_on_write_thread([&] { return read_clock({}, context); }),
                       std::move(name)};
  if (!distribution.is_only_pair(context)) {
    // The results alone decide, so a step that is repeated after a takeover logs the same time.
    for (const std::string_view bytes :
         distribution.require_rows(ClockRead{std::exchange(advance.time, {})}, context)) {
      const std::optional<WallTime> time = decode_value<OperationResult>(bytes).clock_time;
      if (!time) throw_not_distributable("a restore point in a query of all pairs");
      advance.time = std::max(advance.time, *time);
    }
  }
  access.run_on_write_thread([&] { run_operation(advance, context); });
  distribution.add_operation(advance, context);
  return advance.time;
}

WallTime read_clock(const ClockRead& read, ExecutionContext& context) {
  context.access.assert_write_thread();
  const VersionStore& versions = context.access.get_manager().versions;
  return std::max({read.origin_time, versions.read_commit_clock(), versions.get_last_timestamp()});
}

void run_operation(const ClockAdvance& advance, ExecutionContext& context) {
  context.access.assert_write_thread();
  VersionStore& versions = context.access.get_manager().versions;
  versions.keep_timestamps_after(advance.time);
  // The commit gives the log a later timestamp, which shows a restore that nothing is missing.
  context.access.get_writer().open_write_set();
  if (!advance.name) return;
  versions.append_annotation(
      {.kind = AnnotationKind::kRestorePoint,
       .bytes = RestorePointLabel{*advance.name, advance.time}.encode_label()});
}

}  // namespace holdfast::sql
