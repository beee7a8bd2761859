#include <algorithm>
#include <array>
#include <string>
#include <vector>

#include "common/fiber.h"
#include "common/scoped_assignment.h"
#include "sql/catalog/virtual_tables.h"
#include "sql/parser/sql_text.h"
#include "sql/resolved/field_changes.h"
#include "sql/resolved/tree_printer.h"
#include "sql/resolved/tree_walk.h"

namespace holdfast::sql {
namespace {

using enum ImplicitCasts;

// The clauses of a query are indented by this much, and their keywords extend to the left of that.
constexpr int kClauseIndentation = 8;

// Prints a key so that it cannot be read as an ordinal number.
void print_key(TreePrinter& printer, const ResolvedPtr& key) {
  if (key->has_node<resolved::Constant>()) {
    const std::string label = "::" + format_value_type(key->type, printer.context.catalog);
    print_expression(printer, key);
    if (!printer.text.ends_with(label)) printer.append_text(label);
    return;
  }
  const bool is_function_cast =
      key->has_node<resolved::Cast>() &&
      (key->type.id != TypeId::kText || key->arguments.at(0)->type.id != TypeId::kVarchar);
  const bool has_parentheses = !key->has_node<resolved::Column, resolved::WholeRow>() &&
                               (printer.context.is_pretty || is_function_cast ||
                                key->has_node<resolved::AggregateCall, resolved::WindowCall>() ||
                                (key->has_node<resolved::Call>() && has_call_syntax(*key)));
  if (has_parentheses) printer.append_text("(");
  print_expression(printer, key);
  if (has_parentheses) printer.append_text(")");
}

void print_sort_direction(TreePrinter& printer, const resolved::SortKey& key) {
  if (key.is_descending) printer.append_text(" DESC");
  if (key.is_nulls_first == key.is_descending) return;
  printer.append_text(key.is_nulls_first ? " NULLS FIRST" : " NULLS LAST");
}

void print_frame_bound(TreePrinter& printer, const resolved::FrameBound& bound) {
  static constexpr std::array kTexts = {"UNBOUNDED PRECEDING", " PRECEDING", "CURRENT ROW",
                                        " FOLLOWING", "UNBOUNDED FOLLOWING"};
  if (bound.offset != nullptr) print_expression(printer, bound.offset, kHide);
  printer.append_text(kTexts.at(to_integer(bound.kind)));
}

bool has_result_clause(const ResolvedQuery& query) {
  return !query.ctes.empty() || !query.order_by.empty() || query.limit != nullptr ||
         query.offset != nullptr || !query.locking_clauses.empty();
}

// Returns the set operation that `query` consists of, unless it has further clauses.
const resolved::SetOperation* find_bare_set_operation(const ResolvedQuery& query) {
  return has_result_clause(query) ? nullptr : query.find_body<resolved::SetOperation>();
}

struct OutputNaming {
  std::span<const std::string> leading_names;
  bool are_names_visible = true;
};

std::vector<std::string> list_output_names(const ResolvedQuery& query, OutputNaming naming) {
  std::vector<std::string> names(naming.leading_names.begin(), naming.leading_names.end());
  while (names.size() < query.outputs.size()) names.push_back(query.outputs[names.size()].name);
  return names;
}

class QueryPrinter {
 public:
  QueryPrinter(TreePrinter& printer, const ResolvedQuery& query, OutputNaming naming)
      : printer_(printer),
        query_(query),
        naming_(naming),
        output_names_(list_output_names(query, naming)),
        names_(choose_query_names(query, output_names_, printer.names, printer.context.catalog)) {}

  void print_clauses() {
    check_stack_depth();
    const ScopedAssignment qualifier_guard(
        printer_.qualifies_columns, printer_.names != nullptr || query_.relations.size() != 1);
    const ScopedAssignment names_guard(printer_.names, &names_);
    const ScopedAssignment indentation_guard(printer_.indentation, printer_.indentation);
    print_with_clause();
    const auto* values = query_.find_body<resolved::Values>();
    if (const auto* operation = query_.find_body<resolved::SetOperation>()) {
      print_set_operation(*operation);
    } else {
      printer_.indentation += kClauseIndentation;
      printer_.append_text(" ");
      if (values != nullptr && output_names_ == names_.relations[0].column_names &&
          output_names_ == names_.relations[0].original_column_names) {
        printer_.qualifies_columns = true;
        print_values(printer_, *values);
      } else if (query_.has_write()) {
        print_write(printer_, query_, [this](std::uint32_t index) { print_relation(index); });
        if (!query_.outputs.empty()) printer_.append_text(" RETURNING");
        for (std::size_t index = 0; index < query_.outputs.size(); ++index) print_output(index);
      } else {
        print_select();
      }
    }
    print_result_clauses();
  }

