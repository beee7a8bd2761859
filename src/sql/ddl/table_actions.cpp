#include "sql/ddl/table_actions.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "common/overloaded.h"
#include "sql/binder/definition_binder.h"
#include "sql/binder/domain_lowering.h"
#include "sql/catalog/index_versions.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/generated_columns.h"
#include "sql/ddl/indexes.h"
#include "sql/ddl/object_names.h"
#include "sql/ddl/sequence_ddl.h"
#include "sql/ddl/table_data.h"
#include "sql/ddl/type_dependents.h"
#include "sql/executor/evaluator.h"
#include "sql/resolved/row_types.h"
#include "sql/types/type_info.h"
#include "sql/types/type_modifier.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

enum class Pass : std::uint8_t { kDrop, kType, kColumn, kNotNull, kKey, kAddition, kLast };

Pass get_constraint_pass(const ast::Constraint& constraint) {
  return std::holds_alternative<ast::KeyConstraint>(constraint.node) ? Pass::kKey : Pass::kAddition;
}

Pass get_action_pass(const ast::AlterTableAction& action) {
  using enum Pass;
  return std::visit(
      Overloaded{
          [](const ast::DropColumn&) { return kDrop; },
          [](const ast::DropConstraint&) { return kDrop; },
          [](const ast::DropIdentity&) { return kDrop; },
          [](const ast::DropExpression&) { return kDrop; },
          [](const ast::SetColumnType&) { return kType; },
          [](const ast::AddColumn&) { return kColumn; },
          [](const ast::SetColumnNullability& node) { return node.is_not_null ? kNotNull : kDrop; },
          [](const ast::SetColumnDefault& node) { return node.default_value ? kAddition : kDrop; },
          [](const ast::AddIdentity&) { return kAddition; },
          [](const ast::AddConstraint& node) { return get_constraint_pass(node.constraint); },
          [](const ast::SetIdentity&) { return kLast; },
          [](const ast::ValidateConstraint&) { return kLast; }},
      action);
}

// Returns whether every stored value of `column` is already a valid value of `type`.
bool is_widening_conversion(const ColumnDefinition& column, ResolvedType type) {
  const auto is_unpadded_string = [](TypeId id) {
    return id == TypeId::kText || id == TypeId::kVarchar;
  };
  const bool has_same_values =
      column.type_id == type.type_id ||
      (is_unpadded_string(column.type_id) && is_unpadded_string(type.type_id));
  return has_same_values &&
         is_widening_modifier(type.type_id, column.type_modifier, type.type_modifier);
}

// A polymorphic routine can give other results for a domain than for its base type.
bool may_depend_on_domain(const TableDefinition& table) {
  return !table.checks.empty() ||
         std::ranges::any_of(table.indexes, [](const IndexDefinition& index) {
           return has_routine_in_keys(index) || has_routine_in_predicate(index);
         });
}

class ActionRunner {
 public:
  ActionRunner(CatalogEditor& editor, TableDefinition& table)
      : editor_(editor), table_(table), old_table_(table) {}

  std::vector<ColumnNumber> run_actions(std::span<const ast::AlterTableAction> actions) {
    for (const ast::AlterTableAction& action : actions) {
      if (const auto* change = std::get_if<ast::SetColumnType>(&action))
        prepare_conversion(*change);
    }
    using enum Pass;
    for (const Pass pass : {kDrop, kType, kColumn, kNotNull, kKey, kAddition, kLast}) {
      std::optional<TypeDependents> dependents;
      if (pass == kType && !conversions_.empty())
        dependents.emplace(editor_, table_, retyped_columns_);
      for (const auto& constraints : column_constraints_[pass]) {
        add_constraints(editor_, table_, constraints);
      }
      for (const ast::AlterTableAction& action : actions) {
        if (get_action_pass(action) == pass) std::visit(*this, action);
      }
      if (!dependents) continue;
      dependents->redefine_expressions();
      convert_rows();
    }
    return converted_columns_;
  }

