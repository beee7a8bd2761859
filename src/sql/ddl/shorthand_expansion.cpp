#include "sql/ddl/shorthand_expansion.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "sql/parser/sql_text.h"
#include "sql/system_catalog/definition_text.h"

namespace holdfast::sql {
namespace {

// Each comparison repeats the operand, so nested ones grow exponentially.
constexpr std::size_t kMaxRepeatedTextSize = std::size_t{1} << 20;

class ShorthandExpander {
 public:
  ShorthandExpander(const CastRecorder& recorder, CatalogReader& catalog)
      : recorder_(recorder), catalog_(catalog) {}

  std::string format_tree(const ast::Expression& expression) {
    return format_expression(expression,
                             [this](const ast::Expression& node) -> std::optional<std::string> {
                               if (const auto* list = std::get_if<ast::InList>(&node.node))
                                 return expand_in_list(*list);
                               if (const auto* test = std::get_if<ast::BetweenTest>(&node.node))
                                 return expand_between_test(*test);
                               const auto* cast = std::get_if<ast::Cast>(&node.node);
                               return cast != nullptr ? expand_array_cast(*cast) : std::nullopt;
                             });
  }

 private:
  std::string format_comparison(std::string_view left, std::string_view operator_name,
                                std::string_view right) {
    repeated_text_size_ += left.size();
    if (repeated_text_size_ > kMaxRepeatedTextSize) {
      throw_sql_error(sqlstate::kStatementTooComplex,
                      "a constraint or an index on the column has too many nested IN or BETWEEN "
                      "tests for a change of its type");
    }
    return fmt::format("({} {} {})", left, operator_name, right);
  }

  std::string expand_in_list(const ast::InList& list) {
    const std::string operand = format_tree(*list.operand);
    const std::string_view operator_name = list.is_negated ? "<>" : "=";
    ast::ExpressionList elements = list.elements;
    std::vector<std::string> comparisons;
    if (const std::optional<TypeId> element_type = recorder_.find_list_type(list)) {
      const ast::TypeName type_name = make_stored_type_name(*element_type, catalog_);
      ast::ArrayConstructor array;
      elements.clear();
      for (const ast::ExpressionPtr& element : list.elements) {
        const Expression& value = *recorder_.find_value(*element);
        (value.has_slot ? elements : array.elements)
            .push_back(value.has_slot || value.type_id == *element_type
                           ? element
                           : ast::make_expression(ast::Cast{element, type_name}));
      }
      comparisons.push_back(format_comparison(
          operand, operator_name,
          fmt::format("{} ({})", list.is_negated ? "ALL" : "ANY", format_tree({array}))));
    }
    for (const ast::ExpressionPtr& element : elements)
      comparisons.push_back(format_comparison(operand, operator_name, format_tree(*element)));
    return fmt::format("({})", fmt::join(comparisons, list.is_negated ? " AND " : " OR "));
  }

  // The result binds to the same tree as `test`, so that a query still matches an index on it.
  std::string expand_between_test(const ast::BetweenTest& test) {
    const std::string operand = format_tree(*test.operand);
    const std::string lower_bound = format_tree(*test.lower_bound);
    const std::string upper_bound = format_tree(*test.upper_bound);
    const auto format_range_test = [&](std::string_view lower, std::string_view upper) {
      return fmt::format("({} AND {})", format_comparison(operand, ">=", lower),
                         format_comparison(operand, "<=", upper));
    };
    std::string text = format_range_test(lower_bound, upper_bound);
    if (test.is_symmetric) {
      repeated_text_size_ += lower_bound.size() + upper_bound.size();
      text = fmt::format("({} OR {})", text, format_range_test(upper_bound, lower_bound));
    }
    return test.is_negated ? fmt::format("(NOT {})", text) : text;
  }

  // Moves a cast with a modifier to the elements of its operand. Returns nothing for any other.
  std::optional<std::string> expand_array_cast(const ast::Cast& cast) {
    const auto* array = std::get_if<ast::ArrayConstructor>(&cast.operand->node);
    if (array == nullptr || !cast.type.is_array || cast.type.modifiers.empty()) return std::nullopt;
    ast::TypeName element_type = cast.type;
    element_type.is_array = false;
    const auto is_untyped = [&](const ast::ExpressionPtr& element) {
      return recorder_.find_value(*element)->type_id == TypeId::kUnknown;
    };
    // On a literal, the modifier of an interval would also set the unit.
    if (array->elements.empty() ||
        (element_type.name == "interval" && std::ranges::any_of(array->elements, is_untyped)))
      return std::nullopt;
    ast::ArrayConstructor result;
    for (const ast::ExpressionPtr& element : array->elements)
      result.elements.push_back(ast::make_expression(ast::Cast{element, element_type}));
    return format_tree({result});
  }

  const CastRecorder& recorder_;
  CatalogReader& catalog_;
  std::size_t repeated_text_size_ = 0;
};

}  // namespace

std::string expand_shorthands(const ast::Expression& expression, const CastRecorder& recorder,
                              CatalogReader& catalog) {
  return ShorthandExpander(recorder, catalog).format_tree(expression);
}

}  // namespace holdfast::sql