 private:
  void begin_clause(std::string_view keyword) {
    printer_.break_line(-kClauseIndentation);
    printer_.append_text(keyword);
  }

  void print_condition(std::string_view keyword, const ResolvedPtr& condition) {
    if (condition == nullptr) return;
    begin_clause(keyword);
    print_expression(printer_, condition, kHide);
  }

  void print_identifiers(const std::vector<std::string>& names) {
    printer_.append_text("(");
    printer_.print_list(
        names, [&](const std::string& name) { printer_.append_text(format_identifier(name)); });
    printer_.append_text(")");
  }

  void print_with_clause() {
    static constexpr std::array kMaterializations = {"", "MATERIALIZED ", "NOT MATERIALIZED "};
    if (query_.ctes.empty()) return;
    printer_.append_text(query_.is_recursive ? " WITH RECURSIVE " : " WITH ");
    printer_.indentation += kClauseIndentation;
    printer_.print_list(query_.ctes, [&](const resolved::CommonTableExpression& cte) {
      printer_.append_text(format_identifier(cte.name));
      if (!cte.column_aliases.empty()) print_identifiers(cte.column_aliases);
      printer_.append_text(" AS ", kMaterializations.at(to_integer(cte.materialization)), "(");
      printer_.break_line();
      print_query(printer_, *cte.query);
      printer_.break_line();
      printer_.append_text(")");
    });
    printer_.indentation -= kClauseIndentation;
    printer_.break_line();
  }

  void print_set_operation(const resolved::SetOperation& operation) {
    static constexpr std::array kNames = {"UNION ", "INTERSECT ", "EXCEPT "};
    const resolved::SetOperation* left = find_bare_set_operation(*operation.left);
    if (left != nullptr && (left->kind != operation.kind || left->is_all != operation.is_all)) {
      print_nested_operation(*operation.left, naming_);
      printer_.append_text(" ");
    } else {
      print_set_input(*operation.left, naming_);
      printer_.break_line();
    }
    printer_.append_text(kNames.at(to_integer(operation.kind)), operation.is_all ? "ALL " : "");
    const OutputNaming right_naming{naming_.leading_names, /*are_names_visible=*/false};
    if (find_bare_set_operation(*operation.right) != nullptr) {
      return print_nested_operation(*operation.right, right_naming);
    }
    printer_.break_line();
    print_set_input(*operation.right, right_naming);
  }

  void print_nested_operation(const ResolvedQuery& input, OutputNaming naming) {
    printer_.append_text("(");
    printer_.indentation += kClauseIndentation;
    printer_.break_line();
    QueryPrinter(printer_, input, naming).print_clauses();
    printer_.indentation -= kClauseIndentation;
    printer_.break_line();
    printer_.append_text(")");
  }

  void print_set_input(const ResolvedQuery& input, OutputNaming naming) {
    if (has_result_clause(input)) printer_.append_text("(");
    QueryPrinter(printer_, input, naming).print_clauses();
    if (has_result_clause(input)) printer_.append_text(")");
  }

  void print_select() {
    printer_.append_text(query_.is_distinct ? "SELECT DISTINCT" : "SELECT");
    if (!query_.distinct_on.empty()) {
      printer_.append_text(" ON (");
      printer_.print_list(query_.distinct_on,
                          [&](const ResolvedPtr& key) { print_sorted_key(key); });
      printer_.append_text(")");
    }
    for (std::size_t index = 0; index < query_.outputs.size(); ++index) print_output(index);
    for (const std::uint32_t index : query_.from) {
      if (index != query_.from.front()) printer_.append_text(",");
      begin_clause(index == query_.from.front() ? "   FROM " : "    ");
      print_relation(index);
    }
    print_condition("  WHERE ", query_.where);
    print_group_by();
    print_condition(" HAVING ", query_.having);
    if (!query_.windows.empty()) begin_clause("  WINDOW ");
    printer_.print_list(query_.windows, [&](const resolved::WindowPtr& window) {
      printer_.append_text(format_identifier(window->name), " AS ");
      print_window(printer_, *window);
    });
  }

