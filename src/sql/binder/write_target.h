#pragma once

#include "sql/binder/row_security.h"

namespace holdfast::sql {

// The relation that INSERT, UPDATE or DELETE names, the automatically updatable views below it, and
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

  // Takes the table locks, and requires `privileges` on the named relation.
  void require_access(PrivilegeSet privileges) const;
  // Returns the written column for a column of the named relation. Throws 0A000 if there is none.
  [[nodiscard]] ColumnNumber map_column(ColumnNumber number) const;
  // Also throws 428C9 if a view's column is one that cannot be assigned `column.value`.
  [[nodiscard]] ColumnNumber map_assigned_column(const resolved::ColumnValue& column,
                                                 ast::Insert::Overriding overriding = {}) const;

  // Makes references to a relation of the statement read the written row at `first_slot`.
  void bind_row(std::size_t relation_index, Slot first_slot) const;
  // Lowers FROM and WHERE of UPDATE or DELETE, and returns the first slot of the old row.
  [[nodiscard]] Slot lower_old_rows() const;

  // Returns an expression that throws 42501 unless the policies admit the row, or null.
  [[nodiscard]] ExpressionPtr lower_row_check(Slot first_slot, PolicyCommand command,
                                              PolicyClause clause) const;

 private:
  struct View {
    TablePtr definition;
    ResolvedQueryPtr query;
  };

  // Returns the named relation's values, and appends the views' conditions unless that is null.
  ExpressionList lower_views(Slot first_slot, ExpressionList* conditions) const;
  [[nodiscard]] ExpressionPtr lower_all_policies(Slot first_slot, PolicyCommand command,
                                                 PolicyClause clause) const;

  Scope& scope_;
  TriggerEvent event_;
  std::vector<View> views_;  // The named one is first.
  TablePtr table_;
  std::optional<RoleId> restricted_role_id_;
};

// Returns whether `relation` is a table or an automatically updatable view. Unless `column_number`
// is 0, that column must also be assignable.
bool is_updatable(const TableDefinition& relation, ColumnNumber column_number,
                  CatalogReader& catalog);

}  // namespace holdfast::sql