  void operator()(const ast::AddColumn& action) {
    if (action.if_not_exists && table_.find_column(action.column.name) != nullptr) {
      editor_.send_notice(fmt::format("column \"{}\" of relation \"{}\" already exists, skipping",
                                      action.column.name, table_.name),
                          sqlstate::kDuplicateColumn);
      return;
    }
    check_column_name_unused(table_, action.column.name);
    const ColumnNumber number = declare_column(editor_, table_, action.column);
    if (action.column.generation) {
      add_generation(editor_, table_, number, *action.column.generation);
      compute_column({number, bind_generation(editor_, table_, number)});
    } else {
      fill_new_column(table_.get_column(number));
      if (table_.get_column(number).domain_id != kNoObject)
        validate_column_domain(editor_, table_, number);
    }
    for (auto* groups : {&column_constraints_[Pass::kKey], &column_constraints_[Pass::kAddition]}) {
      groups->emplace_back();
    }
    for (const ast::Constraint& constraint : action.constraints) {
      column_constraints_[get_constraint_pass(constraint)].back().push_back(constraint);
    }
  }

  void operator()(const ast::DropColumn& action) { drop_column(editor_, table_, action); }

  void operator()(const ast::SetColumnType& action) {
    ColumnDefinition& column = edit_column(table_, action.column_name);
    const ColumnDefinition& old_column = old_table_.get_column(column.number);
    if (column.type_id != old_column.type_id || column.type_modifier != old_column.type_modifier) {
      throw_sql_error(sqlstate::kFeatureNotSupported,
                      fmt::format("cannot alter type of column \"{}\" twice", column.name));
    }
    const ResolvedType type = resolve_type_or_domain(action.type, editor_.open_reader());
    reject_column_of_view(column);
    reject_column_if(!find_dependent_columns(table_, column.number).empty(), column,
                     sqlstate::kFeatureNotSupported,
                     "is used by a generated column, so its type cannot be altered");
    reject_column_if(column.is_generated() && action.conversion, column,
                     sqlstate::kInvalidColumnDefinition,
                     "is a generated column, so USING cannot be specified");
    const bool is_rewrite =
        action.conversion ||
        (type.domain_id != column.domain_id &&
         (type.domain_id != kNoObject || may_depend_on_domain(table_))) ||
        is_ascii_collation(column.get_collation()) !=
            is_ascii_collation(
                find_collation(action.collation).value_or(get_type_collation(type.type_id))) ||
        !is_widening_conversion(column, type);
    needs_rewrite_ |= is_rewrite;
    if (is_rewrite || column.type_id != type.type_id) converted_columns_.push_back(column.number);

    convert_default(column, type);
    column.type_id = type.type_id;
    column.type_modifier = type.type_modifier;
    column.domain_id = type.domain_id;
    set_column_collation(column, action.collation);
  }

  void operator()(const ast::SetColumnDefault& action) {
    ColumnDefinition& column = edit_column(table_, action.column_name);
    reject_identity_column(column);
    reject_column_if(column.is_generated(), column, sqlstate::kSyntaxError,
                     "is a generated column");
    set_column_default(editor_, column, action.default_value);
    if (table_.kind == RelationKind::kDomain) detach_domain_default(editor_, column);
  }

  void operator()(const ast::SetColumnNullability& action) {
    ColumnDefinition& column = edit_column(table_, action.column_name);
    if (!action.is_not_null) return drop_not_null(table_, column);
    if (!column.is_not_null) validate_not_null(editor_, table_, column.number);
    column.is_not_null = true;
  }

  void operator()(const ast::AddIdentity& action) {
    const ColumnDefinition& column = table_.get_column(action.column_name);
    constexpr SqlState kState = sqlstate::kObjectNotInPrerequisiteState;
    reject_column_if(!column.is_not_null, column, kState,
                     "must be declared NOT NULL before identity can be added");
    reject_column_if(column.identity != IdentityKind::kNone, column, kState,
                     "is already an identity column");
    reject_column_if(!column.default_expression.is_empty() || column.is_generated(), column, kState,
                     "already has a default value");
    create_column_sequence(editor_, table_, column.number, action.identity.options,
                           action.identity.kind);
  }

