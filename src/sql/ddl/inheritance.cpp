#include "sql/ddl/inheritance.h"

#include "common/fiber.h"
#include "common/overloaded.h"
#include "sql/catalog/partitions.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/definition_cloning.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/object_names.h"
#include "sql/ddl/partition_ddl.h"
#include "sql/ddl/table_actions.h"
#include "sql/ddl/trigger_ddl.h"
#include "sql/parser/sql_text.h"
#include "sql/system_catalog/definition_text.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

CheckDefinition* find_check(TableDefinition& table, std::string_view name) {
  const auto check = std::ranges::find(table.checks, name, &CheckDefinition::name);
  return check == table.checks.end() ? nullptr : &*check;
}

int count_not_null_parents(const TableDefinition& table, std::string_view column_name,
                           CatalogReader& catalog) {
  return static_cast<int>(std::ranges::count_if(table.parent_ids, [&](ObjectId id) {
    const ColumnDefinition* column = catalog.find_table(id)->find_column(column_name);
    return column != nullptr && column->is_not_null;
  }));
}

// Precondition: a parent of `table` has NOT NULL on the column, or has just dropped it.
bool has_local_not_null(const TableDefinition& table, const ColumnDefinition& column) {
  return column.not_null.is_local.value_or(!column.is_only_inherited && !table.is_partition);
}

// Returns whether `column` of a table has NOT NULL, which it lacks in `old_table`.
bool has_new_not_null(const ColumnDefinition& column, const TableDefinition& old_table) {
  return !column.is_dropped && column.is_not_null &&
         (std::cmp_greater(column.number, old_table.columns.size()) ||
          !old_table.get_column(column.number).is_not_null);
}

// Records the origin of each NOT NULL that `child` has begun to inherit from `parent`.
void record_not_null_origins(const TableDefinition& old_parent, const TableDefinition& parent,
                             const TableDefinition& old_child, TableDefinition& child,
                             CatalogReader& catalog) {
  for (const ColumnDefinition& parent_column : parent.columns) {
    if (!has_new_not_null(parent_column, old_parent)) continue;
    ColumnDefinition& column = edit_column(child, parent_column.name);
    if (has_new_not_null(column, old_child)) {
      column.not_null.is_local = false;
    } else if (count_not_null_parents(child, column.name, catalog) == 1) {
      column.not_null.is_local = true;
    }
  }
}

// `other` is from a later parent, or with `is_local` from the statement itself.
void merge_declaration(CatalogEditor& editor, ast::ColumnDeclaration& column,
                       const ast::ColumnDeclaration& other, bool is_local) {
  // A column of PARTITION OF has no type.
  if (!other.type.name.empty()) {
    const ResolvedType type = resolve_type_or_domain(column.type, editor.open_reader());
    const ResolvedType other_type = resolve_column_type(editor, other.type);
    if (type.type_id != other_type.type_id || type.domain_id != other_type.domain_id ||
        type.type_modifier != other_type.type_modifier) {
      throw_formatted_error(sqlstate::kDatatypeMismatch, "column \"{}\" has a type conflict",
                            column.name);
    }
    if (column.collation != other.collation)
      throw_formatted_error(sqlstate::kCollationMismatch, "column \"{}\" has a collation conflict",
                            column.name);
    column.type = other.type;
  }
  if (other.generation
          ? !column.generation
          : column.generation && (!is_local || other.default_value || other.identity)) {
    throw_formatted_error(
        is_local ? sqlstate::kInvalidColumnDefinition : sqlstate::kDatatypeMismatch,
        "inherited column \"{}\" has a generation conflict", column.name);
  }
  if (other.default_value || other.identity) column.default_value = other.default_value;
  if (other.generation) column.generation = other.generation;
  column.is_not_null |= other.is_not_null;
  column.not_null_name = other.not_null_name;
  column.identity = other.identity;
}

