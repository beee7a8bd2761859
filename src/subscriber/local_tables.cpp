#include "subscriber/local_tables.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "sql/types/pg_lsn.h"
#include "subscriber/local_session.h"
#include "subscriber/quoting.h"

namespace holdfast::subscriber {

LocalTables read_local_tables(LocalSession& session, sql::ObjectId subscription_id) {
  LocalTables tables;
  std::map<std::string, LocalTable*> tables_by_oid;
  // The hashes are read first, so DDL between the queries invalidates them.
  for (const TextRow& row : session.run_query(fmt::format(
           "SELECT c.oid, nspname, relname, relkind, srsubstate, srsublsn, "
           "holdfast_hash_subscribed_table(c.oid), "
           "holdfast_subscribed_table_calls_routines(c.oid), "
           "holdfast_get_batchable_events(c.oid) "
           "FROM pg_class c "
           "JOIN pg_namespace n ON n.oid = relnamespace LEFT JOIN pg_subscription_rel ON "
           "srrelid = c.oid AND srsubid = {} WHERE relkind IN ('r', 'p') AND c.oid >= {}",
           to_integer(subscription_id), to_integer(kFirstUserTree)))) {
    const sql::QualifiedName name(row[1], row[2]);
    LocalTable& table =
        tables[name] = {static_cast<sql::ObjectId>(std::stoul(row[0])), name, row[3] == "p"};
    table.hash = std::stoll(row[6]);
    table.calls_routines = row[7] == "t";
    table.batchable_events = std::stoi(row[8]);
    tables_by_oid[row[0]] = &table;
    if (row[4].empty()) continue;
    table.progress = !row[5].empty() ? sql::parse_lsn(row[5])
                     : row[4] == "r" ? sql::kUncopiedTablePosition
                                     : LogPosition{};
  }

  for (const TextRow& row : session.run_query(
           "SELECT coalesce(relid::oid, conrelid), nspname, conname, contype FROM pg_constraint c "
           "JOIN pg_namespace n ON n.oid = connamespace LEFT JOIN pg_partition_ancestors(conrelid) "
           "ON true "
           "WHERE condeferrable AND (contype IN ('u', 'x') OR condeferred AND c.oid IN "
           "(SELECT tgconstraint FROM pg_trigger WHERE tgenabled IN ('A', 'R')))")) {
    const auto table = tables_by_oid.find(row[0]);
    if (table == tables_by_oid.end()) continue;
    (row[3] == "t" ? table->second->deferred_triggers : table->second->deferrable_keys)
        .insert(quote_name({row[1], row[2]}));
  }

  std::map<std::string, std::vector<std::string>> key_numbers_by_oid;
  for (const TextRow& row :
       session.run_query("SELECT indrelid, indkey, indnkeyatts FROM pg_index WHERE indisprimary OR "
                         "indisreplident ORDER BY indisreplident")) {
    std::vector<std::string> numbers = absl::StrSplit(row[1], ' ');
    numbers.resize(std::stoul(row[2]));  // Without the columns of INCLUDE.
    key_numbers_by_oid[row[0]] = std::move(numbers);
  }

  // The json and jsonpath types have no equality, and a composite type may contain them.
  for (const TextRow& row : session.run_query(
           "SELECT attrelid, attnum, attname, format_type(atttypid, atttypmod), "
           "CASE WHEN atttypmod >= 0 OR t.typtype = 'd' THEN "
           "CASE t.typcategory WHEN 'S' THEN 'bpchar' WHEN 'V' THEN 'varbit' END END, "
           "attgenerated, "
           "e.typcategory IN ('B', 'D', 'E', 'I', 'N', 'R', 'S', 'T', 'V') OR "
           "e.typname IN ('bytea', 'jsonb', 'uuid'), "
           "t.typcategory IN ('A', 'R', 'T') OR t.typname = 'jsonb', "
           "CASE WHEN b.typtype <> 'd' AND d.typtype IS DISTINCT FROM 'd' THEN "
           "format_type(b.oid, -1) END "
           "FROM pg_attribute LEFT JOIN pg_type t ON t.oid = atttypid LEFT JOIN pg_type e "
           "ON e.oid = CASE t.typcategory WHEN 'A' THEN t.typelem ELSE t.oid END "
           "LEFT JOIN pg_type b ON b.oid = CASE t.typtype WHEN 'd' THEN t.typbasetype ELSE t.oid "
           "END LEFT JOIN pg_type d ON d.oid = b.typelem "
           "WHERE attnum > 0 AND NOT attisdropped ORDER BY attnum")) {
    const auto table = tables_by_oid.find(row[0]);
    if (table == tables_by_oid.end()) continue;
    table->second->columns.push_back({row[2], row[3], row[4], !row[5].empty(),
                                      std::ranges::count(key_numbers_by_oid[row[0]], row[1]) > 0,
                                      row[6] == "t", row[6] == "t" && row[7] == "t", row[8]});
  }
  return tables;
}

std::string format_table_lock(const LocalTable& table) {
  return fmt::format("SELECT pg_catalog.holdfast_lock_subscribed_table({}, {}, {})",
                     quote_literal(table.name.first), quote_literal(table.name.second), table.hash);
}

bool is_table_change(const SqlError& error) { return error.message == sql::kChangedTableMessage; }

}  // namespace holdfast::subscriber