  void print_group_by() {
    if (query_.grouping_sets.empty()) {
      if (!query_.group_by.empty()) begin_clause("  GROUP BY ");
      return printer_.print_list(query_.group_by,
                                 [&](const ResolvedPtr& key) { print_clause_key(key); });
    }
    begin_clause(query_.has_distinct_sets ? "  GROUP BY DISTINCT GROUPING SETS ("
                                          : "  GROUP BY GROUPING SETS (");
    printer_.print_list(query_.grouping_sets, [&](const ast::GroupingSet& set) {
      printer_.append_text("(");
      printer_.print_list(set.key_indexes, [&](std::uint32_t index) {
        print_clause_key(query_.group_by.at(index));
      });
      printer_.append_text(")");
    });
    printer_.append_text(")");
  }

  void print_output(std::size_t index) {
    const ResolvedPtr& value = query_.outputs[index].value;
    printer_.append_text(index == 0 ? " " : ",");
    if (index > 0 && !value->has_node<resolved::Case>()) begin_clause("    ");
    print_list_element(printer_, value);
    const std::string& name = output_names_[index];
    const auto* column = value->find_node<resolved::Column>();
    if (column != nullptr ? name != names_.get_column_name(*column)
                          : naming_.are_names_visible || name != "?column?") {
      printer_.append_text(" AS ", format_identifier(name));
    }
  }

  [[nodiscard]] const ResolvedPtr& get_key_value(const ResolvedPtr& key) const {
    const auto* output = key->find_node<resolved::Output>();
    return output != nullptr ? query_.outputs[output->index].value : key;
  }

  // Prints a key of GROUP BY, ORDER BY or DISTINCT ON.
  void print_clause_key(const ResolvedPtr& key) {
    const ResolvedPtr& value = get_key_value(key);
    if (value != key) {
      // A repetition of such an expression might not be recognized as this output.
      const TreeProperties properties = compute_properties(*value);
      if (properties.is_volatile || properties.has_subquery ||
          query_.find_body<resolved::SetOperation>() != nullptr) {
        return printer_.append_text(std::to_string(key->find_node<resolved::Output>()->index + 1));
      }
    }
    print_key(printer_, value);
  }

  // In ORDER BY and DISTINCT ON, an unqualified name stands for an output if one has that name.
  void print_sorted_key(const ResolvedPtr& key) {
    const auto* column = get_key_value(key)->find_node<resolved::Column>();
    bool needs_qualifier = printer_.qualifies_columns;
    for (std::size_t index = 0; column != nullptr && index < output_names_.size(); ++index) {
      const auto* output = query_.outputs[index].value->find_node<resolved::Column>();
      needs_qualifier |= output_names_[index] == names_.get_column_name(*column) &&
                         (output == nullptr || output->number != column->number);
    }
    const ScopedAssignment guard(printer_.qualifies_columns, needs_qualifier);
    print_clause_key(key);
  }

  void print_result_clauses() {
    static constexpr std::array kWaitActions = {"", " NOWAIT", " SKIP LOCKED"};
    if (!query_.order_by.empty()) begin_clause("  ORDER BY ");
    printer_.print_list(query_.order_by, [&](const resolved::SortKey& key) {
      print_sorted_key(key.value);
      print_sort_direction(printer_, key);
    });
    print_condition(" OFFSET ", query_.offset);
    const auto* limit =
        query_.limit != nullptr ? query_.limit->find_node<resolved::Constant>() : nullptr;
    if (limit != nullptr && limit->value.is_null()) {
      begin_clause(" LIMIT ALL");
    } else {
      print_condition(" LIMIT ", query_.limit);
    }
    for (const resolved::LockingClause& clause : query_.locking_clauses) {
      begin_clause(" ");
      printer_.append_text(get_row_lock_name(clause.mode),
                           clause.relation_indexes.empty() ? "" : " OF ");
      printer_.print_list(clause.relation_indexes, [&](std::uint32_t index) {
        printer_.append_text(format_identifier(names_.relations[index].name));
      });
      printer_.append_text(kWaitActions.at(to_integer(clause.wait_action)));
    }
  }