// Earlier releases linked columns of different domains, so those of the parent's first
// `linked_column_count` columns may differ.
void check_child_columns(const TableDefinition& parent, const TableDefinition& child,
                         std::size_t linked_column_count = 0) {
  for (const ColumnDefinition& column : parent.columns) {
    if (column.is_dropped) continue;
    const ColumnDefinition* match = child.find_column(column.name);
    const auto reject_column_if = [&](bool is_rejected, std::string_view reason,
                                      SqlState sqlstate = sqlstate::kDatatypeMismatch) {
      if (is_rejected)
        throw_formatted_error(sqlstate, R"(child table "{}" {} column "{}")", child.name, reason,
                              column.name);
    };
    reject_column_if(match == nullptr, "is missing");
    reject_column_if(match->type_id != column.type_id ||
                         match->type_modifier != column.type_modifier ||
                         (match->domain_id != column.domain_id &&
                          std::cmp_greater(column.number, linked_column_count)),
                     "has different type for");
    reject_column_if(match->get_collation() != column.get_collation(),
                     "has different collation for", sqlstate::kCollationMismatch);
    reject_column_if(column.is_not_null && !match->is_not_null, "lacks NOT NULL on");
    reject_column_if(column.is_generated() != match->is_generated(),
                     "differs in the generation of");
  }
}

void inherit_check(CatalogEditor& editor, const TableDefinition& parent,
                   const CheckDefinition& check, TableDefinition& child,
                   MissingChecks missing_checks) {
  if (const CheckDefinition* match = find_check(child, check.name)) {
    const DeparseContext context{editor.open_reader(), editor.get_context()};
    if (format_resolved_expression(check.expression, parent, context) !=
        format_resolved_expression(match->expression, child, context)) {
      throw_formatted_error(
          missing_checks == MissingChecks::kAdded ? sqlstate::kDuplicateObject
                                                  : sqlstate::kDatatypeMismatch,
          R"(child table "{}" has different definition for check constraint "{}")", child.name,
          check.name);
    }
    if (match->is_no_inherit) {
      throw_formatted_error(
          sqlstate::kInvalidObjectDefinition,
          R"(constraint "{}" conflicts with non-inherited constraint on relation "{}")", check.name,
          child.name);
    }
    if (check.is_validated) validate_constraint(editor, child, check.name);
    return;
  }
  if (missing_checks == MissingChecks::kRejected)
    throw_formatted_error(sqlstate::kDatatypeMismatch, "child table is missing constraint \"{}\"",
                          check.name);
  ast::Constraint constraint = make_constraint_declaration(editor, parent, check.id);
  constraint.name = check.name;
  add_constraints(editor, child, {&constraint, 1});
  find_check(child, check.name)->is_only_inherited = true;
}

void inherit_index(CatalogEditor& editor, const TableDefinition& parent,
                   const IndexDefinition& index, TableDefinition& child) {
  const auto match = std::ranges::find_if(child.indexes, [&](const IndexDefinition& other) {
    return other.parent_index_id == kNoObject &&
           are_indexes_alike(editor, parent, index, child, other);
  });
  (match != child.indexes.end() ? *match : clone_index(editor, parent, index, child))
      .parent_index_id = index.id;
}

void inherit_foreign_key(CatalogEditor& editor, const TableDefinition& parent,
                         const ForeignKeyDefinition& key, TableDefinition& child) {
  const auto format_key = [&](const TableDefinition& table, ObjectId id) {
    return format_constraint_definition(table, id, {editor.open_reader(), editor.get_context()});
  };
  const auto match =
      std::ranges::find_if(child.foreign_keys, [&](const ForeignKeyDefinition& other) {
        return other.parent_id == kNoObject
                   ? format_key(parent, key.id) == format_key(child, other.id)
                   : other.parent_id == key.id;
      });
  if (match != child.foreign_keys.end()) {
    match->parent_id = key.id;
    if (key.is_validated) validate_constraint(editor, child, match->name);
    return;
  }
  ast::Constraint constraint = make_constraint_declaration(editor, parent, key.id);
  if (!has_constraint(child, key.name)) constraint.name = key.name;
  add_constraints(editor, child, {&constraint, 1});
  child.foreign_keys.back().parent_id = key.id;
}

// Returns whether `old_constraints` lacks `constraint`, or has it in another state of validation.
template <typename Constraint>
bool is_changed_constraint(const Constraint& constraint,
                           const std::vector<Constraint>& old_constraints) {
  const auto old = std::ranges::find(old_constraints, constraint.id, &Constraint::id);
  return old == old_constraints.end() || old->is_validated != constraint.is_validated;
}

