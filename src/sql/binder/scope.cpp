#include "sql/binder/scope.h"

#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "sql/binder/expression_builder.h"
#include "sql/binder/record_fields.h"
#include "sql/catalog/virtual_tables.h"
#include "sql/parser/sql_text.h"

namespace holdfast::sql {
namespace {

struct RelationMatch {
  const Scope* owner = nullptr;
  const ScopeRelation* relation = nullptr;
};

[[noreturn]] void throw_invalid_reference(std::string_view name, SqlState sqlstate,
                                          ast::Location location) {
  throw_error_at(location, sqlstate,
                 fmt::format("invalid reference to FROM-clause entry for table \"{}\"", name),
                 fmt::format("There is an entry for table \"{}\", but it cannot be referenced from "
                             "this part of the query.",
                             name));
}

void check_referenceable(const ScopeRelation& relation, ast::Location location) {
  if (relation.is_referenceable) return;
  throw_invalid_reference(relation.name, sqlstate::kInvalidColumnReference, location);
}

RelationMatch find_relation(const Scope& scope, std::string_view schema, std::string_view name,
                            ast::Location location) {
  for (const Scope* owner = &scope; owner != nullptr; owner = owner->parent) {
    const ScopeRelation* match = nullptr;
    for (const ScopeRelation& relation : owner->relations) {
      if (relation.name != name || (!schema.empty() && relation.schema != schema)) continue;
      if (match != nullptr) {
        throw_error_at(location, sqlstate::kAmbiguousAlias,
                       fmt::format("table reference \"{}\" is ambiguous", name));
      }
      match = &relation;
    }
    if (match != nullptr) return {owner, match};
  }
  return {};
}

RelationMatch resolve_relation(const Scope& scope, std::span<const std::string> qualifiers,
                               ast::Location location) {
  if (qualifiers.size() > 2) {
    throw_error_at(
        location, sqlstate::kFeatureNotSupported,
        "cross-database references are not implemented: " + absl::StrJoin(qualifiers, "."));
  }
  const std::string& name = qualifiers.back();
  const std::string_view schema = qualifiers.size() == 2 ? qualifiers[0] : std::string_view();
  const RelationMatch match = find_relation(scope, schema, name, location);
  if (match.relation != nullptr) {
    check_referenceable(*match.relation, location);
    return match;
  }
  for (const Scope* owner = &scope; owner != nullptr; owner = owner->parent) {
    if (std::ranges::find(owner->from_names, name) != owner->from_names.end()) {
      throw_invalid_reference(name, sqlstate::kUndefinedTable, location);
    }
  }
  throw_error_at(location, sqlstate::kUndefinedTable,
                 fmt::format("missing FROM-clause entry for table \"{}\"", name));
}

// Stores the column in `match`. Throws if there is more than one, counting an earlier `match`.
void find_column(const ScopeRelation& relation, std::string_view name, ast::Location location,
                 ExpressionPtr& match) {
  for (const auto* columns : {&relation.columns, &relation.system_columns}) {
    for (const ScopeColumn& column : *columns) {
      if (column.name != name) continue;
      if (match != nullptr) {
        throw_error_at(location, sqlstate::kAmbiguousColumn,
                       fmt::format("column reference \"{}\" is ambiguous", name));
      }
      check_referenceable(relation, location);
      match = column.value;
    }
  }
}

ExpressionPtr import_column(Scope& scope, const Scope& owner, const ExpressionPtr& value,
                            ast::Location location) {
  record_column_use(scope, *value);
  Expression located = *value;
  located.location = location;
  if (value->kind == ExpressionKind::kSlot && is_collatable_type(value->type_id)) {
    const SlotDescription& slot = scope.state.statement.slots[value->index];
    if (std::ranges::count(scope.state.context.catalog.list_ascii_columns(ObjectId{slot.table_oid}),
                           slot.column_number) > 0) {
      located.collation = std::max(located.collation, Collation::kImplicitAscii);
    }
  }
  return import_outer_value(scope, owner, make_expression(std::move(located)));
}

std::vector<ScopeColumn> import_columns(Scope& scope, const Scope& owner,
                                        const ScopeRelation& relation, ast::Location location) {
  count_expanded_columns(scope.state, relation.columns.size() + relation.newer_columns.size());
  std::vector<ScopeColumn> columns = relation.columns;
  for (ScopeColumn& column : columns) {
    column.value = import_column(scope, owner, column.value, location);
  }
  return columns;
}

// Returns a reference to a column of `relation`, or nothing if its name is ambiguous. The columns
// of a join without an alias are qualified by the join's inputs.
std::optional<std::string> format_column_reference(const Scope& owner,
                                                   const ScopeRelation& relation,
                                                   const ScopeColumn& column) {
  const ScopeRelation* source = &relation;
  for (const ScopeRelation& input : owner.relations) {
    if (source->name.empty() && !input.name.empty() &&
        std::ranges::count(input.columns, column.value, &ScopeColumn::value) > 0) {
      source = &input;
    }
  }
  if (std::ranges::count(source->columns, column.name, &ScopeColumn::name) > 1) return std::nullopt;
  if (source->name.empty()) return format_identifier(column.name);
  const bool needs_schema =
      std::ranges::count(owner.relations, source->name, &ScopeRelation::name) > 1;
  return (needs_schema ? format_identifier(source->schema) + "." : "") +
         format_qualified_name(source->name, column.name);
}

// `only_relation` is null for an unqualified star.
void record_star_expansion(const Scope& owner, const ScopeRelation* only_relation,
                           ast::Location location) {
  BindingRecord* record = owner.state.context.record;
  if (record == nullptr || owner.view == nullptr || location == ast::kNoLocation) return;
  std::vector<std::string> references;
  for (const ScopeRelation& relation : owner.relations) {
    if (only_relation != nullptr ? &relation != only_relation : !relation.has_visible_columns)
      continue;
    for (const ScopeColumn& column : relation.columns) {
      std::optional<std::string> reference = format_column_reference(owner, relation, column);
      record->has_unexpanded_star |= !reference;
      if (!reference) return;
      references.push_back(std::move(*reference));
    }
  }
  record->has_unexpanded_star |= references.empty();
  record->star_expansions[location] = absl::StrJoin(references, ", ");
}

// Returns a value that is not NULL in any row of `relation`. It may add that value to the relation.
ExpressionPtr make_row_marker(BoundStatement& statement, Relation& relation) {
  const auto* table = std::get_if<TableRelation>(&relation.node);
  if (table != nullptr && table->table->kind != RelationKind::kVirtualTable) {
    return make_slot(table->get_key_slot(), TypeId::kBytea);
  }
  const Slot slot = statement.allocate_slot();
  relation.node = InnerJoin{{make_relation(std::move(relation.node)),
                             make_relation(ValuesNode{{{make_boolean(true)}}, {slot}})}};
  return make_slot(slot, TypeId::kBool);
}

ExpressionPtr bind_whole_row(Scope& scope, RelationMatch match, ast::Location location) {
  const auto [owner, relation] = match;
  if (relation->is_scalar)
    return import_column(scope, *owner, relation->columns[0].value, location);
  if (scope.query == nullptr) throw_unsupported("a whole-row reference in a stored expression");
  // A view that uses a whole row does not depend on its columns.
  std::vector<ViewDependency> named_relations =
      std::exchange(scope.state.statement.named_relations, {});
  std::vector<ScopeColumn> fields = import_columns(scope, *owner, *relation, location);
  for (const ScopeColumn& column : relation->newer_columns) {
    fields.push_back({column.name, import_column(scope, *owner, column.value, location)});
  }
  scope.state.statement.named_relations = std::move(named_relations);
  // Column aliases do not rename the fields of a table's row.
  if (const auto* table =
          relation->relation ? std::get_if<TableRelation>(&relation->relation->node) : nullptr) {
    const ScopeRelation original = make_table_scope(*table->table, {}, table->first_slot);
    for (std::size_t index = 0; index < fields.size(); ++index)
      fields[index].name = original.columns[index].name;
  }
  ExpressionPtr record = make_record(scope.state, fields, location);
  if (relation->row_marker == nullptr) return record;
  ExpressionPtr& marker = *relation->row_marker;
  if (marker == nullptr) marker = make_row_marker(scope.state.statement, *relation->relation);
  return copy_record_fields(
      make_expression(ExpressionKind::kCase, TypeId::kRecord,
                      {make_is_null(import_outer_value(scope, *owner, marker)),
                       make_constant({}, TypeId::kRecord), record}),
      *record);
}

}  // namespace

void record_column_use(const Scope& scope, const Expression& value) {
  if (scope.view != nullptr || scope.query == nullptr || value.kind != ExpressionKind::kSlot)
    return;
  BoundStatement& statement = scope.state.statement;
  const SlotDescription& slot = statement.slots[value.index];
  for (ViewDependency& relation : statement.named_relations) {
    if (to_integer(relation.table_id) == slot.table_oid) {
      relation.referenced_columns.push_back(slot.column_number);
    }
  }
}

void record_field_use(const Scope& scope, std::string_view name) {
  if (scope.view != nullptr) return;
  for (ViewDependency& relation : scope.state.statement.named_relations) {
    const TablePtr table = scope.state.context.catalog.find_table(relation.table_id);
    if (const ColumnDefinition* column = table->find_column(name))
      relation.referenced_columns.push_back(column->number);
  }
}

ExpressionPtr resolve_column(Scope& scope, const ast::ColumnReference& reference,
                             ast::Location location) {
  if (reference.is_star) {
    if (reference.names.empty()) {
      throw_error_at(location, sqlstate::kSyntaxError, "* is not allowed in this context");
    }
    return bind_whole_row(scope, resolve_relation(scope, reference.names, location), location);
  }
  const std::string& name = reference.names.back();
  ExpressionPtr value;
  if (reference.names.size() > 1) {
    const auto [owner, relation] = resolve_relation(
        scope, std::span(reference.names).first(reference.names.size() - 1), location);
    find_column(*relation, name, location, value);
    if (value != nullptr) return import_column(scope, *owner, value, location);
    throw_error_at(location, sqlstate::kUndefinedColumn,
                   fmt::format("column {}.{} does not exist", relation->name, name));
  }
  for (const Scope* owner = &scope; owner != nullptr; owner = owner->parent) {
    for (const ScopeRelation& relation : owner->relations) {
      if (relation.has_visible_columns) find_column(relation, name, location, value);
    }
    if (value != nullptr) return import_column(scope, *owner, value, location);
  }
  if (const RelationMatch match = find_relation(scope, {}, name, location);
      match.relation != nullptr) {
    check_referenceable(*match.relation, location);
    return bind_whole_row(scope, match, location);
  }
  throw_error_at(location, sqlstate::kUndefinedColumn,
                 fmt::format("column \"{}\" does not exist", name));
}

std::vector<ScopeColumn> expand_star(Scope& scope, const ast::ColumnReference& reference,
                                     ast::Location location) {
  if (!reference.names.empty()) {
    const auto [owner, relation] = resolve_relation(scope, reference.names, location);
    record_star_expansion(*owner, relation, location);
    return import_columns(scope, *owner, *relation, location);
  }
  if (scope.relations.empty()) {
    throw_error_at(location, sqlstate::kSyntaxError,
                   "SELECT * with no tables specified is not valid");
  }
  record_star_expansion(scope, nullptr, location);
  std::vector<ScopeColumn> columns;
  for (const ScopeRelation& relation : scope.relations) {
    if (!relation.has_visible_columns) continue;
    std::ranges::move(import_columns(scope, scope, relation, location),
                      std::back_inserter(columns));
  }
  return columns;
}

bool has_local_column(const Scope& scope, std::string_view name) {
  return std::ranges::any_of(scope.relations, [&](const ScopeRelation& relation) {
    return relation.has_visible_columns &&
           std::ranges::find(relation.columns, name, &ScopeColumn::name) != relation.columns.end();
  });
}

ExpressionPtr import_outer_value(Scope& scope, const Scope& owner, const ExpressionPtr& value) {
  if (&scope == &owner) return value;
  ExpressionPtr outer_value = import_outer_value(*scope.parent, owner, value);
  if (scope.subquery == nullptr) return outer_value;

  std::vector<SlotAssignment>& parameters = scope.subquery->parameters;
  for (const SlotAssignment& parameter : parameters) {
    if (are_expressions_equal(parameter.value, outer_value)) {
      return make_slot_like(parameter.slot, *outer_value);
    }
  }
  BoundStatement& statement = scope.state.statement;
  const bool is_column = outer_value->kind == ExpressionKind::kSlot;
  const Slot slot =
      statement.allocate_slot({.name = is_column ? statement.slots[outer_value->index].name : ""});
  parameters.push_back({slot, outer_value});
  return make_slot_like(slot, *outer_value);
}

ScopeRelation make_table_scope(const TableDefinition& table, std::string_view alias,
                               Slot first_slot) {
  ScopeRelation relation{.name = alias.empty() ? table.name : std::string(alias),
                         .schema = alias.empty() ? table.get_schema_name() : std::string_view()};
  Slot slot = first_slot;
  for (const ColumnDefinition& column : table.columns) {
    if (!column.is_dropped) {
      (is_system_column(table, column) ? relation.system_columns : relation.columns)
          .push_back({column.name, make_slot(slot, column.type_id, column.type_modifier)});
    }
    ++slot;
  }
  return relation;
}

Slot allocate_row_slots(BoundStatement& statement, const TableDefinition& table,
                        std::string_view alias) {
  const auto first_slot = static_cast<Slot>(statement.slots.size());
  for (const ColumnDefinition& column : table.columns) {
    statement.allocate_slot(
        {.name = fmt::format("{}.{}", alias.empty() ? table.name : alias, column.name),
         .table_oid = static_cast<std::uint32_t>(table.id),
         .column_number = column.number});
  }
  return first_slot;
}

}  // namespace holdfast::sql
