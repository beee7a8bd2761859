#include "sql/catalog/definition_upgrade.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <set>

#include "sql/binder/coercion.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/query_binder.h"
#include "sql/binder/text_upgrader.h"
#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/catalog_scan.h"
#include "sql/catalog/standard_functions.h"
#include "sql/parser/parser.h"
#include "sql/parser/sql_text.h"
#include "sql/types/ascii.h"
#include "sql/types/type_info.h"
#include "txn/system_trees.h"

namespace holdfast::sql {
namespace {

bool may_text_change(std::string_view text) {
  const auto has_any = [&](std::string_view characters) {
    return text.find_first_of(characters) != std::string_view::npos;
  };
  const std::string lowercase_text = ascii::convert_to_lower(text);
  const auto has_word = [&](const char* word) { return absl::StrContains(lowercase_text, word); };
  return has_word("nullif") || (has_any("'$") && (has_any("0123456789~") || has_word("regexp_") ||
                                                  has_word("substring")));
}

bool has_vector_column(const TableDefinition& table) {
  return std::ranges::any_of(table.columns, is_vector_type, &ColumnDefinition::type_id);
}

// In the releases, an array that was cast from a vector started at 0 only for a subscript or a
// function of its bounds. A slice gives the others their lower bound of 1.
std::string slice_vector_casts(const TableDefinition& table, const std::string& text) {
  std::set<const ast::Expression*> zero_based_nodes;
  return format_expression(
      *parse_expression(text), [&](const ast::Expression& node) -> std::optional<std::string> {
        if (const auto* subscript = std::get_if<ast::Subscript>(&node.node))
          zero_based_nodes.insert(subscript->operand.get());
        if (const auto* call = std::get_if<ast::FunctionCall>(&node.node);
            call != nullptr && !call->arguments.empty() &&
            (call->name == "array_lower" || call->name == "array_upper" ||
             call->name == "array_position"))
          zero_based_nodes.insert(call->arguments.front().get());
        const auto* cast = std::get_if<ast::Cast>(&node.node);
        const auto* reference =
            cast ? std::get_if<ast::ColumnReference>(&cast->operand->node) : nullptr;
        const ColumnDefinition* column =
            reference ? table.find_column(reference->names.back()) : nullptr;
        if (column == nullptr || !is_vector_type(column->type_id) || !cast->type.is_array ||
            zero_based_nodes.contains(&node))
          return std::nullopt;
        return "(" + format_expression(node) + ")[ : ]";
      });
}

// The two releases encode most definitions alike. Once the second has run on a database, all text
// has had its meaning, so any trace of it decides. So does the lack of all traces.
InputRules find_input_rules(DataAccess& access) {
  // In this order, a concurrent upgrade cannot hide the traces of a table.
  std::vector<ReleaseTraces> traces;
  for (const TablePtr& table : CatalogReader(access, ReadMode::kLatest).list_tables())
    traces.push_back(find_release_traces(*table, access));
  std::ranges::copy(list_values<ReleaseTraces>(
                        access, make_release_traces_key(kNoObject).substr(0, 1), ReadMode::kLatest),
                    std::back_inserter(traces));
  return std::ranges::any_of(traces, &ReleaseTraces::has_first_release) &&
                 std::ranges::none_of(traces, &ReleaseTraces::has_second_release)
             ? InputRules::kFirstRelease
             : InputRules::kSecondRelease;
}

class DefinitionUpgrader {
 public:
  DefinitionUpgrader(TableDefinition& table, CatalogReader& catalog, ExecutionContext& context)
      : table_(table), context_{get_function_registry(), catalog, context} {}

  void upgrade_table() {
    TextUpgrade& upgrade = table_.extension->text->upgrade.value;
    for (ColumnDefinition& column : table_.columns)
      upgrade_expression(column.default_expression, &column);
    for (GeneratedColumn& generated : table_.extension->generated_columns)
      upgrade_expression(generated.expression, &table_.get_column(generated.number));
    for (CheckDefinition& check : table_.checks) {
      if (upgrade_expression(check.expression)) upgrade.outdated_ids.push_back(check.id);
    }
    for (IndexDefinition& index : table_.indexes) {
      bool is_changed = upgrade_expression(index.predicate);
      for (IndexKey& key : index.keys) is_changed |= upgrade_expression(key.expression);
      // An implicit conversion of a vector may have another lower bound now.
      is_changed |= std::ranges::any_of(index.referenced_columns, [&](ColumnNumber number) {
        return is_vector_type(table_.get_column(number).type_id);
      });
      if (is_changed) upgrade.outdated_ids.push_back(index.id);
    }
    upgrade.is_complete = true;
  }