void update_child_constraints(CatalogEditor& editor, const TableDefinition& old_parent,
                              const TableDefinition& parent, TableDefinition& child,
                              MissingChecks missing_checks) {
  check_stack_depth();
  const TableDefinition old_child = child;
  for (const CheckDefinition& check : old_parent.checks) {
    const CheckDefinition* match = find_check(child, check.name);
    const bool has_other_parent =
        count_check_parents(child, check.name, editor.open_reader()) >
        std::ranges::count(parent.checks, check.name, &CheckDefinition::name);
    if (match != nullptr && (match->is_only_inherited || child.is_partition) && !has_other_parent &&
        std::ranges::count(parent.checks, check.id, &CheckDefinition::id) == 0) {
      drop_constraint(editor, child, {check.name});
    }
  }
  for (const CheckDefinition& check : parent.checks) {
    if (!check.is_no_inherit && is_changed_constraint(check, old_parent.checks))
      inherit_check(editor, parent, check, child, missing_checks);
  }
  if (child.is_partition) {
    for (const IndexDefinition& index : parent.indexes) {
      if (old_parent.find_index(index.id) == nullptr) inherit_index(editor, parent, index, child);
    }
    for (const ForeignKeyDefinition& key : parent.foreign_keys) {
      if (is_changed_constraint(key, old_parent.foreign_keys))
        inherit_foreign_key(editor, parent, key, child);
    }
  }
  propagate_constraints(editor, old_child, child);
}

[[noreturn]] void throw_missing_recursion(const TableDefinition& table) {
  throw SqlException({.sqlstate = sqlstate::kInvalidTableDefinition,
                      .message = fmt::format(
                          "this change of \"{}\" must be made in its child tables too", table.name),
                      .hint = "Do not specify the ONLY keyword."});
}

// An identity belongs to a whole tree of partitions, and never to a table that inherits.
void check_identity_action(const TableDefinition& table, const ast::AlterTableAction& action,
                           bool is_only) {
  const auto* addition = std::get_if<ast::AddColumn>(&action);
  if (addition != nullptr && addition->column.identity && !table.is_partitioned() &&
      !table.children.empty()) {
    throw_sql_error(sqlstate::kInvalidTableDefinition,
                    "cannot recursively add identity column to table that has child tables");
  }
  if (!std::holds_alternative<ast::AddIdentity>(action) &&
      !std::holds_alternative<ast::SetIdentity>(action) &&
      !std::holds_alternative<ast::DropIdentity>(action))
    return;
  if (table.is_partition) {
    throw_formatted_error(sqlstate::kInvalidTableDefinition,
                          "cannot change the identity of a column of partition \"{}\"", table.name);
  }
  if (is_only && table.is_partitioned()) throw_missing_recursion(table);
}

// Throws if `action` would change what `table` inherits.
void check_action_is_local(CatalogEditor& editor, const TableDefinition& table,
                           const ast::AlterTableAction& action) {
  const auto reject_action_if = [&](bool is_rejected, std::string_view description,
                                    std::string_view name) {
    if (is_rejected)
      throw_formatted_error(sqlstate::kInvalidTableDefinition, R"(cannot {} "{}" of relation "{}")",
                            description, name, table.name);
  };
  CatalogReader& catalog = editor.open_reader();
  const auto reject_inherited_not_null = [&](const std::string& column_name) {
    reject_action_if(count_not_null_parents(table, column_name, catalog) > 0,
                     "drop the inherited NOT NULL of column", column_name);
  };
  std::visit(
      Overloaded{
          [&](const ast::AddColumn&) {
            if (table.is_partition)
              throw_sql_error(sqlstate::kWrongObjectType, "cannot add column to a partition");
          },
          [&](const ast::DropColumn& node) {
            reject_action_if(count_column_parents(table, node.column_name, catalog) > 0,
                             "drop inherited column", node.column_name);
          },
          [&](const ast::DropExpression& node) {
            reject_action_if(count_column_parents(table, node.column_name, catalog) > 0,
                             "alter inherited column", node.column_name);
          },
          [&](const ast::SetColumnType& node) {
            reject_action_if(count_column_parents(table, node.column_name, catalog) > 0,
                             "alter inherited column", node.column_name);
          },
          [&](const ast::SetColumnDefault& node) {
            if (get_identity_kind(table, table.get_column(node.column_name), catalog) ==
                IdentityKind::kNone)
              return;
            throw_formatted_error(sqlstate::kSyntaxError,
                                  R"(column "{}" of relation "{}" is an identity column)",
                                  node.column_name, table.name);
          },
          [&](const ast::SetColumnNullability& node) {
            if (!node.is_not_null) reject_inherited_not_null(node.column_name);
          },
          [&](const ast::DropConstraint& node) {
            const std::string& name = node.constraint_name;
            for (const ColumnDefinition& column : table.columns) {
              if (column.is_not_null && column.not_null.name == name)
                reject_inherited_not_null(column.name);
            }
            const auto index = std::ranges::find(table.indexes, name, &IndexDefinition::name);
            const auto key =
                std::ranges::find(table.foreign_keys, name, &ForeignKeyDefinition::name);
            reject_action_if(
                count_check_parents(table, name, catalog) > 0 ||
                    (index != table.indexes.end() && index->parent_index_id != kNoObject) ||
                    (key != table.foreign_keys.end() && key->parent_id != kNoObject),
                "drop inherited constraint", name);
          },
          [](const auto&) {}},
      action);
}

