#include "sql/ddl/indexes.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "sql/binder/definition_binder.h"
#include "sql/catalog/index_versions.h"
#include "sql/ddl/object_names.h"
#include "sql/ddl/table_data.h"
#include "sql/parser/parser.h"
#include "sql/resolved/deparser.h"
#include "sql/resolved/tree_encoding.h"
#include "sql/resolver/syntax_properties.h"
#include "sql/types/operator_classes.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

constexpr std::size_t kMaxIndexKeyCount = 32;
constexpr std::size_t kMaxIndexCount = 256;  // Per table.

ExpressionOptions make_key_options(const TableDefinition& table) {
  return {.construct = "index expressions", .table = &table};
}

ExpressionOptions make_predicate_options(const TableDefinition& table) {
  return {.construct = "index predicates", .table = &table, .target_type = TypeId::kBool};
}

ColumnNumber resolve_key_column(const TableDefinition& table, const std::string& name) {
  if (const ColumnDefinition* column = table.find_column(name)) return column->number;
  throw_sql_error(sqlstate::kUndefinedColumn,
                  fmt::format("column \"{}\" named in key does not exist", name));
}

IndexKey make_index_key(CatalogEditor& editor, const TableDefinition& table,
                        const ast::SortItem& item) {
  IndexKey key{.expression = define_expression(*item.expression, make_key_options(table),
                                               editor.open_binding_context()),
               .is_descending = item.is_descending,
               .is_nulls_first = item.is_nulls_first};
  const ResolvedPtr tree = decode_expression(key.expression);
  if (const auto* column = tree->find_node<resolved::Column>()) {
    key.column_number = column->number;
    key.expression = {};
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
      const ast::ExpressionPtr expression = parse_expression(format_resolved_expression(
          key.expression, table, {editor.open_reader(), editor.get_context()}));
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

// Stores the clauses that have no effect, and are kept for dumps.
void store_inert_clauses(const ast::CreateIndex& statement, IndexDefinition& index) {
  index.storage_parameters = statement.storage_parameters;
  // PostgreSQL would not restore any other hash index.
  index.is_hash = statement.is_hash && !statement.is_unique && statement.keys.size() == 1 &&
                  statement.included_column_names.empty() && !statement.keys[0].is_descending &&
                  !statement.keys[0].is_nulls_first;
  for (std::size_t key_index = 0; key_index < statement.key_clauses.size(); ++key_index) {
    IndexKey& key = index.keys[key_index];
    key.clauses = statement.key_clauses[key_index];
    remove_default_operator_class(key.clauses, key.type_id);
  }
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
  index.id = editor.get_access().get_writer().allocate_id();
  editor.add_name(make_relation_entry(table, index));

  if (index.is_primary) {
    const TableDefinition old_table = table;
    for (const IndexKey& key : index.keys) table.get_column(key.column_number).is_not_null = true;
    table.indexes.insert(table.indexes.begin(), std::move(index));
    rewrite_table(editor, old_table, table);
  } else {
    index.tree_id = editor.get_access().get_writer().allocate_id();
    record_function_version(index);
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
  if (editor.is_creation_skipped({table.schema, statement.name}, statement.if_not_exists)) return;
  IndexDefinition index{.name = statement.name, .is_unique = statement.is_unique};
  for (const ast::SortItem& item : statement.keys) {
    index.keys.push_back(make_index_key(editor, table, item));
  }
  if (statement.predicate) {
    index.predicate = define_expression(*statement.predicate, make_predicate_options(table),
                                        editor.open_binding_context());
  }
  add_index(editor, table, std::move(index), statement.included_column_names, is_concurrent);
  store_inert_clauses(statement, table.indexes.back());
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
                        .constraint_id = editor.get_access().get_writer().allocate_id()};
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
  const auto bind_part = [&](const StoredExpression& expression, bool is_predicate) {
    const StandaloneExpression bound = bind_stored_expression(
        expression, is_predicate ? make_predicate_options(table) : make_key_options(table),
        editor.open_binding_context());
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
                                         : bind_part(key.expression, /*is_predicate=*/false);
    if (!is_comparable_type(key.type_id) ||
        get_type_info(key.type_id).category == TypeCategory::kPseudo) {
      throw_sql_error(
          sqlstate::kUndefinedObject,
          fmt::format("data type {} has no default operator class for access method \"btree\"",
                      format_type_name(key.type_id)));
    }
  }
  if (!index.predicate.is_empty()) bind_part(index.predicate, /*is_predicate=*/true);
  index.referenced_columns.assign(referenced_columns.begin(), referenced_columns.end());
}

}  // namespace holdfast::sql