  void upgrade_view() {
    if (may_text_change(table_.view_query)) {
      TextUpgrader upgrader = make_upgrader();
      const bool is_bound = try_bind(table_.view_query, upgrader, [&](Scope& scope, auto& query) {
        scope.state.is_in_view = scope.state.is_describing_view = true;
        scope.state.open_view_ids = {table_.id};
        scope.view = &table_;
        bind_query(scope, query);
      });
      if (!is_bound) return;
      if (upgrader.has_edits()) table_.view_query = upgrader.apply_edits(table_.view_query);
    }
    table_.extension->text->upgrade->is_complete = true;
  }

 private:
  [[nodiscard]] TextUpgrader make_upgrader() const {
    return TextUpgrader([this] { return find_input_rules(context_.execution.access); });
  }

  // Returns false if `text` is invalid, so that its users report the error and it can be replaced.
  template <typename Bind>
  bool try_bind(const std::string& text, TextUpgrader& upgrader, const Bind& bind) const {
    BinderState state{.context = context_, .text_upgrader = &upgrader};
    Scope scope{.state = state};
    try {
      bind(scope, *std::get<ast::QueryPtr>(parse_statements(text).at(0).statement.node));
      return true;
    } catch (const SqlException& exception) {
      if (!is_invalid_text_error(exception.get_error().sqlstate)) throw;
    }
    return false;
  }

  // Returns whether `text` has changed. Its value is assigned to `column`, unless that is null.
  bool upgrade_expression(std::string& text, const ColumnDefinition* column = nullptr) const {
    if (!text.empty() && has_vector_column(table_)) text = slice_vector_casts(table_, text);
    if (!may_text_change(text)) return false;
    const std::string query_text = "SELECT " + text;
    TextUpgrader upgrader = make_upgrader();
    try_bind(query_text, upgrader, [&](Scope& scope, const ast::Query& query) {
      const ast::Expression& expression = *std::get<ast::Select>(query.body).items.at(0).expression;
      scope.clause = {"stored expressions"};
      scope.relations = {
          make_table_scope(table_, {}, allocate_row_slots(scope.state.statement, table_, {}))};
      const ExpressionPtr value = bind_expression(scope, expression);
      if (column != nullptr) {
        try_coerce(scope.state, value, {column->type_id, column->type_modifier},
                   CastContext::kAssignment);
      } else {
        // An index key is as unique without the cast, and queries and ON CONFLICT still match it.
        upgrader.discard_cast(expression.location);
      }
    });
    if (!upgrader.has_edits()) return false;
    const ast::QueryPtr query = parse_query(upgrader.apply_edits(query_text));
    text = format_expression(*std::get<ast::Select>(query->body).items.at(0).expression);
    return true;
  }

  TableDefinition& table_;
  BindingContext context_;
};

}  // namespace

ReleaseTraces find_release_traces(const TableDefinition& table, DataAccess& access) {
  if (table.extension->text->upgrade->is_complete) return {};
  // This program has changed the definition, so its extension is no trace of a release.
  if (const auto entry =
          access.read_entry(kCatalogTree, make_release_traces_key(table.id), ReadMode::kLatest))
    return decode_value<ReleaseTraces>(entry->value);
  ReleaseTraces traces{.has_second_release =
                           table.extension.value != TableExtension{.text = table.extension->text}};
  // Only the second release gave a constraint an entry of its own.
  for (const auto& [name, id] : table.list_constraints()) {
    const bool has_entry =
        access.read_entry(kCatalogTree, make_constraint_key(id), ReadMode::kLatest).has_value();
    (has_entry ? traces.has_second_release : traces.has_first_release) = true;
  }
  return traces;
}

bool may_change_in_upgrade(const TableDefinition& table) {
  using std::ranges::any_of;
  if (table.extension->text->upgrade->is_complete) return false;
  return may_text_change(table.view_query) || has_vector_column(table) ||
         any_of(table.columns, may_text_change, &ColumnDefinition::default_expression) ||
         any_of(table.extension->generated_columns, may_text_change,
                &GeneratedColumn::expression) ||
         any_of(table.checks, may_text_change, &CheckDefinition::expression) ||
         any_of(table.indexes, [](const IndexDefinition& index) {
           return may_text_change(index.predicate) ||
                  any_of(index.keys, may_text_change, &IndexKey::expression);
         });
}

void upgrade_definition(TableDefinition& table, CatalogReader& catalog, ExecutionContext& context) {
  if (table.extension->text->upgrade->is_complete) return;
  DefinitionUpgrader upgrader(table, catalog, context);
  if (table.kind == RelationKind::kView) return upgrader.upgrade_view();
  upgrader.upgrade_table();
}

}  // namespace holdfast::sql
