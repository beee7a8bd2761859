#include "sql/ddl/create_table.h"

#include <fmt/format.h>

#include "common/scoped_assignment.h"
#include "sql/binder/definition_binder.h"
#include "sql/binder/domain_lowering.h"
#include "sql/binder/write_target.h"
#include "sql/catalog/authorizer.h"
#include "sql/catalog/range_types.h"
#include "sql/catalog/user_types.h"
#include "sql/catalog/view_options.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/definition_cloning.h"
#include "sql/ddl/generated_columns.h"
#include "sql/ddl/index_rebuild.h"
#include "sql/ddl/inheritance.h"
#include "sql/ddl/partition_ddl.h"
#include "sql/ddl/table_data.h"
#include "sql/ddl/temporary_objects.h"
#include "sql/executor/deferred_checks.h"
#include "sql/executor/table_writer.h"
#include "sql/parser/error_location.h"
#include "sql/parser/parser.h"
#include "sql/resolved/deparser.h"
#include "sql/resolved/dependencies.h"
#include "sql/resolved/tree_encoding.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

// These two bind `query` while the relations that it names are locked against concurrent DDL.
QueryDescription describe_locked_query(CatalogEditor& editor, const ast::CreateTableAs& statement) {
  QueryDescription description;
  editor.bind_under_locks([&](const BindingContext& context) {
    description = describe_query(statement, context);
    for (const ObjectId id : description.relation_ids) {
      lock_table(editor.get_access(), id, LockMode::kAccessShare);
    }
  });
  return description;
}

bool bypasses_policies(const CatalogEditor& editor) {
  const ExecutionContext& context = editor.get_context();
  return context.authorizer.get_authorization(context)->bypasses_row_security;
}

ViewQuery define_locked_query(CatalogEditor& editor, const ast::Query& query) {
  ViewQuery definition;
  editor.bind_under_locks([&](const BindingContext& context) {
    definition = define_view_query(query, context);
    editor.lock_dependencies(collect_dependencies(definition.query));
  });
  return definition;
}

// A column cannot have an array of a domain. It gets the domain's modifier, so that an assignment
// still rounds its elements and limits their length.
void apply_element_modifiers(CatalogEditor& editor, std::vector<QueryColumn>& columns) {
  for (QueryColumn& column : columns) {
    ResolvedType& type = column.type;
    type.type_modifier = find_domain_modifier(type.element_domain_id, editor.open_reader())
                             .value_or(type.type_modifier);
  }
}

void append_query_columns(TableDefinition& table, const std::vector<QueryColumn>& columns,
                          const std::vector<std::string>& names) {
  if (names.size() > columns.size()) {
    throw_sql_error(sqlstate::kSyntaxError, "too many column names were specified");
  }
  for (std::size_t index = 0; index < columns.size(); ++index) {
    append_column(table, index < names.size() ? names[index] : columns[index].name,
                  columns[index].type)
        .set_collation(columns[index].collation);
  }
}

// An earlier release gave polymorphic results and array elements the base type of their domain. If
// the stored query of `view` would now have that domain, a column keeps the base type, on which
// other views rely.
void keep_base_type_columns(CatalogEditor& editor, const std::vector<ColumnDefinition>& old_columns,
                            TableDefinition& view) {
  if (old_columns.size() > view.columns.size() || view.view_query.refusal) return;
  std::vector<QueryColumn> present_columns;
  for (const ColumnDefinition& old_column : old_columns) {
    ColumnDefinition& column = view.get_column(old_column.number);
    if (column.type_id != old_column.type_id || old_column.domain_id != kNoObject ||
        column.domain_id == kNoObject)
      continue;
    if (present_columns.empty()) {
      const ast::QueryPtr query = parse_query(format_resolved_query(
          view.view_query, view, {editor.open_reader(), editor.get_context()}));
      present_columns = define_view_query(*query, editor.open_binding_context()).columns;
    }
    if (present_columns.at(old_column.number - 1).type.domain_id != column.domain_id) continue;
    column.domain_id = kNoObject;
    column.type_modifier = old_column.type_modifier;
  }
}

