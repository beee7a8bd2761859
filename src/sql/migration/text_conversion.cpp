#include "sql/migration/text_conversion.h"
#include "sql/catalog/index_versions.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "sql/binder/definition_binder.h"
#include "sql/catalog/standard_functions.h"
#include "sql/catalog/user_types.h"
#include "sql/migration/text_upgrader.h"
#include "sql/parser/parser.h"
#include "sql/parser/sql_text.h"
#include "sql/resolved/tree_encoding.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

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

// What becomes of the results of a definition.
enum class ResultUse : std::uint8_t { kComputed, kStoredInColumn, kIndexed, kUniquelyIndexed };

// How a Refusal names a definition, and the command that recreates it.
struct DefinitionLabel {
  std::string description;
  std::string_view remedy;
  ResultUse result_use = ResultUse::kComputed;
};

class TextConverter {
 public:
  TextConverter(const released::Table& source, const ConversionContext& context,
                TableDefinition& table)
      : source_(source), context_(context), table_(table) {}

  void convert_view() {
    StoredQuery& stored = table_.view_query;
    TextUpgrader upgrader(source_, context_);
    const DefinitionLabel label{fmt::format("view \"{}\"", table_.name), "CREATE OR REPLACE VIEW"};
    stored.refusal =
        resolve_text(source_.view_query, label, upgrader, [&](const BindingContext& context) {
          const ViewQuery view = define_view_query(*parse_query(source_.view_query), context);
          if (!std::ranges::equal(
                  view.columns, table_.columns, {},
                  [](const QueryColumn& column) { return column.type.type_id; },
                  &ColumnDefinition::type_id)) {
            throw_sql_error(sqlstate::kDatatypeMismatch, "the types of its columns have changed");
          }
          visit_nodes(*decode_query(view.query), upgrader.make_source_checker());
          for (std::size_t index = 0; index < view.columns.size(); ++index) {
            table_.columns[index].set_collation(view.columns[index].collation);
          }
          stored.bytes = view.query.bytes;
        });
    if (!stored.bytes.empty()) return;
    for (const released::ViewDependency& dependency : source_.view_dependencies) {
      stored.refusal->referenced_columns.emplace(dependency.table_id, 0);
      for (const ColumnNumber number : dependency.referenced_columns) {
        stored.refusal->referenced_columns.emplace(dependency.table_id, number);
      }
    }
  }

  void convert_columns() {
    for (const released::Column& source : source_.columns) {
      ColumnDefinition& column = table_.get_column(source.number);
      column.default_expression =
          convert_expression(source.default_expression,
                             {describe_part("the default of column", column.name),
                              "ALTER TABLE ... ALTER COLUMN ... SET DEFAULT"},
                             {column.type_id, column.type_modifier}, {})
              .stored;
    }
    for (const released::GeneratedColumn& source : source_.generated_columns) {
      ColumnDefinition& column = table_.get_column(source.number);
      column.generation_expression =
          convert_expression(
              source.expression,
              {describe_part("generated column", column.name),
               "ALTER TABLE ... DROP COLUMN ..., ADD COLUMN", ResultUse::kStoredInColumn},
              {column.type_id, column.type_modifier}, source.referenced_columns)
              .stored;
    }
  }

  void convert_check(const released::Check& source, CheckDefinition& check) {
    auto [stored, may_change_results] =
        convert_expression(source.expression,
                           {describe_part("check constraint", check.name),
                            "ALTER TABLE ... DROP CONSTRAINT ..., ADD CONSTRAINT"},
                           {TypeId::kBool}, source.referenced_columns);
    // The first release had ASCII rules. The third recorded each validation under Unicode rules.
    may_change_results |=
        !stored.refusal && apply_ascii_locale(stored) != stored &&
        !context_.entries.read_entry<std::string>(released::kFunctionVersionKind, check.id);
    may_change_results |= !stored.refusal && has_changed_power_call(stored);
    check.needs_revalidation = !stored.refusal && (check.needs_revalidation || may_change_results);
    check.expression = std::move(stored);
  }

  void convert_index(const released::Index& source, IndexDefinition& index) {
    const DefinitionLabel label{
        describe_part("index", index.name), "DROP INDEX and CREATE INDEX",
        index.is_unique ? ResultUse::kUniquelyIndexed : ResultUse::kIndexed};
    const auto convert_part = [&](const std::string& text, TypeId target_type) {
      auto [stored, may_change_results] =
          convert_expression(text, label, {target_type}, source.referenced_columns);
      index.needs_rebuild |= may_change_results || stored.refusal;
      return stored;
    };
    index.predicate = convert_part(source.predicate, TypeId::kBool);
    for (std::size_t key_index = 0; key_index < source.keys.size(); ++key_index) {
      index.keys[key_index].expression =
          convert_part(source.keys[key_index].expression, TypeId::kUnspecified);
    }
    // An implicit conversion of a vector may have another lower bound now.
    index.needs_rebuild |= !source_.has_third_release_text && !index.is_primary &&
                           std::ranges::any_of(index.referenced_columns, [&](ColumnNumber number) {
                             return is_vector_type(table_.get_column(number).type_id);
                           });
  }