  void operator()(const ast::SetIdentity& action) {
    ColumnDefinition& column = edit_column(table_, action.column_name);
    apply_sequence_options(editor_, edit_identity_sequence(editor_, table_, column),
                           action.options);
    column.identity = action.kind.value_or(column.identity);
  }

  void operator()(const ast::DropIdentity& action) {
    ColumnDefinition& column = edit_column(table_, action.column_name);
    if (action.if_exists && column.identity == IdentityKind::kNone) {
      editor_.send_notice(
          fmt::format("column \"{}\" of relation \"{}\" is not an identity column, skipping",
                      column.name, table_.name));
      return;
    }
    const ObjectId sequence_id = edit_identity_sequence(editor_, table_, column).id;
    column.identity = IdentityKind::kNone;
    column.default_expression = {};
    drop_sequence(editor_, sequence_id);
  }

  void operator()(const ast::DropExpression& action) {
    const ColumnDefinition& column = table_.get_column(action.column_name);
    if (remove_generation(table_, column.number)) return;
    reject_column_if(!action.if_exists, column, sqlstate::kObjectNotInPrerequisiteState,
                     "is not a stored generated column");
    editor_.send_notice(
        fmt::format("column \"{}\" of relation \"{}\" is not a stored generated column, skipping",
                    column.name, table_.name));
  }

  void operator()(const ast::AddConstraint& action) {
    add_constraints(editor_, table_, {&action.constraint, 1});
  }

  void operator()(const ast::DropConstraint& action) { drop_constraint(editor_, table_, action); }

  void operator()(const ast::ValidateConstraint& action) {
    validate_constraint(editor_, table_, action.constraint_name);
  }

 private:
  void reject_column_if(bool is_rejected, const ColumnDefinition& column, SqlState sqlstate,
                        std::string_view reason) const {
    if (!is_rejected) return;
    throw_sql_error(sqlstate, fmt::format("column \"{}\" of relation \"{}\" {}", column.name,
                                          table_.name, reason));
  }

  void reject_identity_column(const ColumnDefinition& column) const {
    reject_column_if(column.identity != IdentityKind::kNone, column, sqlstate::kSyntaxError,
                     "is an identity column");
  }

  void reject_column_of_view(const ColumnDefinition& column) {
    CatalogReader& catalog = editor_.open_reader();
    for (const DependencyEntry& entry : catalog.list_dependents(table_.id)) {
      if (entry.referenced_column != column.number) continue;
      if (entry.dependent_kind == DependentKind::kPublicationMember) {
        throw_sql_error(sqlstate::kFeatureNotSupported,
                        "cannot alter type of a column that a publication names");
      }
      if (entry.dependent_kind != DependentKind::kView) continue;
      throw SqlException(
          {.sqlstate = sqlstate::kFeatureNotSupported,
           .message = "cannot alter type of a column used by a view or rule",
           .detail =
               fmt::format("View {} depends on column \"{}\".",
                           get_relation_definition(entry.table_id, catalog)->name, column.name)});
    }
  }

  void prepare_conversion(const ast::SetColumnType& action) {
    const ColumnDefinition& column = old_table_.get_column(action.column_name);
    const ResolvedType type = resolve_type_or_domain(action.type, editor_.open_reader());
    check_column_type(column.name, type.type_id);
    retyped_columns_.insert(column.number);
    conversions_.push_back({column.number, bind_conversion(action, column, type)});
  }