// Derives what a child must do from the actions that have changed its parent.
class ChildActionBuilder {
 public:
  ChildActionBuilder(CatalogEditor& editor, const TableDefinition& old_parent,
                     const TableDefinition& parent, const TableDefinition& child)
      : editor_(editor), old_parent_(old_parent), parent_(parent), child_(child) {}

  std::vector<ast::AlterTableAction> build_actions(
      std::span<const ast::AlterTableAction> parent_actions) {
    for (const ast::AlterTableAction& action : parent_actions) std::visit(*this, action);
    for (const ColumnDefinition& column : parent_.columns) {
      const ColumnDefinition* match = column.is_dropped ? nullptr : child_.find_column(column.name);
      if (match != nullptr &&
          (has_new_not_null(column, old_parent_) || loses_not_null(column, *match)))
        actions_.emplace_back(ast::SetColumnNullability{column.name, column.is_not_null});
    }
    return std::move(actions_);
  }

  void operator()(const ast::AddColumn& action) {
    const ColumnDefinition& column = parent_.get_column(action.column.name);
    if (std::cmp_less_equal(column.number, old_parent_.columns.size())) return;
    const bool is_replaced =
        old_parent_.find_column(column.name) != nullptr && is_dropped_in_child(column.name);
    if (child_.find_column(column.name) == nullptr || is_replaced)
      actions_.emplace_back(ast::AddColumn{make_column_declaration(editor_, parent_, column)});
  }
  void operator()(const ast::DropColumn& action) {
    if (old_parent_.find_column(action.column_name) != nullptr &&
        is_dropped_in_child(action.column_name))
      actions_.emplace_back(action);
  }
  void operator()(const ast::SetColumnType& action) {
    if (count_column_parents(child_, action.column_name, editor_.open_reader()) > 1) {
      throw_unsupported("changing the type of a column that a table inherits from several parents");
    }
    actions_.emplace_back(action);
  }
  void operator()(const ast::SetColumnDefault& action) { actions_.emplace_back(action); }
  void operator()(const ast::DropExpression& action) { actions_.emplace_back(action); }
  // A partition calls the sequence of its parent's identity column as a default.
  void operator()(const ast::AddIdentity& action) {
    if (!child_.is_partition) return;
    const ColumnDefinition& column = parent_.get_column(action.column_name);
    actions_.emplace_back(ast::SetColumnDefault{
        column.name, make_column_declaration(editor_, parent_, column).default_value});
  }
  void operator()(const auto& /*action*/) {}

 private:
  bool loses_not_null(const ColumnDefinition& parent_column, const ColumnDefinition& column) {
    return !parent_column.is_not_null &&
           std::cmp_less_equal(parent_column.number, old_parent_.columns.size()) &&
           old_parent_.get_column(parent_column.number).is_not_null &&
           !has_local_not_null(child_, column) &&
           count_not_null_parents(child_, column.name, editor_.open_reader()) == 0;
  }

