#include "sql/ddl/definition_cloning.h"

#include "sql/catalog/authorizer.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/user_types.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/indexes.h"
#include "sql/parser/parser.h"
#include "sql/system_catalog/definition_text.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

template <typename Statement>
Statement parse_ddl(const std::string& text) {
  return std::get<Statement>(
      std::get<ast::DdlStatement>(parse_statements(text).front().statement.node));
}

TablePtr open_like_source(CatalogEditor& editor, const ast::LikeClause& clause) {
  const RelationEntry entry = *editor.lock_existing_relation(clause.table, LockMode::kAccessShare);
  TablePtr table = editor.open_reader().find_table(entry.id);
  if (!table) throw_wrong_kind(entry.name, RelationKind::kTable);
  if (entry.kind != RelationKind::kCompositeType)
    check_any_privilege(editor.get_context(), entry.id, kSelectPrivilege);
  return table;
}

ast::Identity make_identity(CatalogEditor& editor, const TableDefinition& table,
                            const ColumnDefinition& column) {
  ast::Identity identity{column.identity};
  for (const ObjectId id : table.owned_sequence_ids) {
    const SequencePtr sequence = editor.open_reader().find_sequence(id);
    if (!sequence->is_identity || sequence->owner_column_number != column.number) continue;
    identity.options = {.increment = sequence->increment,
                        .minimum = sequence->minimum,
                        .maximum = sequence->maximum,
                        .start = sequence->start,
                        .cache_size = sequence->cache_size,
                        .is_cyclic = sequence->is_cyclic};
  }
  return identity;
}

}  // namespace

ast::ColumnDeclaration make_column_declaration(CatalogEditor& editor, const TableDefinition& table,
                                               const ColumnDefinition& column) {
  const auto parse_stored = [&](const StoredExpression& expression) {
    return expression.is_empty()
               ? nullptr
               : parse_expression(format_resolved_expression(
                     expression, table, {editor.open_reader(), editor.get_context()}));
  };
  ast::ColumnDeclaration declaration{.name = column.name,
                                     .is_not_null = column.is_not_null,
                                     .default_value = parse_stored(column.default_expression),
                                     .generation = parse_stored(column.generation_expression)};
  declaration.type =
      std::get<ast::Cast>(parse_expression("NULL::" + format_type_name(get_declared_type(column),
                                                                       column.type_modifier))
                              ->node)
          .type;
  if (column.type_modifier == kNoTypeModifier) declaration.type.modifiers.clear();
  if (column.get_collation() != get_type_collation(column.type_id))
    declaration.collation = get_collation_name(column.get_collation());
  return declaration;
}

ast::Constraint make_constraint_declaration(CatalogEditor& editor, const TableDefinition& table,
                                            ObjectId constraint_id) {
  const std::string text = *format_constraint_definition(
      table, constraint_id, {editor.open_reader(), editor.get_context()});
  return std::get<ast::AddConstraint>(
             parse_ddl<ast::AlterTable>("ALTER TABLE target ADD " + text).actions.front())
      .constraint;
}

ast::CreateIndex make_index_declaration(CatalogEditor& editor, const TableDefinition& table,
                                        const IndexDefinition& index) {
  auto statement = parse_ddl<ast::CreateIndex>(
      format_index_definition(table, index, {editor.open_reader(), editor.get_context()}));
  statement.name.clear();
  return statement;
}

IndexDefinition& clone_index(CatalogEditor& editor, const TableDefinition& source,
                             const IndexDefinition& index, TableDefinition& table) {
  if (index.constraint_id == kNoObject) {
    add_declared_index(editor, table, make_index_declaration(editor, source, index));
  } else {
    const ast::Constraint constraint =
        make_constraint_declaration(editor, source, index.constraint_id);
    add_constraints(editor, table, {&constraint, 1});
  }
  return index.is_primary ? table.indexes.front() : table.indexes.back();
}

std::vector<ast::ColumnDeclaration> list_like_columns(CatalogEditor& editor,
                                                      const ast::LikeClause& clause) {
  const TablePtr source = open_like_source(editor, clause);
  std::vector<ast::ColumnDeclaration> declarations;
  for (const ColumnDefinition& column : source->columns) {
    if (column.is_dropped) continue;
    ast::ColumnDeclaration& declaration =
        declarations.emplace_back(make_column_declaration(editor, *source, column));
    TablePtr owner = find_identity_owner(*source, column, editor.open_reader());
    if (!owner && column.identity != IdentityKind::kNone) owner = source;
    if (!clause.has_defaults || owner) declaration.default_value = nullptr;
    if (!clause.has_generations) declaration.generation = nullptr;
    if (clause.has_identities && owner)
      declaration.identity = make_identity(editor, *owner, owner->get_column(column.name));
    if (column.not_null.id != kNoObject) declaration.not_null_name = column.not_null.name;
  }
  return declarations;
}

void add_like_constraints(CatalogEditor& editor, const ast::LikeClause& clause,
                          TableDefinition& table) {
  const TablePtr source = open_like_source(editor, clause);
  for (const ColumnDefinition& column : source->columns) {
    if (clause.has_comments && !column.is_dropped)
      table.get_column(table.get_column(column.name).number).comment = column.comment;
  }
  for (const CheckDefinition& check : source->checks) {
    if (!clause.has_checks) break;
    ast::Constraint constraint = make_constraint_declaration(editor, *source, check.id);
    constraint.name = check.name;
    constraint.is_validated = true;
    add_constraints(editor, table, {&constraint, 1});
    if (clause.has_comments)
      std::ranges::find(table.checks, check.name, &CheckDefinition::name)->comment = check.comment;
  }
  for (const IndexDefinition& index : source->indexes) {
    if (!clause.has_indexes) break;
    IndexDefinition& copy = clone_index(editor, *source, index, table);
    if (clause.has_comments) copy.comment = index.comment;
  }
}

}  // namespace holdfast::sql
