#include "subscriber/remote_publisher.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <ranges>
#include <thread>

#include "sql/types/pg_lsn.h"
#include "sql/types/value_errors.h"
#include "subscriber/quoting.h"

namespace holdfast::subscriber {
namespace {

// These bound each wait for the end of a slot's sender.
constexpr int kMaxAttemptCount = 200;
constexpr Duration kAttemptInterval = std::chrono::milliseconds(25);

}  // namespace

std::string RemotePublisher::format_publication_literals() const {
  return fmt::to_string(
      fmt::join(subscription_.publications | std::views::transform(quote_literal), ", "));
}

std::string RemotePublisher::format_slot_query(std::string_view columns) const {
  return fmt::format("SELECT {} FROM pg_replication_slots WHERE slot_name = {}", columns,
                     quote_literal(subscription_.slot_name));
}

std::vector<std::string> RemotePublisher::list_missing_publications() {
  std::vector<std::string> names = subscription_.publications;
  for (const TextRow& row : connection_.run_query("SELECT pubname FROM pg_publication", 1))
    std::erase(names, row[0]);
  return names;
}

std::set<sql::QualifiedName> RemotePublisher::list_tables() {
  const std::string query =
      fmt::format("SELECT schemaname, tablename FROM pg_publication_tables WHERE pubname IN ({})",
                  format_publication_literals());
  std::set<sql::QualifiedName> names;
  for (const TextRow& row : connection_.run_query(query, 2)) names.emplace(row[0], row[1]);
  if (subscription_.publications.size() == 1) return names;

  // If one publication has a partition and another has its root, only the root gets the rows.
  std::map<sql::QualifiedName, sql::QualifiedName> parents;
  for (const TextRow& row : connection_.run_query(
           "SELECT cn.nspname, c.relname, pn.nspname, p.relname FROM pg_inherits "
           "JOIN pg_class c ON c.oid = inhrelid JOIN pg_namespace cn ON cn.oid = c.relnamespace "
           "JOIN pg_class p ON p.oid = inhparent JOIN pg_namespace pn ON pn.oid = p.relnamespace "
           "WHERE c.relispartition",
           4))
    parents[{row[0], row[1]}] = {row[2], row[3]};
  std::erase_if(names, [&, listed_names = names](sql::QualifiedName name) {
    for (std::size_t depth = 0; depth < parents.size() && parents.contains(name); ++depth) {
      name = parents[name];
      if (listed_names.contains(name)) return true;
    }
    return false;
  });
  return names;
}

std::map<sql::QualifiedName, sql::SequencePosition> RemotePublisher::read_sequences(
    const std::set<sql::QualifiedName>& names) {
  std::map<sql::QualifiedName, sql::SequencePosition> positions;
  for (const TextRow& sequence :
       connection_.run_query("SELECT schemaname, sequencename FROM pg_sequences", 2)) {
    const sql::QualifiedName name(sequence[0], sequence[1]);
    if (!names.contains(name)) continue;
    for (const TextRow& row :
         connection_.run_query("SELECT last_value, is_called FROM " + quote_name(name), 2)) {
      sql::SequencePosition& position = positions[name] = {0, row[1] == "t"};
      if (!absl::SimpleAtoi(row[0], &position.value))
        throw_sql_error(sqlstate::kProtocolViolation,
                        "the publisher sent an invalid sequence value");
    }
  }
  return positions;
}

bool RemotePublisher::has_slot() { return !connection_.run_query(format_slot_query("1")).empty(); }

bool RemotePublisher::create_slot() try {
  connection_.run_query(fmt::format("CREATE_REPLICATION_SLOT {} LOGICAL pgoutput NOEXPORT_SNAPSHOT",
                                    quote_identifier(subscription_.slot_name)));
  return true;
} catch (SqlException& exception) {
  if (exception.get_error().message.starts_with("the publisher reported 42710")) return false;
  throw;
}

// After a RENAME, the sender of the cancelled worker has another application_name until it ends.
void RemotePublisher::check_slot_droppable() {
  const std::string query = format_slot_query(
      "active_pid, active_pid IN (SELECT pid FROM pg_stat_activity WHERE "
      "application_name <> current_setting('application_name'))");
  for (int count = 1;; ++count, std::this_thread::sleep_for(kAttemptInterval)) {
    const TextRows rows = connection_.run_query(query, 2);
    if (rows.empty()) {
      sql::throw_formatted_error(sqlstate::kConnectionFailure,
                                 "replication slot \"{}\" does not exist on the publisher",
                                 subscription_.slot_name);
    }
    if (rows[0][1] != "t") return;
    if (count < kMaxAttemptCount) continue;
    sql::throw_formatted_error(sqlstate::kConnectionFailure,
                               "replication slot \"{}\" is active for PID {} on the publisher",
                               subscription_.slot_name, rows[0][0]);
  }
}

// A worker that is not cancelled yet can start a sender after terminate_sender(). With the option
// WAIT, the publisher could drop the slot long after the caller has reported a failure.
void RemotePublisher::drop_slot_if_present() {
  for (int count = 1;; ++count, std::this_thread::sleep_for(kAttemptInterval)) {
    terminate_sender();
    if (!has_slot()) return;
    try {
      connection_.run_query("DROP_REPLICATION_SLOT " + quote_identifier(subscription_.slot_name));
      return;
    } catch (const SqlException& exception) {
      if (count == kMaxAttemptCount ||
          !exception.get_error().message.starts_with("the publisher reported 55006"))
        throw;
    }
  }
}

LogPosition RemotePublisher::read_confirmed_position() {
  const TextRows rows = connection_.run_query(format_slot_query("confirmed_flush_lsn"), 1);
  if (!rows.empty()) return sql::parse_lsn(rows[0][0]);
  sql::throw_formatted_error(sqlstate::kUndefinedObject,
                             "replication slot \"{}\" does not exist on the publisher",
                             subscription_.slot_name);
}

void RemotePublisher::terminate_sender() {
  const std::string query = format_slot_query("pg_terminate_backend(active_pid)") +
                            " AND active_pid IN (SELECT pid FROM pg_stat_activity WHERE "
                            "application_name = current_setting('application_name'))";
  for (int count = 0; count < kMaxAttemptCount && !connection_.run_query(query).empty(); ++count)
    std::this_thread::sleep_for(kAttemptInterval);
}

void RemotePublisher::start_stream(LogPosition position) {
  const std::string names = fmt::to_string(
      fmt::join(subscription_.publications | std::views::transform(quote_identifier), ","));
  connection_.start_copy(fmt::format(
      "START_REPLICATION SLOT {} LOGICAL {} (proto_version '1', publication_names {}{}{})",
      quote_identifier(subscription_.slot_name), sql::format_lsn(position), quote_literal(names),
      subscription_.is_binary ? ", binary 'true'" : "",
      subscription_.skips_other_origins ? ", origin 'none'" : ""));
}

RemotePublisher::Snapshot RemotePublisher::export_snapshot() {
  const TextRows rows = connection_.run_query(
      fmt::format(
          "CREATE_REPLICATION_SLOT holdfast_copy_{} TEMPORARY LOGICAL pgoutput EXPORT_SNAPSHOT",
          static_cast<std::uint32_t>(connection_.get_process_id())),
      3);
  if (rows.empty())
    throw_sql_error(sqlstate::kProtocolViolation, "the publisher exported no snapshot");
  return {rows[0][2], sql::parse_lsn(rows[0][1])};
}

void RemotePublisher::import_snapshot(const Snapshot& snapshot) {
  connection_.run_query(
      "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT " +
      quote_literal(snapshot.name));
}

// PostgreSQL resolves names and partitions in its latest catalog, and an old snapshot sees none of
// the rows that a rewrite has stored. Holdfast reads the definitions of the snapshot.
bool RemotePublisher::lock_table(const sql::QualifiedName& name) {
  if (connection_.is_holdfast()) return true;
  const TextRows rows = connection_.run_query(fmt::format(
      "SELECT FROM {0} LIMIT 0; WITH RECURSIVE at_snapshot AS (SELECT c.oid, relfilenode FROM "
      "pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = {1} AND relname = "
      "{2} "
      "UNION SELECT c.oid, c.relfilenode FROM at_snapshot s JOIN pg_inherits ON inhparent = s.oid "
      "JOIN pg_class c ON c.oid = inhrelid WHERE relispartition{4}), latest AS (SELECT oid, "
      "coalesce(pg_relation_filenode(oid), 0) FROM (SELECT {3}::regclass::oid UNION SELECT "
      "relid::oid FROM pg_partition_tree({3})) AS tree (oid)) "
      "SELECT NOT EXISTS ((TABLE at_snapshot EXCEPT TABLE latest) UNION (TABLE latest EXCEPT TABLE "
      "at_snapshot))",
      quote_name(name), quote_literal(name.first), quote_literal(name.second),
      quote_literal(quote_name(name)),
      connection_.get_major_version() >= 14 ? " AND NOT inhdetachpending" : ""));
  return !rows.empty() && rows[0] == TextRow{"t"};
}

std::string RemotePublisher::start_table_copy(const sql::QualifiedName& name) {
  const int version = connection_.get_major_version();
  const TextRows rows = connection_.run_query(
      fmt::format(
          "SELECT relkind, {}, (SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum) "
          "FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped{}{}) "
          "FROM pg_publication_tables, pg_class c WHERE c.oid = {}::regclass AND schemaname = {} "
          "AND tablename = {} AND pubname IN ({})",
          version >= 15 ? "rowfilter" : "NULL",
          version >= 15 ? " AND attname = ANY (attnames)" : "",
          version >= 18 ? "" : " AND attgenerated = ''", quote_literal(quote_name(name)),
          quote_literal(name.first), quote_literal(name.second), format_publication_literals()),
      3);
  if (rows.empty()) {
    sql::throw_formatted_error(sqlstate::kUndefinedObject,
                               "table {} is no longer published; run REFRESH PUBLICATION",
                               quote_name(name));
  }
  std::vector<std::string> filters;
  for (const TextRow& row : rows) {
    if (row[2] != rows[0][2])
      throw_unsupported("using different column lists for " + quote_name(name));
    filters.push_back(row[1].empty() ? "true" : row[1]);
  }
  connection_.start_copy(fmt::format("COPY (SELECT {} FROM {}{} WHERE {}) TO STDOUT", rows[0][2],
                                     rows[0][0] == "p" ? "" : "ONLY ", quote_name(name),
                                     fmt::join(filters, " OR ")));
  return rows[0][2];
}

}  // namespace holdfast::subscriber