// CREATE OR REPLACE VIEW may only append columns.
void check_view_columns_kept(const std::vector<ColumnDefinition>& old_columns,
                             const TableDefinition& view) {
  constexpr SqlState kInvalid = sqlstate::kInvalidTableDefinition;
  if (view.columns.size() < old_columns.size()) {
    throw_sql_error(kInvalid, "cannot drop columns from view");
  }
  for (const ColumnDefinition& old_column : old_columns) {
    const ColumnDefinition& column = view.get_column(old_column.number);
    if (column.name != old_column.name) {
      throw_sql_error(kInvalid, fmt::format("cannot change name of view column \"{}\" to \"{}\"",
                                            old_column.name, column.name));
    }
    if (column.type_id != old_column.type_id || column.domain_id != old_column.domain_id ||
        column.type_modifier != old_column.type_modifier) {
      throw_sql_error(
          kInvalid,
          fmt::format("cannot change data type of view column \"{}\" from {} to {}", column.name,
                      format_type_name(get_declared_type(old_column), old_column.type_modifier),
                      format_type_name(get_declared_type(column), column.type_modifier)));
    }
    if (column.get_collation() != old_column.get_collation()) {
      throw_sql_error(
          kInvalid, fmt::format(R"(cannot change collation of view column "{}" from "{}" to "{}")",
                                column.name, get_collation_name(old_column.get_collation()),
                                get_collation_name(column.get_collation())));
    }
  }
}

void delete_all_rows(CatalogEditor& editor, const TableDefinition& table) {
  StatementRuntime runtime(editor.get_context());
  TableWriter writer(bind_write_plan(std::make_shared<const TableDefinition>(table),
                                     editor.open_binding_context()),
                     runtime, nullptr);
  for (TableScanner scanner = open_table_scanner(editor, table); scanner.read_next();)
    writer.delete_row(scanner.get_key(), scanner.get_row());
}

// Qualifies the tables and types that have the name of the new table, which would hide them.
ast::CreateTable qualify_hidden_names(CatalogEditor& editor, ast::CreateTable statement) {
  const std::string& new_name = statement.name.name;
  const auto qualify_table = [&](ast::RelationName& table) {
    if (!table.schema.empty() || table.name != new_name) return;
    table.schema = editor.lock_existing_relation(table, LockMode::kAccessShare, /*if_exists=*/false)
                       .value()
                       .schema;
  };
  for (ast::LikeClause& clause : statement.like_clauses) qualify_table(clause.table);
  std::ranges::for_each(statement.parents, qualify_table);
  for (ast::ColumnDeclaration& column : statement.columns) {
    ast::TypeName& type = column.type;
    if (!type.schema.empty() || type.name != new_name) continue;
    CatalogReader& catalog = editor.open_reader();
    for (const std::string& schema : catalog.list_searched_schemas(new_name)) {
      if (type.schema.empty() && schema != kCatalogSchema && !find_type_by_name(new_name) &&
          find_type(schema, new_name, catalog))
        type.schema = schema;
    }
  }
  return statement;
}

// `local_columns` are those that the statement declares for `table`, which has parents.
void record_local_not_null(TableDefinition& table,
                           std::span<const ast::ColumnDeclaration> local_columns) {
  const IndexDefinition* primary_key = table.find_primary_key();
  for (ColumnDefinition& column : table.columns) {
    if (!column.is_not_null) continue;
    const auto local = std::ranges::find(local_columns, column.name, &ast::ColumnDeclaration::name);
    column.not_null.is_local =
        (local != local_columns.end() && (local->is_not_null || find_serial_type(local->type))) ||
        (primary_key != nullptr && primary_key->parent_index_id == kNoObject &&
         std::ranges::count(primary_key->referenced_columns, column.number) > 0);
  }
}

}  // namespace

