#include "request/shared_snapshots.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "sql/distribution/distribution_context.h"
#include "sql/types/value_errors.h"

namespace holdfast {

std::string make_snapshot_name(const Session& session, CommitSequence sequence) {
  return fmt::format("{:08X}-{:08X}-1", to_integer(session.id), to_integer(sequence));
}

void import_snapshot(SessionEnvironment& environment, Session& session, const std::string& name) {
  check_snapshot_assignment(session, "SET TRANSACTION SNAPSHOT");
  const std::vector<std::string> parts = absl::StrSplit(name, absl::MaxSplits('-', 2));
  std::uint32_t exporter_id = 0;
  std::uint64_t number = 0;
  if (parts.size() != 3 || !absl::SimpleHexAtoi(parts[0], &exporter_id) ||
      !absl::SimpleHexAtoi(parts[1], &number)) {
    sql::throw_formatted_error(sqlstate::kInvalidParameterValue,
                               "invalid snapshot identifier: \"{}\"", name);
  }
  StatementTask task(*session.handle);
  const CommitSequence sequence{number};
  // The exporter may end at any time after the test, so the pin precedes that.
  const Snapshot snapshot =
      session.handle->get_link().pin_snapshot(std::min(sequence, task.get_published_sequence()));
  if (snapshot.get_sequence() != sequence || !task.run_on_write_thread([&] {
        return environment.directory.has_snapshot(SessionId{exporter_id}, sequence);
      })) {
    sql::throw_formatted_error(sqlstate::kUndefinedObject, "snapshot \"{}\" does not exist", name);
  }
  assign_snapshot(session, snapshot);
}

void check_snapshot_assignment(const Session& session, std::string_view command_name) {
  if (session.distribution) sql::throw_not_distributable(command_name);
  const TransactionState& transaction = *session.transaction;
  if (transaction.concurrency_mode || !session.savepoints.get_slots().empty()) {
    sql::throw_formatted_error(sqlstate::kActiveSqlTransaction,
                               "{} must be called before any query", command_name);
  }
  using enum sql::IsolationLevel;
  if (transaction.isolation_level == kRepeatableRead ||
      (transaction.isolation_level == kSerializable && transaction.is_read_only))
    return;
  sql::throw_formatted_error(sqlstate::kFeatureNotSupported,
                             "{} needs a transaction that is REPEATABLE READ, or SERIALIZABLE and "
                             "READ ONLY",
                             command_name);
}

void assign_snapshot(Session& session, const Snapshot& snapshot) {
  TransactionState& transaction = session.transaction.edit();
  transaction.concurrency_mode = sql::ConcurrencyMode::kTransactionSnapshot;
  transaction.snapshot_sequence = snapshot.get_sequence();
  session.snapshot_pin = snapshot;
}

}  // namespace holdfast
