#include "sql/ddl/pending_checks.h"

#include <fmt/format.h>

#include "sql/executor/deferred_checks.h"

namespace holdfast::sql {
namespace {

[[noreturn]] void throw_pending_checks(std::string_view action, std::string_view kind,
                                       std::string_view name) {
  throw SqlException(
      {.sqlstate = sqlstate::kObjectInUse,
       .message = fmt::format("cannot {} because {} \"{}\" has pending deferred checks", action,
                              kind, name),
       .hint = "Run SET CONSTRAINTS ALL IMMEDIATE first."});
}

bool has_pending_events(const TableDefinition& table, DataAccess& access) {
  return std::ranges::any_of(table.triggers, [&](const TriggerDefinition& trigger) {
    return trigger.is_deferrable &&
           find_pending_checks(trigger.constraint_id, access).has_referenced_write;
  });
}

}  // namespace

void reject_pending_checks(const ForeignKeyDefinition& key, std::string_view action,
                           DataAccess& access) {
  const PendingChecks pending = find_pending_checks(key.id, access);
  if (pending.has_referencing_write || pending.has_referenced_write) {
    throw_pending_checks(action, "constraint", key.name);
  }
}

void reject_pending_checks(const TableDefinition& table, std::string_view action,
                           DataAccess& access) {
  bool is_pending = has_pending_events(table, access);
  for (const ForeignKeyDefinition& key : table.foreign_keys) {
    is_pending |= find_pending_checks(key.id, access).has_referencing_write;
  }
  for (const ForeignKeyReference& reference : table.referencing_foreign_keys) {
    is_pending |= find_pending_checks(reference.constraint_id, access).has_referenced_write;
  }
  if (is_pending) throw_pending_checks(action, "table", table.name);
}

void reject_pending_key_removals(const TableDefinition& table,
                                 std::span<const ColumnNumber> columns, DataAccess& access) {
  for (const ForeignKeyDefinition& key : table.foreign_keys) {
    if (std::ranges::find_first_of(key.columns, columns) != key.columns.end() &&
        find_pending_checks(key.id, access).has_referenced_write)
      throw_pending_checks(fmt::format("rewrite table \"{}\"", table.name), "constraint", key.name);
  }
}

void reject_pending_events(const TableDefinition& old_table, const TableDefinition& table,
                           DataAccess& access) {
  const auto get_signature = [](const ColumnDefinition& column) {
    return std::tuple(column.type_id, column.type_modifier, column.is_dropped);
  };
  // A detached partition loses the triggers of its parent.
  const bool keeps_events =
      table.tree_id == old_table.tree_id && (table.is_partition || !old_table.is_partition) &&
      std::ranges::equal(old_table.columns, table.columns, {}, get_signature, get_signature);
  if (!keeps_events && has_pending_events(old_table, access))
    throw_pending_checks("ALTER TABLE", "table", table.name);
}

}  // namespace holdfast::sql
