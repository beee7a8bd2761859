#include "sql/ddl/indexes.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "sql/binder/expression_binder.h"
#include "sql/ddl/index_rebuild.h"
#include "sql/ddl/object_names.h"
#include "sql/ddl/table_data.h"
#include "sql/parser/parser.h"
#include "sql/system_catalog/definition_text.h"
#include "sql/types/operator_classes.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

constexpr std::size_t kMaxIndexKeyCount = 32;
constexpr std::size_t kMaxIndexCount = 256;  // Per table.

StandaloneExpression bind_index_expression(CatalogEditor& editor, const TableDefinition& table,
                                           const ast::Expression& expression, bool is_predicate) {
  return bind_standalone_expression(
      expression,
      {.construct = is_predicate ? "index predicates" : "index expressions",
       .table = &table,
       .target_type = is_predicate ? TypeId::kBool : TypeId::kUnspecified},
      editor.open_binding_context());
}

ColumnNumber resolve_key_column(const TableDefinition& table, const std::string& name) {
  if (const ColumnDefinition* column = table.find_column(name)) return column->number;
  throw_sql_error(sqlstate::kUndefinedColumn,
                  fmt::format("column \"{}\" named in key does not exist", name));
}

IndexKey make_index_key(CatalogEditor& editor, const TableDefinition& table,
                        const ast::SortItem& item) {
  const StandaloneExpression bound =
      bind_index_expression(editor, table, *item.expression, /*is_predicate=*/false);
  IndexKey key{.is_descending = item.is_descending, .is_nulls_first = item.is_nulls_first};
  if (std::holds_alternative<ast::ColumnReference>(item.expression->node) &&
      bound.referenced_columns.size() == 1) {
    key.column_number = bound.referenced_columns.front();
  } else {
    key.expression = editor.store_expression(*item.expression, bound.record);
  }
  return key;
}

std::string choose_index_name(CatalogEditor& editor, const TableDefinition& table,
                              const IndexDefinition& index) {
  if (index.is_primary) return choose_object_name(editor, table, {}, "pkey");
  std::vector<std::string> column_names;
  for (const IndexKey& key : index.keys) {
    if (key.column_number != 0) {
      column_names.push_back(table.get_column(key.column_number).name);
    } else {
      const ast::ExpressionPtr expression = parse_expression(key.expression);
      const std::string name = derive_column_name(*expression);
      column_names.push_back(name == "?column?" ? "expr" : name);
    }
  }
  for (const ColumnNumber number : index.included_columns) {
    column_names.push_back(table.get_column(number).name);
  }
  return choose_object_name(editor, table, column_names,
                            index.constraint_id != kNoObject ? "key" : "idx");
}

// PostgreSQL's definition of an index omits a default operator class.
void remove_default_operator_class(std::string& key_clauses, TypeId type) {
  const OperatorClass* declared_class = find_declared_operator_class(key_clauses);
  if (declared_class == nullptr || !declared_class->is_default) return;
  if (declared_class != find_default_operator_class(type)) {
    throw_sql_error(sqlstate::kDatatypeMismatch,
                    fmt::format("operator class \"{}\" does not accept data type {}",
                                declared_class->name, format_type_name(type)));
  }
  key_clauses.resize(key_clauses.rfind(' '));
}

Annotations make_annotations(const ast::CreateIndex& statement, const IndexDefinition& index) {
  Annotations annotations{.storage_parameters = statement.storage_parameters};
  // PostgreSQL would not restore any other hash index.
  annotations.is_hash_index = statement.is_hash && !statement.is_unique &&
                              statement.keys.size() == 1 &&
                              statement.included_column_names.empty() &&
                              !statement.keys[0].is_descending && !statement.keys[0].is_nulls_first;
  std::vector<std::string> clauses = statement.key_clauses;
  for (std::size_t key_index = 0; key_index < clauses.size(); ++key_index) {
    remove_default_operator_class(clauses[key_index], index.keys[key_index].type_id);
  }
  if (std::ranges::count(clauses, "") < std::ssize(clauses)) {
    annotations.index_key_clauses = std::move(clauses);
  }
  return annotations;
}

