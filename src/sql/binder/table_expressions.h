#pragma once

// Binds expressions outside a query: constraints, defaults, index keys and EXECUTE arguments.
//
// They run on a slot array of their own, in which slot N holds the table's column number N + 1.
// Slots past the columns are temporaries. They contain no kParameter, kCached or kSubquery.

#include <memory>
#include <vector>

#include "sql/binder/expression.h"
#include "sql/catalog/partitions.h"
#include "sql/resolver/binding_context.h"

namespace holdfast::sql {

struct LoggingPlan;

struct StandaloneExpression {
  ExpressionPtr expression;
  Slot slot_count = 0;
  Volatility volatility = Volatility::kImmutable;
  std::vector<ColumnNumber> referenced_columns;  // Sorted, without duplicates.
};

// Rejects subqueries, aggregates, window functions, set-returning functions and parameters.
StandaloneExpression bind_standalone_expression(const ast::Expression& expression,
                                                const ExpressionOptions& options,
                                                const BindingContext& context);

struct BoundIndex {
  const IndexDefinition* definition = nullptr;
  ExpressionList keys;       // Parallel to definition->keys. A plain column is a kSlot.
  ExpressionPtr predicate;   // Null unless the index is partial.
  bool is_outdated = false;  // Its entries must not be read (catalog/index_versions.h).
  // It casts an interval to text, which was immutable before IntervalStyle could be set.
  bool depends_on_interval_style = false;
  bool has_reverse_entries = false;  // See index/reverse_entries.h. Set only in a WritePlan.
};

// A foreign key and both of its tables, which may be the same.
struct BoundForeignKey {
  const ForeignKeyDefinition* definition = nullptr;  // Owned by `referencing_table`.
  TablePtr referencing_table;
  TablePtr referenced_table;
  // Owns `definition` instead, with the columns of a partition of the table that it references.
  std::shared_ptr<const ForeignKeyDefinition> partition_definition;
};

struct BoundGeneration {
  ColumnNumber column_number = 0;
  ExpressionPtr value;  // Cast to the column's type and modifier.
};

struct BoundPartitioning {
  TablePtr table;
  ColumnMap columns;  // From the table of the WritePlan.
  ExpressionList keys;
  Slot slot_count = 0;
  PartitionSelector selector;
};

struct BoundTrigger {
  const TriggerDefinition* definition = nullptr;
  ExpressionPtr condition;  // May be null. Slots 0 and 1 hold the old and the new record.
};

// Everything that a write to one table evaluates. NOT NULL is in the column definitions.
struct WritePlan {
  TablePtr table;
  Slot slot_count = 0;
  // Parallel to table->columns, and cast to the column's type and modifier. A column without a
  // default, or a dropped one, has a NULL constant. They read no column.
  ExpressionList defaults;
  std::vector<BoundGeneration> generations;
  ExpressionList checks;            // Parallel to table->checks. Only false is a violation.
  std::vector<BoundIndex> indexes;  // Parallel to table->indexes.
  std::vector<BoundForeignKey> foreign_keys;              // Parallel to the table's.
  std::vector<BoundForeignKey> referencing_foreign_keys;  // Parallel to the table's.
  std::vector<BoundTrigger> triggers;                     // The enabled ones, in firing order.
  // A trigger or a CHECK may change a row between the statement's read and its write.
  bool may_change_rows_early = false;
  bool has_triggers = false;     // These two include the members.
  ExpressionList domain_checks;  // Each fails for a violation.
  // By table id: the partitioned tables above the table, and if it is one, itself and those below.
  std::map<ObjectId, BoundPartitioning> partitionings;
  // By table id: the tables that store the rows, unless the table alone does.
  std::map<ObjectId, std::shared_ptr<const WritePlan>> member_plans;
  std::shared_ptr<const LoggingPlan> logging;  // Null unless the table is published.
};

using WritePlanPtr = std::shared_ptr<const WritePlan>;

// `table` need not be stored in the catalog yet, but the other tables of its foreign keys must be.
WritePlanPtr bind_write_plan(TablePtr table, const BindingContext& context);
// Also writes the tables that inherit from `table`, as UPDATE and DELETE do without ONLY.
WritePlanPtr bind_hierarchy_write_plan(TablePtr table, const BindingContext& context);

}  // namespace holdfast::sql