  void print_relation(std::uint32_t index) {
    check_stack_depth();
    printer_.context.execution.access.check_interrupts();
    RelationNames& names = names_.relations[index];
    std::visit([&](const auto& source) { print_source(source, names); },
               query_.relations[index].source);
  }

  // Omits what equals `original_name` and the original column names.
  void print_alias(const RelationNames& names, std::string_view original_name = {}) {
    const bool has_column_alias = names.column_names != names.original_column_names;
    if (names.name == original_name && !has_column_alias) return;
    printer_.append_text(" ", format_identifier(names.name));
    if (!has_column_alias) return;
    std::vector<std::string> aliases;
    for (std::size_t index = 0; index < names.column_names.size(); ++index) {
      const bool is_hidden =
          names.column_names[index].empty() ||
          (names.table && is_system_column(*names.table, names.table->columns[index]));
      if (!is_hidden) aliases.push_back(names.column_names[index]);
    }
    print_identifiers(aliases);
  }

  void print_source(const resolved::Table& source, const RelationNames& names) {
    if (source.is_only) printer_.append_text("ONLY ");
    const TableDefinition& table = *names.table;
    printer_.append_text(
        names_.has_cte(table.name)
            ? format_qualified_name(table.schema, table.name)
            : format_relation_name(make_relation_entry(table), printer_.context.catalog));
    print_alias(names, table.name);
  }

  void print_source(const resolved::DerivedTable& source, const RelationNames& names) {
    printer_.append_text(source.is_lateral ? "LATERAL (" : "(");
    print_query(printer_, *source.query);
    printer_.append_text(")");
    print_alias(names);
  }

  void print_source(const resolved::CteReference& source, const RelationNames& names) {
    const std::string& name = names_.get_ancestor(source.levels_up).query->ctes[source.index].name;
    printer_.append_text(format_identifier(name));
    print_alias(names, name);
  }

  void print_source(const resolved::FunctionTable& source, const RelationNames& names) {
    const auto is_lateral = [](const ResolvedPtr& call) {
      return compute_properties(*call).has_local_column;
    };
    if (std::ranges::any_of(source.calls, is_lateral)) printer_.append_text("LATERAL ");
    const ResolvedPtr& first_call = source.calls[0];
    if (source.is_rows_from) {
      printer_.append_text("ROWS FROM(");
      printer_.print_list(source.calls, [&](const ResolvedPtr& call) {
        print_expression(printer_, call);
        const auto index = static_cast<std::uint32_t>(&call - source.calls.data());
        if (std::ranges::count(source.defined_call_indexes, index) == 0) return;
        printer_.append_text(" AS ");
        print_column_definitions(source.expansions[index]);
      });
      printer_.append_text(")");
    } else if (source.calls.size() > 1) {
      printer_.append_text("UNNEST(");
      printer_.print_list(source.calls, [&](const ResolvedPtr& call) {
        print_expression(printer_, call->arguments[0]);
      });
      printer_.append_text(")");
    } else if (has_call_syntax(*first_call)) {
      print_expression(printer_, first_call);
    } else {
      printer_.append_text("CAST(");
      print_expression(
          printer_, first_call->has_node<resolved::Cast>() ? first_call->arguments[0] : first_call);
      printer_.append_text(" AS ", format_value_type(first_call->type, printer_.context.catalog),
                           ")");
    }
    printer_.append_text(source.has_ordinality ? " WITH ORDINALITY " : " ",
                         format_identifier(names.name));
    if (!source.has_column_definitions)
      return print_identifiers(
          list_present_aliases(source, names.column_names, printer_.context.catalog));
    print_column_definitions(source.expansions[0]);
  }

  void print_column_definitions(const RowType& row_type) {
    printer_.append_text("(");
    printer_.print_list(row_type.fields, [&](const RecordField& field) {
      printer_.append_text(format_identifier(field.name), " ",
                           format_value_type(field.domain_id != kNoObject
                                                 ? ValueType{make_row_type(field.domain_id)}
                                                 : ValueType{field.type_id, field.type_modifier},
                                             printer_.context.catalog));
    });
    printer_.append_text(")");
  }

