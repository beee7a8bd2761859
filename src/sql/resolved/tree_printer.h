#pragma once

// The implementation of deparser.h. Its line breaks and parentheses match PostgreSQL's, because
// migration tools compare the text.

#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/resolved/deparser.h"
#include "sql/resolved/query_names.h"

namespace holdfast::sql {

// Whether the implicit casts at the root of an expression are printed. They may be hidden only
// where the context restores them.
enum class ImplicitCasts : std::uint8_t { kHide, kShow };

struct TreePrinter {
  const DeparseContext& context;
  QueryNames* names = nullptr;            // Of the innermost query.
  std::span<const ResolvedPtr> operands;  // Of the innermost resolved::SharedOperands.
  bool qualifies_columns = false;
  int indentation = 0;
  std::string text;

  template <typename... Parts>
  void append_text(const Parts&... parts) {
    (text.append(parts), ...);
  }
  // Starts a line at `indentation` plus `offset`.
  void break_line(int offset = 0);

  template <typename Range, typename Print>
  void print_list(const Range& elements, const Print& print_element,
                  std::string_view separator = ", ") {
    std::string_view prefix;
    for (const auto& element : elements) {
      append_text(std::exchange(prefix, separator));
      print_element(element);
    }
  }
};

void print_expression(TreePrinter& printer, const ResolvedPtr& expression,
                      ImplicitCasts implicit_casts = ImplicitCasts::kShow);
// For an element of a list in which `t.*` would stand for several values.
void print_list_element(TreePrinter& printer, const ResolvedPtr& expression,
                        ImplicitCasts implicit_casts = ImplicitCasts::kShow);
void print_values(TreePrinter& printer, const resolved::Values& values);
void print_sort_keys(TreePrinter& printer, const std::vector<resolved::SortKey>& keys);
// Prints the parenthesized definition.
void print_window(TreePrinter& printer, const resolved::Window& window);

// Returns whether the grammar accepts `expression` where it expects a function call.
bool has_call_syntax(const ResolvedExpression& expression);
std::string format_value_type(const ValueType& type, CatalogReader& catalog);

// Prints the statement of `query`, between its WITH and RETURNING clauses. `print_relation` prints
// an element of its relations.
void print_write(TreePrinter& printer, const ResolvedQuery& query,
                 absl::FunctionRef<void(std::uint32_t)> print_relation);

// `column_names` replace the names of the leading outputs.
void print_query(TreePrinter& printer, const ResolvedQuery& query,
                 std::span<const std::string> column_names = {});
// Like print_query(), for a query whose output names are invisible.
void print_subquery(TreePrinter& printer, const ResolvedQuery& query);

}  // namespace holdfast::sql