  bool is_dropped_in_child(const std::string& name) {
    const ColumnDefinition* column = child_.find_column(name);
    return column != nullptr && (column->is_only_inherited || child_.is_partition) &&
           count_column_parents(child_, name, editor_.open_reader()) ==
               (parent_.find_column(name) != nullptr ? 1 : 0);
  }

  CatalogEditor& editor_;
  const TableDefinition& old_parent_;
  const TableDefinition& parent_;
  const TableDefinition& child_;
  std::vector<ast::AlterTableAction> actions_;
};

// By table id: the columns whose values or types an ALTER TABLE has changed.
using ConvertedColumns = std::map<ObjectId, std::vector<ColumnNumber>>;

void alter_descendants(CatalogEditor& editor, TableDefinition& table,
                       std::span<const ast::AlterTableAction> actions, bool is_only,
                       ConvertedColumns& converted_columns) {
  check_stack_depth();
  for (const ast::AlterTableAction& action : actions) reject_partition_key_change(table, action);
  const TableDefinition old_table = table;
  if (std::vector<ColumnNumber> numbers = run_table_actions(editor, table, actions);
      !numbers.empty())
    converted_columns[table.id] = std::move(numbers);
  editor.edit_children(table, [&](TableDefinition& child) {
    const std::vector<ast::AlterTableAction> child_actions =
        ChildActionBuilder(editor, old_table, table, child).build_actions(actions);
    const TableDefinition old_child{.columns = child.columns};
    if (!is_only) alter_descendants(editor, child, child_actions, is_only, converted_columns);
    for (ColumnDefinition& column : std::span(child.columns).subspan(old_child.columns.size()))
      column.is_only_inherited = true;
    for (const ast::AlterTableAction& action : child_actions) {
      const auto* nullability = std::get_if<ast::SetColumnNullability>(&action);
      const bool is_optional =
          std::holds_alternative<ast::SetColumnDefault>(action) ||
          (nullability != nullptr && !nullability->is_not_null) ||
          (std::holds_alternative<ast::DropColumn>(action) && !child.is_partition);
      if (is_only && !is_optional) throw_missing_recursion(table);
    }
    check_child_columns(table, child, old_table.columns.size());
    record_not_null_origins(old_table, table, old_child, child, editor.open_reader());
  });
  propagate_constraints(editor, old_table, table, is_only);
}

void run_actions_recursively(CatalogEditor& editor, TableDefinition& table,
                             std::span<const ast::AlterTableAction> actions, bool is_only) {
  ConvertedColumns converted_columns;
  alter_descendants(editor, table, actions, is_only, converted_columns);
  // A foreign key can reference a partitioned table, so all partitions are converted first.
  for (const auto& [id, numbers] : converted_columns) {
    const CatalogEditor::ReferenceScope references(editor);
    revalidate_foreign_keys(editor, editor.edit_table(id), numbers);
  }
}

// Drops the defaults of the partitions that depend on the identity sequence of `column_name`.
void release_identity_sequence(CatalogEditor& editor, const TableDefinition& table,
                               const std::string& column_name) {
  if (!table.is_partitioned() || table.get_column(column_name).identity == IdentityKind::kNone)
    return;
  const ast::AlterTableAction action = ast::SetColumnDefault{column_name};
  editor.edit_children(table, [&](TableDefinition& child) {
    run_actions_recursively(editor, child, {&action, 1}, /*is_only=*/false);
  });
}

// Drops the defaults through which `partition` calls the identity sequences of `parent`.
void drop_inherited_identities(CatalogEditor& editor, const TableDefinition& parent,
                               TableDefinition& partition) {
  std::vector<ast::AlterTableAction> actions;
  for (const ColumnDefinition& column : parent.columns) {
    if (column.is_dropped ||
        get_identity_kind(parent, column, editor.open_reader()) == IdentityKind::kNone)
      continue;
    actions.emplace_back(ast::SetColumnDefault{column.name});
  }
  if (!actions.empty()) run_actions_recursively(editor, partition, actions, /*is_only=*/false);
}

}  // namespace

