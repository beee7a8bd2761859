#include "sql/ddl/indexes.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "sql/binder/definition_binder.h"
#include "sql/catalog/index_versions.h"
#include "sql/catalog/partitions.h"
#include "sql/ddl/inheritance.h"
#include "sql/ddl/key_strategies.h"
#include "sql/ddl/object_names.h"
#include "sql/ddl/partition_ddl.h"
#include "sql/ddl/table_data.h"
#include "sql/executor/fixed_snapshot.h"
#include "sql/parser/parser.h"
#include "sql/resolved/deparser.h"
#include "sql/resolved/tree_encoding.h"
#include "sql/resolver/syntax_properties.h"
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
                            index.constraint_id == kNoObject ? "idx"
                            : index.is_declared_unique()     ? "key"
                                                             : "excl");
}

IndexDefinition define_index(CatalogEditor& editor, const TableDefinition& table,
                             const ast::CreateIndex& statement) {
  IndexDefinition index{.name = statement.name,
                        .is_unique = statement.is_unique,
                        .method = statement.method,
                        .has_equal_nulls = statement.has_equal_nulls,
                        .storage_parameters = statement.storage_parameters};
  for (std::size_t key_index = 0; key_index < statement.keys.size(); ++key_index) {
    index.keys.push_back(make_index_key(editor, table, statement.keys[key_index]));
    index.keys.back().clauses = statement.key_clauses[key_index];
  }
  if (statement.predicate) {
    index.predicate =
        editor.define_locked_expression(*statement.predicate, make_predicate_options(table));
  }
  // PostgreSQL would not restore such a hash index.
  if (index.method == IndexMethod::kHash &&
      (index.is_unique || index.keys.size() > 1 || !statement.included_column_names.empty() ||
       index.keys[0].is_descending || index.keys[0].is_nulls_first)) {
    index.method = IndexMethod::kBtree;
  }
  return index;
}

void attach_constraint(CatalogEditor& editor, const ast::Constraint& constraint,
                       IndexDefinition& index) {
  index.constraint_id = editor.get_access().get_writer().allocate_id();
  index.is_deferrable = constraint.is_deferrable;
  index.is_initially_deferred = constraint.is_initially_deferred;
  if (!index.is_unique || !index.is_deferrable) return;
  if (index.has_equal_nulls) throw_unsupported("a deferrable constraint with NULLS NOT DISTINCT");
  index.is_deferrable_key = true;
  index.is_unique = false;
  for (IndexKey& key : index.keys) key.exclusion_operator = ExclusionOperator::kEqual;
}

// ADD CONSTRAINT USING INDEX.
void convert_index_to_constraint(CatalogEditor& editor, TableDefinition& table,
                                 const ast::Constraint& constraint) {
  const auto& declaration = std::get<ast::KeyConstraint>(constraint.node);
  const auto index =
      std::ranges::find(table.indexes, declaration.index_name, &IndexDefinition::name);
  const auto reject_index_if = [&](bool is_rejected, SqlState sqlstate, std::string_view reason) {
    if (is_rejected)
      throw_sql_error(sqlstate, fmt::format("index \"{}\" {}", declaration.index_name, reason));
  };
  reject_index_if(index == table.indexes.end(), sqlstate::kUndefinedObject,
                  "does not exist on this table");
  reject_index_if(index->constraint_id != kNoObject, sqlstate::kObjectNotInPrerequisiteState,
                  "is already associated with a constraint");
  reject_index_if(!index->can_be_referenced() || std::ranges::any_of(index->keys,
                                                                     [](const IndexKey& key) {
                                                                       return key.is_descending ||
                                                                              key.is_nulls_first ||
                                                                              !key.clauses.empty();
                                                                     }),
                  sqlstate::kWrongObjectType,
                  "is not a unique index of all rows on columns with the default order");
  reject_index_if(declaration.is_primary && index->has_equal_nulls,
                  sqlstate::kInvalidTableDefinition, "has NULLS NOT DISTINCT");
  if (constraint.is_deferrable) throw_unsupported("a deferrable constraint with USING INDEX");
  const TableDefinition old_table = table;
  attach_constraint(editor, constraint, *index);
  if (!constraint.name.empty() && constraint.name != index->name) {
    editor.rename_relation(make_relation_entry(table, *index), {table.schema, constraint.name});
    index->name = constraint.name;
  }
  if (!declaration.is_primary) return;
  index->is_primary = true;
  for (const IndexKey& key : index->keys) table.get_column(key.column_number).is_not_null = true;
  editor.get_access().get_writer().drop_id(index->tree_id);
  std::rotate(table.indexes.begin(), index, index + 1);
  rewrite_table(editor, old_table, table);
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
  check_partitioned_index(table, index);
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
    choose_abbreviation_source(index);
    record_function_version(index);
    const ObjectId index_id = table.indexes.emplace_back(std::move(index)).id;
    (is_concurrent ? build_index_concurrently : build_index)(editor, table, index_id);
  }
}

}  // namespace

IndexKey make_index_key(CatalogEditor& editor, const TableDefinition& table,
                        const ast::SortItem& item) {
  IndexKey key{
      .expression = editor.define_locked_expression(*item.expression, make_key_options(table)),
      .is_descending = item.is_descending,
      .is_nulls_first = item.is_nulls_first};
  const ResolvedPtr tree = decode_expression(key.expression);
  if (const auto* column = tree->find_node<resolved::Column>()) {
    key.column_number = column->number;
    key.expression = {};
  }
  return key;
}

