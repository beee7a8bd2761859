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
  bool is_pending = false;
  for (const ForeignKeyDefinition& key : table.foreign_keys) {
    is_pending |= find_pending_checks(key.id, access).has_referencing_write;
  }
  for (const ForeignKeyReference& reference : table.referencing_foreign_keys) {
    is_pending |= find_pending_checks(reference.constraint_id, access).has_referenced_write;
  }
  for (const TriggerDefinition& trigger : table.triggers) {
    is_pending |= trigger.is_deferrable &&
                  find_pending_checks(trigger.constraint_id, access).has_referenced_write;
  }
  if (is_pending) throw_pending_checks(action, "table", table.name);
}

}  // namespace holdfast::sql
