#include "request/snapshot_phase.h"

#include "request/statement_scope.h"

namespace holdfast {

sql::SnapshotReadSet::Phase get_snapshot_phase(const Session& session, bool is_read_only) {
  using enum sql::SnapshotReadSet::Phase;
  const TransactionState& transaction = *session.transaction;
  if (transaction.is_in_snapshot_phase()) return kActive;
  const bool is_available = is_read_only && !transaction.needs_read_locks &&
                            !*session.has_failed_snapshot_phase &&
                            session.unlocked_reads.get_slots().empty();
  return is_available ? kAvailable : kUnavailable;
}

void end_snapshot_phase_if_needed(SessionEnvironment& environment, Session& session,
                                  bool is_read_only) {
  const TransactionState& transaction = *session.transaction;
  if (!transaction.is_in_snapshot_phase() || (is_read_only && !transaction.needs_read_locks))
    return;
  std::vector<std::string_view> batches;
  for (const auto& [index, slot] : session.snapshot_reads.get_slots())
    batches.emplace_back(slot.value);
  StatementScope scope(environment, session, StatementScope::Purpose::kQuery);
  if (!sql::lock_snapshot_reads(batches, scope.get_context().access)) {
    session.has_failed_snapshot_phase.edit() = true;
    throw SqlException(
        {.sqlstate = sqlstate::kSerializationFailure,
         .message = "could not serialize access due to a concurrent change of rows that were read",
         .detail =
             "The transaction made a large read without locks, before it wrote or locked rows.",
         .hint = "A retry in the same session takes locks for all of its reads."});
  }
  session.snapshot_reads.erase_from(0);
  // The pin stays until the step has ended, because a takeover repeats the validation.
  TransactionState& locking_transaction = session.transaction.edit();
  locking_transaction.snapshot_sequence.reset();
  locking_transaction.needs_read_locks = true;
}

}  // namespace holdfast
