#include "subscriber/local_tables.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "sql/types/pg_lsn.h"
#include "subscriber/local_session.h"

namespace holdfast::subscriber {

LocalTables read_local_tables(LocalSession& session, sql::ObjectId subscription_id) {
  LocalTables tables;
  std::map<std::string, LocalTable*> tables_by_oid;
  for (const TextRow& row : session.run_query(fmt::format(
           "SELECT c.oid, nspname, relname, relkind, srsubstate, srsublsn FROM pg_class c "
           "JOIN pg_namespace n ON n.oid = relnamespace LEFT JOIN pg_subscription_rel ON "
           "srrelid = c.oid AND srsubid = {} WHERE relkind IN ('r', 'p') AND c.oid >= {}",
           to_integer(subscription_id), to_integer(kFirstUserTree)))) {
    const sql::QualifiedName name(row[1], row[2]);
    LocalTable& table =
        tables[name] = {static_cast<sql::ObjectId>(std::stoul(row[0])), name, row[3] == "p"};
    tables_by_oid[row[0]] = &table;
    if (row[4].empty()) continue;
    table.progress = !row[5].empty() ? sql::parse_lsn(row[5])
                     : row[4] == "r" ? sql::kUncopiedTablePosition
                                     : LogPosition{};
  }

  std::map<std::string, std::set<std::string>> key_numbers_by_oid;
  for (const TextRow& row :
       session.run_query("SELECT indrelid, indkey FROM pg_index WHERE indisprimary OR "
                         "indisreplident ORDER BY indisreplident")) {
    const std::set<std::string> numbers = absl::StrSplit(row[1], ' ');
    key_numbers_by_oid[row[0]] = numbers;
  }

  // The json and jsonpath types have no equality, and a composite type may contain them.
  for (const TextRow& row :
       session.run_query("SELECT attrelid, attnum, attname, format_type(atttypid, -1), "
                         "attgenerated, attidentity, "
                         "typcategory IN ('B', 'D', 'E', 'I', 'N', 'S') OR typname = 'uuid' "
                         "FROM pg_attribute LEFT JOIN pg_type t ON t.oid = atttypid "
                         "WHERE attnum > 0 AND NOT attisdropped ORDER BY attnum")) {
    const auto table = tables_by_oid.find(row[0]);
    if (table == tables_by_oid.end()) continue;
    table->second->columns.push_back({row[2], row[3], !row[4].empty(), row[5] == "a",
                                      key_numbers_by_oid[row[0]].contains(row[1]), row[6] == "t"});
  }
  return tables;
}

}  // namespace holdfast::subscriber