  // Reads the tree of `old_table_`, which lasts until the commit, and has the values of the columns
  // that the statement has dropped.
  void convert_rows() {
    for (const ColumnConversion& conversion : conversions_) {
      if (table_.get_column(conversion.number).is_generated()) {
        bind_generation(editor_, table_, conversion.number);
      }
    }
    if (needs_rewrite_ && table_.kind == RelationKind::kTable)
      rewrite_table(editor_, old_table_, table_, conversions_);
    if (!converted_columns_.empty()) {
      revalidate_column_constraints(editor_, table_, converted_columns_);
    }
  }

  void compute_column(const ColumnConversion& conversion) {
    rewrite_table(editor_, TableDefinition(table_), table_, {&conversion, 1});
  }

  // Only a volatile default, which differs from row to row, needs a rewrite.
  void fill_new_column(ColumnDefinition& column) {
    if (const StoredExpression expression = find_effective_default(column, editor_.open_reader());
        !expression.is_empty()) {
      const StandaloneExpression bound = bind_stored_expression(
          expression, make_default_options(column), editor_.open_binding_context());
      if (bound.volatility == Volatility::kVolatile) {
        compute_column({column.number, bound});
        return;
      }
      const Value value = evaluate_standalone_expression(bound, editor_.get_context());
      if (!value.is_null()) {
        column.missing_value = encode_missing_value(column.type_id, value);
        return;
      }
    }
    if (column.is_not_null) validate_not_null(editor_, table_, column.number);
  }

  StandaloneExpression bind_conversion(const ast::SetColumnType& action,
                                       const ColumnDefinition& column, ResolvedType type) {
    const BindingContext context = editor_.open_binding_context();
    if (!action.conversion &&
        !context.functions.find_cast(column.type_id, type.type_id, CastContext::kAssignment)) {
      throw SqlException(
          {.sqlstate = sqlstate::kDatatypeMismatch,
           .message = fmt::format("column \"{}\" cannot be cast automatically to type {}",
                                  column.name, format_type_name(type.type_id)),
           .hint = fmt::format("You might need to specify \"USING {}::{}\".", column.name,
                               format_type_name(type.type_id, type.type_modifier))});
    }
    const ast::Expression column_reference{ast::ColumnReference{{column.name}}};
    return bind_standalone_expression(action.conversion ? *action.conversion : column_reference,
                                      {.construct = "transform expressions",
                                       .table = &table_,
                                       .target_type = type.type_id,
                                       .target_modifier = type.type_modifier,
                                       .target_column_name = column.name},
                                      context);
  }

  void convert_default(const ColumnDefinition& column, ResolvedType type) {
    if (column.identity != IdentityKind::kNone) {
      const ast::TypeName type_name{std::string(get_type_info(type.type_id).name)};
      apply_sequence_options(editor_, edit_identity_sequence(editor_, table_, column),
                             {.type = type_name});
    }
    if (column.default_expression.is_empty()) return;
    const BindingContext context = editor_.open_binding_context();
    const TypeId default_type =
        bind_stored_expression(column.default_expression, {.construct = "DEFAULT expressions"},
                               context)
            .expression->type_id;
    if (!context.functions.find_cast(default_type, type.type_id, CastContext::kAssignment)) {
      throw_sql_error(
          sqlstate::kDatatypeMismatch,
          fmt::format("default for column \"{}\" cannot be cast automatically to type {}",
                      column.name, format_type_name(type.type_id)));
    }
  }

  CatalogEditor& editor_;
  TableDefinition& table_;
  const TableDefinition old_table_;
  std::vector<ColumnConversion> conversions_;
  std::vector<ColumnNumber> converted_columns_;  // Those whose constraints need a new check.
  std::set<ColumnNumber> retyped_columns_;
  bool needs_rewrite_ = false;
  // For each pass, the constraints of each new column.
  std::map<Pass, std::vector<std::vector<ast::Constraint>>> column_constraints_;
};

}  // namespace

std::vector<ColumnNumber> run_table_actions(CatalogEditor& editor, TableDefinition& table,
                                            std::span<const ast::AlterTableAction> actions) {
  return ActionRunner(editor, table).run_actions(actions);
}

}  // namespace holdfast::sql