void create_index(CatalogEditor& editor, const ast::CreateIndex& statement) {
  // Later queries on a transaction snapshot would find rows in the index that the table lacks.
  const bool is_concurrent = statement.is_concurrent && !has_fixed_snapshot(editor.get_context());
  TableDefinition& table = editor.edit_stored_relation(
      statement.table, is_concurrent ? LockMode::kShareUpdateExclusive : LockMode::kShare);
  editor.reject_if_in_use(table.id, "CREATE INDEX", table.name);
  if (editor.is_creation_skipped({table.schema, statement.name}, statement.if_not_exists)) return;
  if (statement.is_concurrent && table.is_partitioned())
    throw_unsupported("CREATE INDEX CONCURRENTLY on a partitioned table");
  const TableDefinition old_table = table;
  add_index(editor, table, define_index(editor, table, statement), statement.included_column_names,
            is_concurrent);
  propagate_constraints(editor, old_table, table, statement.table.is_only);
}

void rebuild_indexes(CatalogEditor& editor, const ast::Reindex& statement) {
  const RelationEntry entry =
      *editor.lock_existing_relation(statement.name, LockMode::kAccessExclusive);
  if (entry.kind != statement.kind) throw_wrong_kind(entry.name, statement.kind);
  std::set<ObjectId> index_ids = {entry.id};
  for (const TablePtr& member : editor.lock_hierarchy(entry.table_id, LockMode::kAccessExclusive)) {
    const CatalogEditor::ReferenceScope references(editor);
    TableDefinition& table = editor.edit_table(member->id);
    for (IndexDefinition& index : table.indexes) {
      const bool is_selected = entry.kind == RelationKind::kTable || index.id == entry.id ||
                               index_ids.contains(index.parent_index_id);
      if (index.is_primary || !is_selected) continue;
      index_ids.insert(index.id);
      editor.get_access().get_writer().drop_id(
          std::exchange(index.tree_id, editor.get_access().get_writer().allocate_id()));
      build_index(editor, table, index.id);
      record_function_version(index);
    }
  }
}

void add_declared_index(CatalogEditor& editor, TableDefinition& table,
                        const ast::CreateIndex& declaration) {
  add_index(editor, table, define_index(editor, table, declaration),
            declaration.included_column_names);
}

void add_exclusion_constraint(CatalogEditor& editor, TableDefinition& table,
                              const ast::Constraint& constraint) {
  const auto& declaration = std::get<ast::ExclusionConstraint>(constraint.node);
  IndexDefinition index = define_index(editor, table, declaration.index);
  index.name = constraint.name;
  resolve_index_types(editor, table, index);
  for (std::size_t key_index = 0; key_index < index.keys.size(); ++key_index) {
    IndexKey& key = index.keys[key_index];
    const std::string& name = declaration.operator_names[key_index];
    std::ignore = get_function_registry().resolve_operator(name, key.type_id, key.type_id);
    const auto* match = std::ranges::find(kExclusionOperatorNames, name);
    if (match == kExclusionOperatorNames.end()) {
      throw SqlException(
          {.sqlstate = sqlstate::kWrongObjectType,
           .message = fmt::format("operator {} is not commutative", name),
           .detail = "Only commutative operators can be used in exclusion constraints."});
    }
    key.exclusion_operator =
        static_cast<ExclusionOperator>(match - kExclusionOperatorNames.begin());
  }
  attach_constraint(editor, constraint, index);
  add_index(editor, table, std::move(index), declaration.index.included_column_names);
}

void add_key_constraint(CatalogEditor& editor, TableDefinition& table,
                        const ast::Constraint& declaration) {
  const auto& constraint = std::get<ast::KeyConstraint>(declaration.node);
  if (constraint.is_primary && table.find_primary_key() != nullptr) {
    throw_sql_error(
        sqlstate::kInvalidTableDefinition,
        fmt::format("multiple primary keys for table \"{}\" are not allowed", table.name));
  }
  if (!constraint.index_name.empty())
    return convert_index_to_constraint(editor, table, declaration);
  IndexDefinition index{.name = declaration.name,
                        .is_primary = constraint.is_primary,
                        .is_unique = true,
                        .has_equal_nulls = constraint.has_equal_nulls};
  for (const std::string& column_name : constraint.column_names) {
    const ColumnNumber number = resolve_key_column(table, column_name);
    if (std::ranges::count(index.keys, number, &IndexKey::column_number) != 0) {
      throw_sql_error(sqlstate::kDuplicateColumn,
                      fmt::format("column \"{}\" appears twice in {} constraint", column_name,
                                  constraint.is_primary ? "primary key" : "unique"));
    }
    index.keys.push_back({.column_number = number});
  }
  attach_constraint(editor, declaration, index);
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
  }
  resolve_key_strategies(index, editor.open_reader());
  if (!index.predicate.is_empty()) bind_part(index.predicate, /*is_predicate=*/true);
  index.referenced_columns.assign(referenced_columns.begin(), referenced_columns.end());
}

}  // namespace holdfast::sql
