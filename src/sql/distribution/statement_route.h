#pragma once

// Finds the pair that has all rows that a statement can read or change.

#include <optional>
#include <span>
#include <vector>

#include "sql/binder/bound_query.h"
#include "sql/distribution/branch_gate.h"
#include "sql/distribution/distribution_context.h"

namespace holdfast::sql {

struct StatementPlan;

// Reads no row, and has one value throughout an execution.
struct KeyExpression {
  ExpressionPtr value;
  bool is_array = false;        // The key is one of its elements.
  bool is_conditional = false;  // The statement may never evaluate it, so it may be invalid.
};

struct StatementRoute {
  std::vector<KeyExpression> keys;  // One for each use of a distributed table that has a key.
  TablePtr keyless_table;           // A distributed table that has none, or else null.
  TablePtr first_table;             // Null unless it reads a distributed table.
  // The key of an INSERT's first row. Any pair can send a row to its owner, at a higher cost.
  ExpressionPtr inserted_key;
  std::string local_object_name;  // See find_local_object().
  // Present if it locks rows with NOWAIT or SKIP LOCKED. The latter prevails.
  std::optional<LockConflictAction> conflict_action;
  bool writes_copied_table = false;
  bool locks_copied_rows = false;
  bool is_volatile = false;
  bool is_plain_insert = false;  // It has no other write, so it can be split like a query.
  bool is_plain_scan = false;    // It filters and projects the rows of one table, in any order.
  // An UPDATE or DELETE that each pair can run for its own rows.
  bool is_partitionable_write = false;
  // Of such a write: its table, and the columns that an UPDATE assigns.
  TablePtr written_table;
  std::optional<std::vector<ColumnNumber>> assigned_columns;
  // See find_initial_reads(): the constant arguments of current_setting, in lower case, and whether
  // a stable routine may read further settings.
  std::vector<std::string> initial_setting_names;
  bool has_initial_routine_call = false;
};

// Must precede the planning of `statement`.
StatementRoute analyze_route(BoundStatement& statement, DataAccess& access);

// Returns the parameter that usually selects the pair.
std::optional<KeyParameter> find_key_parameter(const StatementRoute& route,
                                               const StatementPlan& plan);

// If one pair suffices, redirects the step to it, and there returns the shards to lock.
// `parameters` and `literals` are those of an execution of `plan`.
[[nodiscard]] std::optional<ShardList> require_key_owner(const StatementRoute& route,
                                                         const StatementPlan& plan,
                                                         std::span<const Value> parameters,
                                                         std::span<const Value> literals,
                                                         ExecutionContext& context);

// An open query evaluates its keys in later steps, by which a setting may have changed. Returns the
// keys that can depend on one, or an empty string.
std::string encode_stable_keys(const StatementRoute& route, const StatementPlan& plan);
// Precedes such a step of `plan`. Throws 0A000 if a key is, or then comes to be, on another pair.
void check_stable_keys(std::string_view encoded_keys, const StatementPlan& plan,
                       std::span<const Value> parameters, std::span<const Value> literals,
                       ExecutionContext& context);

// Returns whether a foreign key action of a partitionable write can fire a trigger that must see
// the whole statement.
[[nodiscard]] bool has_cascaded_statement_trigger(const StatementRoute& route,
                                                  ExecutionContext& context);

// Throws the 0A000 of a statement that needs several pairs and cannot use them.
[[noreturn]] void throw_missing_key(const StatementRoute& route);

}  // namespace holdfast::sql
