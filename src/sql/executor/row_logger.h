#pragma once

#include "sql/catalog/logged_changes.h"
#include "sql/executor/row_format.h"
#include "sql/executor/statement_runtime.h"

namespace holdfast::sql {

// Logs the writes of a published table for logical replication. Each call follows its write.
class RowLogger {
 public:
  // The arguments must outlive the logger.
  RowLogger(const LoggingPlan& plan, const TableDefinition& table, const RowFormat& format,
            StatementRuntime& runtime)
      : plan_(plan), table_(table), format_(format), runtime_(runtime) {}

  void log_insert(KeyValue new_entry) {
    if (plan_.has_event(TriggerEvent::kInsert)) log_change(TriggerEvent::kInsert, {}, new_entry);
  }
  // These two throw 55000 or 42P10 if the replica identity does not suit a publication.
  void log_update(std::string_view old_key, std::span<const Value> old_row, KeyValue new_entry,
                  std::span<const Value> new_row);
  void log_delete(std::string_view old_key, std::span<const Value> old_row);

 private:
  // Return a row that has only the replica identity of `row`, its key, and its stored value.
  [[nodiscard]] Row copy_identity(std::span<const Value> row) const;
  [[nodiscard]] std::string encode_identity_key(std::span<const Value> row) const;
  [[nodiscard]] std::string encode_identity_value(std::span<const Value> row) const;
  void log_change(TriggerEvent event, std::optional<KeyValue> old_entry,
                  std::optional<KeyValue> new_entry);

  const LoggingPlan& plan_;
  const TableDefinition& table_;
  const RowFormat& format_;
  StatementRuntime& runtime_;
  std::string buffer_;
};

}  // namespace holdfast::sql