  void print_source(const resolved::Join& source, RelationNames& names) {
    static constexpr std::array kKeywords = {"JOIN ", "LEFT JOIN ", "RIGHT JOIN ", "FULL JOIN "};
    const bool is_pretty = printer_.context.is_pretty;
    const bool has_parentheses = !is_pretty || !names.name.empty();
    const bool is_right_nested = is_pretty && names_.relations[source.right_index].name.empty();
    const bool is_cross_join = source.kind == ast::Join::Kind::kInner &&
                               source.condition == nullptr && source.merged_columns.empty();
    const ScopedAssignment guard(names.is_being_printed, true);
    printer_.append_text(has_parentheses ? "(" : "");
    print_relation(source.left_index);
    begin_clause("     ");
    printer_.append_text(is_cross_join ? "CROSS JOIN " : kKeywords.at(to_integer(source.kind)),
                         is_right_nested ? "(" : "");
    print_relation(source.right_index);
    printer_.append_text(is_right_nested ? ")" : "");
    if (!source.merged_columns.empty()) {
      printer_.append_text(" USING ");
      print_identifiers(names.column_names);
    } else if (source.condition != nullptr) {
      printer_.append_text(is_pretty ? " ON " : " ON (");
      print_expression(printer_, source.condition, kHide);
      printer_.append_text(is_pretty ? "" : ")");
    } else if (!is_cross_join) {
      printer_.append_text(" ON TRUE");
    }
    printer_.append_text(has_parentheses ? ")" : "");
    if (!names.name.empty()) printer_.append_text(" ", format_identifier(names.name));
  }

  void print_source(const resolved::Values& source, const RelationNames& names) {
    printer_.append_text("(");
    print_values(printer_, source);
    printer_.append_text(")");
    print_alias(names);
  }

  static void print_source(const resolved::SetOperation& /*source*/,
                           const RelationNames& /*names*/) {
    HOLDFAST_UNREACHABLE();  // See print_set_operation().
  }

  TreePrinter& printer_;
  const ResolvedQuery& query_;
  OutputNaming naming_;
  std::vector<std::string> output_names_;
  QueryNames names_;
};

}  // namespace

void print_query(TreePrinter& printer, const ResolvedQuery& query,
                 std::span<const std::string> column_names) {
  QueryPrinter(printer, query, {column_names}).print_clauses();
}

void print_subquery(TreePrinter& printer, const ResolvedQuery& query) {
  QueryPrinter(printer, query, {.are_names_visible = false}).print_clauses();
}

void print_values(TreePrinter& printer, const resolved::Values& values) {
  printer.append_text("VALUES ");
  printer.print_list(values.rows, [&](const resolved::ValuesRow& row) {
    printer.append_text("(");
    printer.print_list(
        row.values, [&](const ResolvedPtr& value) { print_list_element(printer, value, kHide); },
        ",");
    printer.append_text(")");
  });
}

void print_sort_keys(TreePrinter& printer, const std::vector<resolved::SortKey>& keys) {
  printer.print_list(keys, [&](const resolved::SortKey& key) {
    print_key(printer, key.value);
    print_sort_direction(printer, key);
  });
}

void print_window(TreePrinter& printer, const resolved::Window& window) {
  const auto begin_part = [&](std::string_view keyword) {
    printer.append_text(printer.text.ends_with('(') ? "" : " ", keyword);
  };
  printer.append_text("(");
  if (!window.partition_by.empty()) begin_part("PARTITION BY ");
  printer.print_list(window.partition_by, [&](const ResolvedPtr& key) { print_key(printer, key); });
  if (!window.order_by.empty()) begin_part("ORDER BY ");
  print_sort_keys(printer, window.order_by);
  static constexpr std::array kExclusions = {"", " EXCLUDE CURRENT ROW", " EXCLUDE GROUP",
                                             " EXCLUDE TIES"};
  if (window.is_rows_frame || window.is_groups_frame ||
      window.exclusion != ast::FrameExclusion::kNone ||
      window.frame_start.kind != ast::FrameBound::Kind::kUnboundedPreceding ||
      window.frame_end.kind != ast::FrameBound::Kind::kCurrentRow) {
    begin_part(window.is_rows_frame     ? "ROWS BETWEEN "
               : window.is_groups_frame ? "GROUPS BETWEEN "
                                        : "RANGE BETWEEN ");
    print_frame_bound(printer, window.frame_start);
    printer.append_text(" AND ");
    print_frame_bound(printer, window.frame_end);
    printer.append_text(kExclusions.at(to_integer(window.exclusion)));
  }
  printer.append_text(")");
}

}  // namespace holdfast::sql
