#pragma once

#include "sql/subscription_host.h"

namespace holdfast::subscriber {

class LocalSession;

struct LocalColumn {
  std::string name;
  std::string type_name;  // With its modifier, so that a cast rounds as an assignment does.
  // If such a cast may truncate a value that an assignment refuses: a type that keeps it.
  std::string unbounded_type_name;
  bool is_generated = false;
  bool is_key = false;  // Of the replica identity index, or else of the primary key.
  bool has_equality = true;
  bool has_equal_spellings = false;  // Such as '1 day' and '24 hours'.
  // The base type without a modifier, so that a cast to it changes no value. Empty for a domain
  // over a domain, and for an array of a domain.
  std::string plain_type_name;
};

struct LocalTable {
  sql::ObjectId id{};
  sql::QualifiedName name;
  bool is_partitioned = false;
  std::vector<LocalColumn> columns;
  // Absent if the subscription lacks the table. See sql/catalog/subscriptions.h.
  std::optional<LogPosition> progress;
  bool calls_routines = false;        // In a trigger, a default or a check.
  std::uint8_t batchable_events = 0;  // See sql::compute_batchable_events().
  // Quoted names, also of the constraints of its partitions.
  std::set<std::string> deferrable_keys;
  std::set<std::string> deferred_triggers;
  std::int64_t hash = 0;  // Of the definition.
};

using LocalTables = std::map<sql::QualifiedName, LocalTable>;

// Returns all tables of the database.
LocalTables read_local_tables(LocalSession& session, sql::ObjectId subscription_id);

// Returns a statement that keeps DDL from the table until the transaction ends. It fails with an
// error for which is_table_change() holds, unless `table` still describes the table of that name.
std::string format_table_lock(const LocalTable& table);
bool is_table_change(const SqlError& error);

}  // namespace holdfast::subscriber
