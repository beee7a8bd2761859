#pragma once

#include "sql/binder/row_security.h"

namespace holdfast::sql {

// The relation that a write names, the automatically updatable views below it, and
// the policies of the relation that is written: a table, or a view with an INSTEAD OF trigger.
class WriteTarget {
 public:
  // Throws 55000 for a view that is not updatable.
  explicit WriteTarget(Scope& scope);
  WriteTarget(const WriteTarget&) = delete;
  WriteTarget& operator=(const WriteTarget&) = delete;
  ~WriteTarget() { scope_.write_target = nullptr; }

  [[nodiscard]] bool has_updatable_view() const { return !views_.empty(); }
  [[nodiscard]] TriggerEvent get_event() const { return event_; }
  [[nodiscard]] const TablePtr& get_written_table() const { return table_; }

  [[nodiscard]] const TableDefinition& get_named_relation() const { return get_relation(0); }
  // The following calls are for a clause of MERGE that causes `event`.
  void start_merge_action(TriggerEvent event) { event_ = event; }

  // Takes the table locks, and requires `privileges` on the named relation.
  void require_access(PrivilegeSet privileges) const;
  // Returns the written column for a column of the named relation. Throws 0A000 if there is none.
  [[nodiscard]] ColumnNumber map_column(ColumnNumber number) const;
  // Also throws 428C9 if a view's column is one that cannot be assigned `column.value`.
  [[nodiscard]] ColumnNumber map_assigned_column(const resolved::ColumnValue& column,
                                                 ast::Insert::Overriding overriding = {}) const;

  // Returns the column whose default the written column `number` gets.
  [[nodiscard]] const ColumnDefinition& find_default_source(ColumnNumber number) const;
  // Throws 0A000 if an INSERT would write the default of a view's computed column.
  void reject_computed_defaults() const;

  // Makes references to a relation of the statement read the written row at `first_slot`.
  void bind_row(std::size_t relation_index, Slot first_slot) const;
  // Lowers FROM and WHERE of UPDATE or DELETE, and returns the first slot of the old row.
  [[nodiscard]] Slot lower_old_rows() const;
  // Returns the conditions of the policies, the views and WHERE. Precondition: bind_row(0,
  // first_slot).
  [[nodiscard]] ExpressionList lower_conditions(Slot first_slot) const;
  // Returns an expression that throws 44000 if the row violates a view's CHECK OPTION, or null.
  [[nodiscard]] ExpressionPtr lower_check_options(Slot first_slot) const;

  // Returns an expression that throws 42501 unless the policies admit the row, or null.
  [[nodiscard]] ExpressionPtr lower_row_check(Slot first_slot, PolicyCommand command,
                                              PolicyClause clause) const;

 private:
  struct View {
    TablePtr definition;
    ResolvedQueryPtr query;
  };

  // Level 0 is the named relation, and the last level the written one.
  [[nodiscard]] const TableDefinition& get_relation(std::size_t level) const {
    return level < views_.size() ? *views_[level].definition : *table_;
  }
  [[nodiscard]] bool is_merge() const {
    return std::holds_alternative<resolved::Merge>(scope_.source->write);
  }
  // Returns the named relation's values. Calls `visit_view` with the level of each view, last
  // first, and a scope for its condition.
  ExpressionList lower_views(Slot first_slot,
                             absl::FunctionRef<void(std::size_t, Scope&)> visit_view) const;
  [[nodiscard]] ExpressionPtr lower_all_policies(Slot first_slot, PolicyCommand command,
                                                 PolicyClause clause) const;

  Scope& scope_;
  TriggerEvent event_;
  std::vector<View> views_;  // The named one is first.
  TablePtr table_;
  std::optional<std::vector<RoleId>> restricted_role_ids_;
};

// Returns whether each row of `query` is one row of a table or a view.
bool is_simple_selection(const ResolvedQuery& query);

// Returns whether `relation` is a table or an automatically updatable view. Unless `column_number`
// is 0, that column must also be assignable.
bool is_updatable(const TableDefinition& relation, ColumnNumber column_number,
                  CatalogReader& catalog);

}  // namespace holdfast::sql
