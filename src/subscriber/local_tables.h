#pragma once

#include "sql/subscription_host.h"

namespace holdfast::subscriber {

class LocalSession;

struct LocalColumn {
  std::string name;
  std::string type_name;
  bool is_generated = false;
  bool is_always_identity = false;  // No UPDATE may assign it.
  bool is_key = false;              // Of the replica identity index, or else of the primary key.
  bool has_equality = true;
};

struct LocalTable {
  sql::ObjectId id{};
  sql::QualifiedName name;
  bool is_partitioned = false;
  std::vector<LocalColumn> columns;
  // Absent if the subscription lacks the table. See sql/catalog/subscriptions.h.
  std::optional<LogPosition> progress;
};

using LocalTables = std::map<sql::QualifiedName, LocalTable>;

// Returns all tables of the database.
LocalTables read_local_tables(LocalSession& session, sql::ObjectId subscription_id);

}  // namespace holdfast::subscriber