 private:
  struct ConvertedExpression {
    StoredExpression stored;
    bool may_change_results = false;
  };

  [[nodiscard]] std::string describe_part(std::string_view kind, std::string_view name) const {
    return fmt::format(R"({} "{}" of table "{}")", kind, name, table_.name);
  }

  // An index key has no `target` type.
  ConvertedExpression convert_expression(const std::string& text, const DefinitionLabel& label,
                                         ResolvedType target,
                                         const std::vector<ColumnNumber>& referenced_columns) {
    if (text.empty()) return {};
    StoredExpression stored;
    TextUpgrader upgrader(source_, context_);
    if (label.result_use != ResultUse::kComputed) upgrader.keep_zone_abbreviations();
    if (label.result_use == ResultUse::kIndexed) upgrader.allow_changed_collations();
    stored.refusal = resolve_text(text, label, upgrader, [&](const BindingContext& context) {
      const bool has_old_vectors = !source_.has_third_release_text && has_vector_column(table_);
      ast::Expression expression =
          *parse_expression(has_old_vectors ? slice_vector_casts(table_, text) : text);
      if (target.type_id == TypeId::kUnspecified) {
        // A key is as unique without the cast, and queries and ON CONFLICT still match it.
        expression.location = 0;
        upgrader.keep_null_if_type(expression.location);
      }
      const StoredExpression tree = define_expression(expression,
                                                      {.construct = "stored expressions",
                                                       .table = &table_,
                                                       .target_type = target.type_id,
                                                       .target_modifier = target.type_modifier},
                                                      context);
      visit_nodes(*decode_expression(tree), upgrader.make_source_checker());
      stored.bytes = tree.bytes;
    });
    if (stored.bytes.empty()) {
      for (const ColumnNumber number : referenced_columns) {
        stored.refusal->referenced_columns.emplace(table_.id, number);
      }
    }
    return {std::move(stored), upgrader.may_change_results()};
  }

  // Calls `resolve`, and returns a Refusal if `text` is invalid or `upgrader` finds it ambiguous.
  std::optional<Refusal> resolve_text(const std::string& text, const DefinitionLabel& label,
                                      TextUpgrader& upgrader,
                                      absl::FunctionRef<void(const BindingContext&)> resolve) {
    std::optional<std::string> error_message;
    try {
      resolve({.functions = get_function_registry(),
               .catalog = context_.catalog,
               .execution = context_.execution,
               .released_text_rules = &upgrader});
    } catch (const SqlException& exception) {
      const SqlError& error = exception.get_error();
      if (!is_invalid_text(error.sqlstate) ||
          (context_.is_nested && error.sqlstate == sqlstate::kStatementTooComplex))
        throw;
      error_message = error.message;
    }
    if (!error_message && !upgrader.get_ambiguity()) return std::nullopt;
    Refusal refusal{.message = fmt::format("{} must be recreated, because an earlier release "
                                           "stored it with a meaning that cannot be determined",
                                           label.description),
                    .hint = fmt::format("Recreate it with {}. The view "
                                        "holdfast_refused_definitions lists all such definitions.",
                                        label.remedy)};
    if (error_message) {
      refusal.detail = fmt::format("It is no longer valid: {}.", *error_message);
      refusal.sql_text = replace_type_references(text, context_.catalog);
    } else {
      refusal.detail = *upgrader.get_ambiguity();
    }
    return refusal;
  }

  const released::Table& source_;
  const ConversionContext& context_;
  TableDefinition& table_;
};

}  // namespace

void convert_table_text(const released::Table& source, const ConversionContext& context,
                        TableDefinition& table) {
  TextConverter converter(source, context, table);
  if (table.kind == RelationKind::kView) return converter.convert_view();
  converter.convert_columns();
  for (std::size_t index = 0; index < source.checks.size(); ++index) {
    converter.convert_check(source.checks[index], table.checks[index]);
  }
  for (std::size_t index = 0; index < source.indexes.size(); ++index) {
    converter.convert_index(source.indexes[index], table.indexes[index]);
  }
}

}  // namespace holdfast::sql