std::vector<ast::ColumnDeclaration> merge_inherited_columns(
    CatalogEditor& editor, std::span<TableDefinition* const> parents,
    std::vector<ast::ColumnDeclaration> columns) {
  std::vector<ast::ColumnDeclaration> merged;
  for (const TableDefinition* parent : parents) {
    for (const ColumnDefinition& column : parent->columns) {
      if (column.is_dropped) continue;
      ast::ColumnDeclaration declaration = make_column_declaration(editor, *parent, column);
      if (column.identity != IdentityKind::kNone && !parent->is_partitioned())
        declaration.default_value = nullptr;
      const auto match = std::ranges::find(merged, column.name, &ast::ColumnDeclaration::name);
      if (match == merged.end()) {
        merged.push_back(std::move(declaration));
        continue;
      }
      const auto local = std::ranges::find(columns, column.name, &ast::ColumnDeclaration::name);
      for (const auto member :
           {&ast::ColumnDeclaration::default_value, &ast::ColumnDeclaration::generation}) {
        if ((*match).*member && declaration.*member &&
            (local == columns.end() || !((*local).*member)) &&
            format_expression(*((*match).*member)) != format_expression(*(declaration.*member))) {
          throw_formatted_error(sqlstate::kInvalidColumnDefinition,
                                "column \"{}\" inherits conflicting default values", column.name);
        }
      }
      merge_declaration(editor, *match, declaration, /*is_local=*/false);
    }
  }
  for (ast::ColumnDeclaration& column : merged) {
    const auto local = std::ranges::find(columns, column.name, &ast::ColumnDeclaration::name);
    if (local == columns.end()) continue;
    merge_declaration(editor, column, *local, /*is_local=*/true);
    columns.erase(local);
  }
  for (ast::ColumnDeclaration& column : columns) {
    if (column.type.name.empty())
      throw_formatted_error(sqlstate::kUndefinedColumn, "column \"{}\" does not exist",
                            column.name);
    merged.push_back(std::move(column));
  }
  return merged;
}

bool are_indexes_alike(CatalogEditor& editor, const TableDefinition& table,
                       const IndexDefinition& index, const TableDefinition& other_table,
                       const IndexDefinition& other_index) {
  const auto format_index = [&](TableDefinition owner, IndexDefinition definition) {
    owner.schema = owner.name = definition.name = "unnamed";
    definition.storage_parameters.clear();
    owner.partition_keys.clear();
    return format_index_definition(owner, definition, {editor.open_reader(), editor.get_context()});
  };
  return (index.constraint_id == kNoObject || other_index.constraint_id != kNoObject) &&
         index.is_deferrable == other_index.is_deferrable &&
         std::ranges::equal(index.keys, other_index.keys, {}, &IndexKey::exclusion_operator,
                            &IndexKey::exclusion_operator) &&
         format_index(table, index) == format_index(other_table, other_index);
}

void link_child(CatalogEditor& editor, TableDefinition& parent, TableDefinition& child,
                PartitionBound bound, MissingChecks missing_checks) {
  if (std::ranges::count(child.parent_ids, parent.id) > 0) {
    throw_formatted_error(sqlstate::kDuplicateTable,
                          "relation \"{}\" would be inherited from more than once", parent.name);
  }
  if (std::ranges::count(editor.lock_hierarchy(child.id, LockMode::kAccessExclusive), parent.id,
                         &TableDefinition::id) > 0) {
    throw_sql_error(sqlstate::kDuplicateTable, "circular inheritance not allowed");
  }
  check_child_columns(parent, child);
  parent.children.push_back({child.id, std::move(bound)});
  child.parent_ids.push_back(parent.id);
  child.is_partition = parent.is_partitioned();
  for (const ColumnDefinition& parent_column : parent.columns) {
    if (parent_column.is_dropped || !parent_column.is_not_null) continue;
    // ATTACH PARTITION gives the constraint to the parent.
    if (count_not_null_parents(child, parent_column.name, editor.open_reader()) == 1)
      edit_column(child, parent_column.name).not_null.is_local = !child.is_partition;
  }
  for (const TriggerDefinition& trigger : child.triggers) check_hierarchy_trigger(child, trigger);
  update_child_constraints(editor, {}, parent, child, missing_checks);
}

