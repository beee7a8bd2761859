#include "sql/plan_locking.h"

#include <fmt/format.h>

#include <algorithm>

#include "sql/binder/row_security.h"
#include "sql/catalog/authorizer.h"
#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/harmless_changes.h"
#include "sql/ddl/index_rebuild.h"
#include "sql/distribution/distribution_context.h"
#include "sql/distribution/pair_repair.h"
#include "sql/executor/index_catch_up.h"
#include "sql/executor/row_locking.h"
#include "sql/executor/snapshot_reads.h"
#include "sql/plan_properties.h"
#include "txn/table_lock_key.h"

namespace holdfast::sql {
namespace {

// Returns whether the plan can do without table locks, because no DDL is in progress on its tables.
bool can_omit_table_locks(const StatementPlan& plan, ExecutionContext& context) {
  const auto is_contended = [&](const TableLock& lock) {
    return context.access.get_locks().is_key_contended(
        kTableLockSpace, make_table_lock_key(lock.table_id), lock.mode);
  };
  return context.is_sole_query && (!context.access.get_locks().has_exclusive_table_request() ||
                                   std::ranges::none_of(plan.table_locks, is_contended));
}

bool has_all_privileges(const StatementPlan& plan, ExecutionContext& context) try {
  check_all_privileges(context, plan.required_privileges);
  return true;
} catch (const SqlException& exception) {
  if (exception.get_error().sqlstate != sqlstate::kInsufficientPrivilege) throw;
  return false;
}

// A reader keeps the definitions of its snapshot, but must not evade later policies.
void reject_outdated_policies(const PreparedPlan& plan, ExecutionContext& context) {
  if (context.role_id == kInitialRoleId || context.is_sole_query ||
      plan.get_read_set().is_current(context.access, ReadMode::kLatest))
    return;
  for (const TableLock& lock : plan.get_plan().table_locks) {
    if (has_newer_policies(lock.table_id, context)) throw_concurrent_definition_change();
  }
}

// The plan may use later roles, which always apply.
bool has_definitions_of_snapshot(const PreparedPlan& plan, DataAccess& access) {
  if (plan.get_read_set().is_current(access, ReadMode::kSnapshot)) return true;
  CatalogStore store(access, ReadMode::kSnapshot);
  return std::ranges::all_of(plan.get_read_set().get_entries(), [&](const auto& entry) {
    return get_key_kind(entry.first) == CatalogKeyKind::kRole ||
           store.read_value(entry.first) == entry.second;
  });
}

bool lock_and_revalidate_plan(const PreparedPlan& plan, const ast::Statement& syntax,
                              ExecutionContext& context) {
  DataAccess& access = context.access;
  // The holder of a table lock may have committed rows, DDL or a REVOKE since the snapshot was
  // taken, even if this statement finds no contention.
  const auto revalidate_plan = [&] {
    if (context.concurrency_mode == ConcurrencyMode::kStatementSnapshot)
      access.get_reader().refresh_snapshot();
    if (!plan.get_read_set().is_current(access, ReadMode::kLatest)) return false;
    // A tree that was built after the snapshot would look empty.
    if (is_in_snapshot_phase(context) && !has_definitions_of_snapshot(plan, access))
      throw_concurrent_definition_change();
    check_all_privileges(context, plan.get_plan().required_privileges);
    return true;
  };
  if (can_omit_table_locks(plan.get_plan(), context) && revalidate_plan()) return true;
  for (const TableLock& lock : plan.get_plan().table_locks) {
    lock_table(access, lock.table_id, lock.mode);
  }
  lock_scanned_indexes(plan.get_plan(), context);
  if (revalidate_plan()) return true;

  // The transaction's or the cursor's snapshot still shows the old definition.
  if (context.concurrency_mode == ConcurrencyMode::kStatementSnapshot)
    access.get_reader().refresh_snapshot();
  if (plan.get_read_set().is_current(access, get_catalog_read_mode(context.concurrency_mode))) {
    if (!syntax.has_write_or_lock &&
        context.concurrency_mode != ConcurrencyMode::kTwoPhaseLocking) {
      reject_outdated_policies(plan, context);
      return true;
    }
    const auto is_written = [&](ObjectId table_id) {
      return std::ranges::any_of(plan.get_plan().table_locks, [&](const TableLock& lock) {
        return lock.table_id == table_id && lock.mode != LockMode::kAccessShare;
      });
    };
    std::vector<ObjectId> scanned_table_ids;
    if (context.concurrency_mode == ConcurrencyMode::kTransactionSnapshot) {
      std::ranges::transform(plan.get_plan().table_locks, std::back_inserter(scanned_table_ids),
                             &TableLock::table_id);
    }
    if (!has_only_harmless_changes(plan.get_read_set(), context, is_written, scanned_table_ids))
      throw_concurrent_definition_change();
    check_all_privileges(context, plan.get_plan().required_privileges);
    reject_outdated_policies(plan, context);
    return true;
  }
  return false;
}

}  // namespace

bool is_in_snapshot_phase(const ExecutionContext& context) {
  return context.snapshot_reads != nullptr && context.snapshot_reads->is_active();
}

bool lock_analyzed_tables(const PreparedPlan& plan, const ast::Statement& syntax,
                          ExecutionContext& context) {
  // The rebuild of an outdated index needs a stronger lock first.
  if (!takes_table_locks(syntax, context) || !plan.get_outdated_table_ids().empty()) {
    return true;
  }
  if (!can_omit_table_locks(plan.get_plan(), context) &&
      has_all_privileges(plan.get_plan(), context)) {
    for (const TableLock& lock : plan.get_plan().table_locks)
      lock_table(context.access, lock.table_id, lock.mode);
  }
  context.access.get_reader().refresh_snapshot();
  return plan.get_read_set().is_current(context.access,
                                        get_catalog_read_mode(context.concurrency_mode));
}

bool lock_tables(const PreparedPlan& plan, const ast::Statement& syntax,
                 ExecutionContext& context) {
  if (syntax.has_write_or_lock && context.is_read_only) {
    const StatementPlan& statement_plan = plan.get_plan();

    throw_sql_error(sqlstate::kReadOnlySqlTransaction,
                    fmt::format("cannot execute {} in a read-only transaction",
                                has_nested_write(statement_plan)
                                    ? "SELECT"
                                    : get_command_names(statement_plan.command).write_name));
  }
  check_all_privileges(context, plan.get_plan().required_privileges);
  if (!syntax.has_write_or_lock && !context.locks_read_tables) {
    if (context.distribution != nullptr) compare_read_copies(plan.get_plan().table_locks, context);
    reject_outdated_policies(plan, context);
    return true;
  }
  rebuild_outdated_indexes(plan.get_outdated_table_ids(), context);
  if (!lock_and_revalidate_plan(plan, syntax, context)) {
    if (context.distribution != nullptr && context.caller == nullptr)
      context.distribution->discard_route();
    return false;
  }
  if (context.distribution != nullptr) compare_read_copies(plan.get_plan().table_locks, context);
  prepare_new_indexes(plan.get_plan(), context);
  return true;
}

}  // namespace holdfast::sql