void create_table(CatalogEditor& editor, const ast::CreateTable& creation) {
  const ast::RelationName name = editor.qualify_new_name(creation.name);
  if (creation.kind != RelationKind::kTable &&
      editor.open_reader().find_relation(name.schema, name.name)) {
    throw_sql_error(sqlstate::kDuplicateObject,
                    fmt::format("type \"{}\" already exists", name.name));
  }
  if (editor.is_creation_skipped(name, creation.if_not_exists)) return;
  const ast::CreateTable statement = qualify_hidden_names(editor, creation);
  if (statement.kind == RelationKind::kDomain) {
    if (const std::optional<TypeId> type = find_type_by_name(statement.columns[0].type.name))
      reject_shared_range_subtype(*type, editor.open_reader(), name.name);
  }
  TableDefinition& table = editor.create_table(name, statement.kind);
  table.storage_parameters = statement.storage_parameters;
  check_relation_options(table);
  table.commit_action = statement.commit_action;
  request_commit_action(table, editor.get_access());
  std::vector<ast::ColumnDeclaration> local_columns = statement.columns;
  for (const ast::LikeClause& clause : statement.like_clauses) {
    const std::vector<ast::ColumnDeclaration> copies = list_like_columns(editor, clause);
    const auto later_count =
        static_cast<std::ptrdiff_t>(statement.columns.size() - clause.column_index);
    local_columns.insert(local_columns.end() - later_count, copies.begin(), copies.end());
  }
  std::vector<TableDefinition*> parents;
  parents.reserve(statement.parents.size());
  for (const ast::RelationName& parent : statement.parents)
    parents.push_back(&editor.edit_table(parent, LockMode::kAccessExclusive));
  const std::vector<ast::ColumnDeclaration> columns =
      merge_inherited_columns(editor, parents, local_columns);
  for (const ast::ColumnDeclaration& column : columns) {
    table.get_column(declare_column(editor, table, column)).is_only_inherited =
        !parents.empty() &&
        std::ranges::count(local_columns, column.name, &ast::ColumnDeclaration::name) == 0;
  }
  for (const ast::ColumnDeclaration& column : columns) {
    if (!column.generation) continue;
    add_generation(editor, table, table.get_column(column.name).number, *column.generation);
  }
  if (!parents.empty() && parents[0]->shard_column != 0)
    table.shard_column =
        table.get_column(parents[0]->get_column(parents[0]->shard_column).name).number;
  set_partition_keys(editor, table, statement);
  // A foreign key may reference a key that LIKE copies.
  std::vector<ast::Constraint> constraints = statement.constraints;
  const auto foreign_keys = std::ranges::stable_partition(constraints, [](const auto& constraint) {
    return !std::holds_alternative<ast::ForeignKeyConstraint>(constraint.node);
  });
  add_constraints(editor, table, {constraints.begin(), foreign_keys.begin()});
  for (const ast::LikeClause& clause : statement.like_clauses)
    add_like_constraints(editor, clause, table);
  add_constraints(editor, table, foreign_keys);
  for (TableDefinition* parent : parents)
    link_new_table(editor, *parent, table, statement.partition_bound);
  if (!parents.empty()) record_local_not_null(table, local_columns);
}

std::optional<std::uint64_t> create_table_as(CatalogEditor& editor,
                                             const ast::CreateTableAs& statement) {
  const ast::RelationName name = editor.qualify_new_name(statement.name);
  if (editor.is_creation_skipped(name, statement.if_not_exists)) return std::nullopt;
  QueryDescription description = describe_locked_query(editor, statement);
  if (!statement.is_materialized_view) apply_element_modifiers(editor, description.columns);
  TableDefinition& table = editor.create_table(name, RelationKind::kTable);
  append_query_columns(table, description.columns, statement.column_names);
  table.commit_action = statement.commit_action;
  request_commit_action(table, editor.get_access());
  const StoredQuery query = statement.is_materialized_view
                                ? define_locked_query(editor, *statement.query).query
                                : StoredQuery();
  std::optional<std::uint64_t> row_count;
  const ScopedAssignment populate(table.is_being_populated, statement.is_materialized_view);
  if (statement.has_data) {
    // See distribution/table_creation.cpp.
    row_count = editor.get_context().distribution != nullptr
                    ? 0
                    : insert_query_rows(editor, table, statement.query);
  }
  table.view_query = query;
  table.is_unpopulated = statement.is_materialized_view && !statement.has_data;
  table.is_refreshed_under_policies = statement.is_materialized_view && !bypasses_policies(editor);
  return row_count;
}

