#pragma once

// Binds expressions outside a query: constraints, defaults, index keys and EXECUTE arguments.
//
// They run on a slot array of their own, in which slot N holds the table's column number N + 1.
// Slots past the columns are temporaries. They contain no kParameter, kCached or kSubquery.

#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/binder/expression.h"
#include "sql/catalog/catalog_reader.h"
#include "sql/functions/function_registry.h"
#include "sql/parser/ast_expression.h"

namespace holdfast::sql {

// What the text of a statement leaves open, and binding has decided.
struct BindingRecord {
  struct FromItem {
    ObjectId relation_id;
    ast::Alias alias;
  };

  // For each string literal whose value depends on a setting or the clock: text that has the
  // present value in every session.
  std::map<ast::Location, std::string> resolved_literals;
  std::set<ObjectId> regclass_ids;       // Those of regclass literals, and sequences in FROM.
  std::set<ObjectId> grouped_table_ids;  // Their primary keys make ungrouped columns valid.
  // These hold what system_catalog/view_text.h edits.
  std::map<ast::Location, FromItem> from_items;
  std::map<ast::Location, ObjectId> regclass_literals;
  std::map<ast::Location, std::string> regclass_arrays;  // Each such literal with OIDs for names.
  std::map<ast::Location, std::string>
      row_types;                               // The type that replaces a table's name in a cast.
  std::map<ast::Location, TypeId> user_types;  // What a name stands for, without any [] after it.
  std::map<ast::Location, std::string> type_named_columns;  // Outputs named after a cast's type.
  std::map<ast::Location, std::string> star_expansions;     // Only in a view.
  std::set<std::string> schema_names;                       // Those of regnamespace literals.
  bool has_unexpanded_star = false;  // A star of a view stands for a column without a unique name.
  bool has_join_alias = false;
  bool has_user_regtype = false;

  // Throws 0A000 if the bound text cannot be stored.
  void check_storable() const;
};

// The values of a statement's parameters, with their types in parallel.
struct ParameterValues {
  std::span<const TypeId> types;
  std::span<const Value> values;
};

// Binding may suspend. It records the catalog entries that it depends on in `catalog`.
struct BindingContext {
  const FunctionRegistry& functions;
  CatalogReader& catalog;
  ExecutionContext& execution;
  BindingRecord* record = nullptr;      // Filled by binding, unless it is null.
  ParameterValues constant_parameters;  // For a plan that runs once. They are bound as constants.
};

class CastRecorder;

struct ExpressionOptions {
  // Names the construct in error messages: "check constraints", "DEFAULT expressions",
  // "index expressions", "index predicates", "transform expressions" or "EXECUTE parameters".
  std::string_view construct;
  // The columns in scope. Without a table, a column reference is an error.
  const TableDefinition* table = nullptr;
  // The result gets an assignment cast to this type, or fails with 42804. With kUnspecified it
  // keeps its own type, and an untyped literal becomes text.
  TypeId target_type = TypeId::kUnspecified;
  TypeModifier target_modifier = kNoTypeModifier;
  std::string_view target_column_name;  // For the 42804 message. May be empty.
  CastRecorder* cast_recorder = nullptr;
};

struct StandaloneExpression {
  ExpressionPtr expression;
  Slot slot_count = 0;
  Volatility volatility = Volatility::kImmutable;
  std::vector<ColumnNumber> referenced_columns;  // Sorted, without duplicates.
  BindingRecord record;
};

// Rejects subqueries, aggregates, window functions, set-returning functions and parameters.
StandaloneExpression bind_standalone_expression(const ast::Expression& expression,
                                                const ExpressionOptions& options,
                                                const BindingContext& context);

struct ResolvedType {
  TypeId type_id = TypeId::kUnspecified;
  TypeModifier type_modifier = kNoTypeModifier;
};

ResolvedType resolve_type_name(const ast::TypeName& name, CatalogReader& catalog);

struct BoundIndex {
  const IndexDefinition* definition = nullptr;
  ExpressionList keys;       // Parallel to definition->keys. A plain column is a kSlot.
  ExpressionPtr predicate;   // Null unless the index is partial.
  bool is_outdated = false;  // Its entries must not be read (catalog/index_versions.h).
  // It casts an interval to text, which was immutable before IntervalStyle could be set.
  bool depends_on_interval_style = false;
};

// A foreign key and both of its tables, which may be the same.
struct BoundForeignKey {
  const ForeignKeyDefinition* definition = nullptr;  // Owned by `referencing_table`.
  TablePtr referencing_table;
  TablePtr referenced_table;
};

// Everything that a write to one table evaluates. NOT NULL is in the column definitions.
struct WritePlan {
  TablePtr table;
  Slot slot_count = 0;
  // Parallel to table->columns, and cast to the column's type and modifier. A column without a
  // default, or a dropped one, has a NULL constant. They read no column.
  ExpressionList defaults;
  ExpressionList generations;       // Parallel to the table's generated columns, and cast likewise.
  ExpressionList checks;            // Parallel to table->checks. Only false is a violation.
  std::vector<BoundIndex> indexes;  // Parallel to table->indexes.
  std::vector<BoundForeignKey> foreign_keys;              // Parallel to the table's.
  std::vector<BoundForeignKey> referencing_foreign_keys;  // Parallel to the table's.
};

using WritePlanPtr = std::shared_ptr<const WritePlan>;

// `table` need not be stored in the catalog yet, but the other tables of its foreign keys must be.
WritePlanPtr bind_write_plan(TablePtr table, const BindingContext& context);

}  // namespace holdfast::sql