void unlink_child(CatalogEditor& editor, TableDefinition& parent, TableDefinition& child) {
  if (std::erase(child.parent_ids, parent.id) == 0) {
    throw_formatted_error(sqlstate::kUndefinedTable,
                          R"(relation "{}" is not a parent of relation "{}")", parent.name,
                          child.name);
  }
  std::erase_if(parent.children, [&](const ChildTable& link) { return link.id == child.id; });
  if (std::exchange(child.is_partition, false)) drop_inherited_identities(editor, parent, child);
  for (IndexDefinition& index : child.indexes) index.parent_index_id = kNoObject;
  for (ForeignKeyDefinition& key : child.foreign_keys) key.parent_id = kNoObject;
  CatalogReader& catalog = editor.open_reader();
  for (ColumnDefinition& column : child.columns)
    column.is_only_inherited &= count_column_parents(child, column.name, catalog) > 0;
  for (CheckDefinition& check : child.checks)
    check.is_only_inherited &= count_check_parents(child, check.name, catalog) > 0;
}

void propagate_constraints(CatalogEditor& editor, const TableDefinition& old_table,
                           const TableDefinition& table, bool is_only) {
  if (table.children.empty()) return;
  if (!is_only) {
    editor.edit_children(table, [&](TableDefinition& child) {
      update_child_constraints(editor, old_table, table, child, MissingChecks::kAdded);
    });
    return;
  }
  for (const CheckDefinition& check : table.checks) {
    if (!check.is_no_inherit && is_changed_constraint(check, old_table.checks))
      throw_missing_recursion(table);
  }
  for (const ForeignKeyDefinition& key : table.foreign_keys) {
    if (table.is_partitioned() && is_changed_constraint(key, old_table.foreign_keys))
      throw_missing_recursion(table);
  }
}

void run_hierarchy_actions(CatalogEditor& editor, TableDefinition& table,
                           std::span<const ast::AlterTableAction> actions, bool is_only) {
  for (const ast::AlterTableAction& action : actions) {
    check_identity_action(table, action, is_only);
    if (!table.parent_ids.empty()) check_action_is_local(editor, table, action);
    if (const auto* drop = std::get_if<ast::DropIdentity>(&action))
      release_identity_sequence(editor, table, drop->column_name);
  }
  run_actions_recursively(editor, table, actions, is_only);
  for (const ast::AlterTableAction& action : actions) {
    const auto* nullability = std::get_if<ast::SetColumnNullability>(&action);
    if (nullability == nullptr || table.parent_ids.empty()) continue;
    const ColumnDefinition* column = table.find_column(nullability->column_name);
    if (column != nullptr && column->is_not_null)
      table.get_column(column->number).not_null.is_local = true;
  }
}

std::vector<TableDefinition*> edit_renamed_hierarchy(CatalogEditor& editor, TableDefinition& table,
                                                     const ast::Rename& statement) {
  const bool is_column = statement.target == ast::Rename::Target::kColumn;
  const auto count_parents = is_column ? count_column_parents : count_check_parents;
  const CheckDefinition* check = find_check(table, statement.old_name);
  if (!is_column && (check == nullptr || check->is_no_inherit)) return {&table};
  if (statement.relation.is_only && !table.children.empty()) throw_missing_recursion(table);
  const std::vector<TablePtr> members = editor.lock_hierarchy(table.id, LockMode::kAccessExclusive);
  std::set<ObjectId> member_ids;
  for (const TablePtr& member : members) member_ids.insert(member->id);
  CatalogReader& catalog = editor.open_reader();
  for (const TablePtr& member : members) {
    const auto renamed_parent_count = std::ranges::count_if(
        member->parent_ids, [&](ObjectId id) { return member_ids.contains(id); });
    if (count_parents(*member, statement.old_name, catalog) > renamed_parent_count) {
      throw_formatted_error(sqlstate::kInvalidTableDefinition, "cannot rename inherited {} \"{}\"",
                            is_column ? "column" : "constraint", statement.old_name);
    }
  }
  std::vector<TableDefinition*> tables;
  tables.reserve(members.size());
  for (const TablePtr& member : members) tables.push_back(&editor.edit_table(member->id));
  return tables;
}

}  // namespace holdfast::sql