void refresh_view(CatalogEditor& editor, const ast::RefreshView& statement) {
  TableDefinition& view = editor.edit_stored_relation(
      statement.name, statement.is_concurrent ? LockMode::kExclusive : LockMode::kAccessExclusive);
  if (!view.is_materialized_view()) throw_wrong_kind(view.name, RelationKind::kMaterializedView);
  editor.reject_if_in_use(view.id, "REFRESH MATERIALIZED VIEW", view.name);
  // An administrator's view keeps all rows, although its functions run as the owner.
  const ScopedAssignment policies(editor.get_context().ignores_policies,
                                  !view.is_refreshed_under_policies && bypasses_policies(editor));
  const OwnerRoleScope owner_role(editor.get_context(), view);
  if (!statement.is_concurrent) {
    replace_trees(editor.get_access(), view);
  } else if (view.is_unpopulated || !statement.has_data ||
             std::ranges::none_of(view.indexes, &IndexDefinition::can_be_referenced)) {
    throw_error_at(
        ast::kNoLocation, sqlstate::kObjectNotInPrerequisiteState,
        fmt::format("cannot refresh materialized view \"{}\" concurrently", view.name),
        "It must be populated, and have a unique index on columns without a WHERE clause.");
  } else {
    delete_all_rows(editor, view);
  }
  // Otherwise the insertion would edit the view through a second editor.
  if (statement.has_data) rebuild_outdated_objects(editor, view);
  const ast::QueryPtr query = parse_query(
      format_resolved_query(view.view_query, view, {editor.open_reader(), editor.get_context()}));
  // Without its query, the view is a table that a statement can write.
  StoredQuery stored_query = std::exchange(view.view_query, {});
  const ScopedAssignment populate(view.is_being_populated, true);
  if (statement.has_data) insert_query_rows(editor, view, query);
  view.view_query = std::move(stored_query);
  view.is_unpopulated = !statement.has_data;
}

void check_relation_options(const TableDefinition& relation) {
  for (const auto& [name, value] : relation.storage_parameters) {
    const bool is_view_option = name == "check_option" || name.starts_with("security_");
    if (is_view_option == (relation.kind == RelationKind::kView)) continue;
    throw_sql_error(sqlstate::kInvalidParameterValue,
                    fmt::format("unrecognized parameter \"{}\"", name));
  }
  if (get_check_option(relation) != CheckOption::kNone &&
      (relation.view_query.refusal || !is_simple_selection(*decode_query(relation.view_query))))
    throw_unsupported("WITH CHECK OPTION on a view that is not automatically updatable");
}

void create_view(CatalogEditor& editor, const ast::CreateView& statement) {
  ViewQuery definition = define_locked_query(editor, *statement.query);
  ast::RelationName name = statement.name;
  if (!is_temporary_schema(name.schema) &&
      reads_temporary_relation(definition.query, editor.open_reader())) {
    if (!name.schema.empty())
      throw_sql_error(sqlstate::kInvalidTableDefinition,
                      "a view of a temporary relation must be temporary");
    name.schema = kTemporarySchemaAlias;
    editor.send_notice(fmt::format("view \"{}\" will be a temporary view", name.name));
  }
  name = editor.qualify_new_name(name);
  const std::optional<RelationEntry> old_view =
      statement.is_replace ? editor.lock_relation(name, LockMode::kAccessExclusive) : std::nullopt;
  if (old_view && old_view->kind != RelationKind::kView) {
    throw_wrong_kind(old_view->name, RelationKind::kView);
  }
  TableDefinition& view =
      old_view ? editor.edit_table(old_view->id) : editor.create_table(name, RelationKind::kView);
  const std::vector<ColumnDefinition> old_columns = std::exchange(view.columns, {});
  append_query_columns(view, definition.columns, statement.column_names);
  keep_base_type_columns(editor, old_columns, view);
  check_view_columns_kept(old_columns, view);
  for (const ColumnDefinition& column : old_columns) {
    view.get_column(column.number) = column;
  }
  view.view_query = std::move(definition.query);
  view.is_read_only_view = false;
  view.storage_parameters = statement.options;
  check_relation_options(view);
}

}  // namespace holdfast::sql