// Completes `index`, adds it to `table` and builds it.
void add_index(CatalogEditor& editor, TableDefinition& table, IndexDefinition index,
               const std::vector<std::string>& included_column_names, bool is_concurrent = false) {
  if (table.indexes.size() >= kMaxIndexCount) {
    throw_sql_error(sqlstate::kProgramLimitExceeded,
                    fmt::format("a table can have at most {} indexes", kMaxIndexCount));
  }
  if (index.keys.size() + included_column_names.size() > kMaxIndexKeyCount) {
    throw_sql_error(sqlstate::kTooManyColumns,
                    fmt::format("cannot use more than {} columns in an index", kMaxIndexKeyCount));
  }
  for (const std::string& name : included_column_names) {
    index.included_columns.push_back(resolve_key_column(table, name));
  }
  resolve_index_types(editor, table, index);
  if (index.name.empty()) index.name = choose_index_name(editor, table, index);
  index.id = editor.get_access().allocate_id();
  editor.add_name(make_relation_entry(table, index));

  if (index.is_primary) {
    const TableDefinition old_table = table;
    for (const IndexKey& key : index.keys) table.get_column(key.column_number).is_not_null = true;
    table.indexes.insert(table.indexes.begin(), std::move(index));
    rewrite_table(editor, old_table, table);
  } else {
    index.tree_id = editor.get_access().allocate_id();
    store_index_version(editor, index);
    const ObjectId index_id = table.indexes.emplace_back(std::move(index)).id;
    (is_concurrent ? build_index_concurrently : build_index)(editor, table, index_id);
  }
}

}  // namespace

void create_index(CatalogEditor& editor, const ast::CreateIndex& statement) {
  // Later queries on a transaction snapshot would find rows in the index that the table lacks.
  const bool is_concurrent = statement.is_concurrent && editor.get_context().concurrency_mode !=
                                                            ConcurrencyMode::kTransactionSnapshot;
  TableDefinition& table = editor.edit_table(
      statement.table, is_concurrent ? LockMode::kShareUpdateExclusive : LockMode::kShare);
  editor.reject_if_in_use(table.id, "CREATE INDEX", table.name);
  if (editor.is_creation_skipped({table.extension->schema, statement.name},
                                 statement.if_not_exists))
    return;
  IndexDefinition index{.name = statement.name, .is_unique = statement.is_unique};
  for (const ast::SortItem& item : statement.keys) {
    index.keys.push_back(make_index_key(editor, table, item));
  }
  if (statement.predicate) {
    const auto bound =
        bind_index_expression(editor, table, *statement.predicate, /*is_predicate=*/true);
    index.predicate = editor.store_expression(*statement.predicate, bound.record);
  }
  add_index(editor, table, std::move(index), statement.included_column_names, is_concurrent);
  table.set_annotations(table.indexes.back().id, make_annotations(statement, table.indexes.back()));
}

void add_key_constraint(CatalogEditor& editor, TableDefinition& table, const std::string& name,
                        const ast::KeyConstraint& constraint) {
  if (constraint.is_primary && table.find_primary_key() != nullptr) {
    throw_sql_error(
        sqlstate::kInvalidTableDefinition,
        fmt::format("multiple primary keys for table \"{}\" are not allowed", table.name));
  }
  IndexDefinition index{.name = name,
                        .is_primary = constraint.is_primary,
                        .is_unique = true,
                        .constraint_id = editor.get_access().allocate_id()};
  for (const std::string& column_name : constraint.column_names) {
    const ColumnNumber number = resolve_key_column(table, column_name);
    if (std::ranges::count(index.keys, number, &IndexKey::column_number) != 0) {
      throw_sql_error(sqlstate::kDuplicateColumn,
                      fmt::format("column \"{}\" appears twice in {} constraint", column_name,
                                  constraint.is_primary ? "primary key" : "unique"));
    }
    index.keys.push_back({.column_number = number});
  }
  add_index(editor, table, std::move(index), constraint.included_column_names);
}

void resolve_index_types(CatalogEditor& editor, const TableDefinition& table,
                         IndexDefinition& index) {
  std::set<ColumnNumber> referenced_columns;
  const auto bind_text = [&](const std::string& text, bool is_predicate) {
    const auto bound = bind_index_expression(editor, table, *parse_expression(text), is_predicate);
    if (bound.volatility != Volatility::kImmutable) {
      throw_sql_error(sqlstate::kInvalidObjectDefinition,
                      fmt::format("functions in index {} must be marked IMMUTABLE",
                                  is_predicate ? "predicate" : "expression"));
    }
    referenced_columns.insert(bound.referenced_columns.begin(), bound.referenced_columns.end());
    return bound.expression->type_id;
  };
  for (IndexKey& key : index.keys) {
    if (key.column_number != 0) referenced_columns.insert(key.column_number);
    key.type_id = key.column_number != 0 ? table.get_column(key.column_number).type_id
                                         : bind_text(key.expression, /*is_predicate=*/false);
    if (!is_comparable_type(key.type_id) ||
        get_type_info(key.type_id).category == TypeCategory::kPseudo) {
      throw_sql_error(
          sqlstate::kUndefinedObject,
          fmt::format("data type {} has no default operator class for access method \"btree\"",
                      format_type_name(key.type_id)));
    }
  }
  if (!index.predicate.empty()) bind_text(index.predicate, /*is_predicate=*/true);
  index.referenced_columns.assign(referenced_columns.begin(), referenced_columns.end());
}

}  // namespace holdfast::sql
