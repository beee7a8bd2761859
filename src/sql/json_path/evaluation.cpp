#include "sql/json_path/evaluation.h"

#include <absl/functional/function_ref.h>

#include "common/fiber.h"
#include "common/ids.h"
#include "sql/catalog/standard_functions.h"
#include "sql/functions/function_registry.h"
#include "sql/types/json.h"
#include "sql/types/number_format.h"
#include "sql/types/numeric.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum PathNode::Kind;
using std::string_view;
using Items = std::vector<std::string>;
using ItemVisitor = absl::FunctionRef<void(string_view item)>;

// AND is the minimum, and OR the maximum.
enum class Truth : std::uint8_t { kFalse, kUnknown, kTrue };

Truth make_truth(bool is_true) { return is_true ? Truth::kTrue : Truth::kFalse; }
bool has_kind(string_view item, JsonKind kind) { return get_json_kind(item) == kind; }

[[noreturn]] void throw_item_error(SqlState state, string_view expectation) {
  throw_formatted_error(state, "jsonpath expects {}", expectation);
}

std::optional<SqlError> catch_data_error(absl::FunctionRef<void()> function) {
  try {
    function();
  } catch (const SqlException& exception) {
    const SqlState state = exception.get_error().sqlstate;
    if (!state.code.starts_with("22") || state == sqlstate::kInvalidRegularExpression) throw;
    return exception.get_error();
  }
  return std::nullopt;
}

std::optional<string_view> find_member(string_view object, string_view key) {
  if (!has_kind(object, JsonKind::kObject)) return std::nullopt;
  for (JsonIterator members(object); const auto member = members.read_next();) {
    if (member->key == key) return member->value;
  }
  return std::nullopt;
}

void visit_members(string_view container, ItemVisitor visit) {
  for (JsonIterator members(container); const auto member = members.read_next();)
    visit(member->value);
}

void visit_descendants(string_view item, ItemVisitor visit) {
  check_stack_depth();
  visit(item);
  if (is_json_container(item))
    visit_members(item, [&](string_view member) { visit_descendants(member, visit); });
}

std::string format_number(const Value& number) {
  if (!is_finite_numeric(number)) throw_item_error({"22036"}, "a finite number");
  std::string text;
  append_numeric(text, number);
  return text;
}

Value apply_arithmetic(char symbol, const Value& left, const Value& right) {
  constexpr std::array kFunctions = {add_numerics, subtract_numerics, multiply_numerics,
                                     divide_numerics, get_numeric_remainder};
  return kFunctions.at(string_view("+-*/%").find(symbol))(left, right);
}

std::string convert_scalar(string_view method, string_view item) {
  const bool is_string = has_kind(item, JsonKind::kString);
  if (method == "string" && !is_json_container(item) && item != "null")
    return is_string ? std::string(item) : fmt::format("\"{}\"", item);
  if (is_string ? method != "double" && method != "number" : !has_kind(item, JsonKind::kNumber))
    throw_item_error({"22036"}, "a number for the method");
  Value number = parse_numeric(is_string ? decode_json_string(item) : item);
  if (method == "double") number = convert_float_to_numeric(convert_numeric_to_float(number));
  if (method == "floor") number = round_numeric(number, 0, RoundingMode::kFloor);
  if (method == "ceiling") number = round_numeric(number, 0, RoundingMode::kCeiling);
  return format_number(method == "abs" && item.starts_with('-') ? negate_numeric(number) : number);
}

// What @ and `last` stand for.
struct Scope {
  string_view current_item;
  std::int64_t last_index = 0;
};

class PathEvaluator {
 public:
  PathEvaluator(bool is_strict, string_view document, string_view variables,
                const CallContext& context)
      : is_strict_(is_strict), document_(document), variables_(variables), context_(context) {}

  // With `unwraps_arrays`, lax mode replaces an array with its elements.
  void append_items(Items& items, const PathNode& node, Scope scope, bool unwraps_arrays) {
    std::size_t total_size = 0;
    visit_items(node, scope, unwraps_arrays, [&](string_view item) {
      check_value_size(total_size += sizeof(std::string) + items.emplace_back(item).size());
    });
  }

  // Lax mode needs only the first item, and lets a sign skip the items that are not numbers.
  bool has_item(const PathNode& node, Scope scope) {
    if (is_strict_) return !list_items(node, scope, /*unwraps_arrays=*/false).empty();
    if (node.kind == kArithmetic && node.operands.size() == 1) {
      return std::ranges::any_of(list_items(node.operands[0], scope), [](string_view item) {
        return has_kind(item, JsonKind::kNumber);
      });
    }
    bool is_found = false;
    const std::optional<SqlError> error = catch_data_error([&] {
      visit_items(node, scope, /*unwraps_arrays=*/false, [&](string_view) { is_found = true; });
    });
    if (error && !is_found) throw SqlException(*error);
    return is_found;
  }

 private:
  void visit_items(const PathNode& node, Scope scope, bool unwraps_arrays, ItemVisitor visit) {
    check_stack_depth();
    evaluate_node(node, scope, [&](string_view item) {
      check_stack_depth();
      context_.check_interrupts();
      unwraps_arrays && !is_strict_ && has_kind(item, JsonKind::kArray) ? visit_members(item, visit)
                                                                        : visit(item);
    });
  }

  Items list_items(const PathNode& node, Scope scope, bool unwraps_arrays = true) {
    Items items;
    append_items(items, node, scope, unwraps_arrays);
    return items;
  }

  Value evaluate_number(const PathNode& node, Scope scope, SqlState error_state) {
    const Items items = list_items(node, scope);
    if (items.size() != 1 || !has_kind(items[0], JsonKind::kNumber))
      throw_item_error(error_state, "a single number");
    return parse_numeric(items[0]);
  }

  void evaluate_node(const PathNode& node, Scope scope, ItemVisitor visit) {
    switch (node.kind) {
      case kLiteral:
        return visit(node.text);
      case kRoot:
        return visit(document_);
      case kCurrent:
        return visit(scope.current_item);
      case kLast:
        return visit(std::to_string(scope.last_index));
      case kVariable:
        if (const auto value = find_member(variables_, node.text)) return visit(*value);
        throw_sql_error(sqlstate::kUndefinedObject,
                        "could not find jsonpath variable " + node.text);
      case kPredicate:
        return visit(
            std::array{"false", "null", "true"}.at(to_integer(test_predicate(node, scope))));
      case kArithmetic:
        return evaluate_arithmetic(node, scope, visit);
      default:
        const bool unwraps_arrays =
            node.kind == kMember || node.kind == kAllMembers || node.kind == kFilter ||
            (node.kind == kMethod && node.text != "type" && node.text != "size");
        visit_items(node.operands[0], scope, unwraps_arrays,
                    [&](string_view item) { apply_accessor(node, item, scope, visit); });
    }
  }

  void evaluate_arithmetic(const PathNode& node, Scope scope, ItemVisitor visit) {
    if (node.operands.size() == 2) {
      return visit(format_number(
          apply_arithmetic(node.text[0], evaluate_number(node.operands[0], scope, {"22038"}),
                           evaluate_number(node.operands[1], scope, {"22038"}))));
    }
    visit_items(node.operands[0], scope, /*unwraps_arrays=*/true, [&](string_view item) {
      if (!has_kind(item, JsonKind::kNumber)) throw_item_error({"2203B"}, "a number after a sign");
      visit(format_number(apply_arithmetic(node.text[0], make_numeric(0), parse_numeric(item))));
    });
  }

  // Even strict mode ignores such an error after `.**`.
  void report_structural_error(const PathNode& accessor, SqlState state,
                               string_view expectation) const {
    if (!is_strict_ || accessor.kind == kDescendants) return;
    if (accessor.operands.empty()) throw_item_error(state, expectation);
    report_structural_error(accessor.operands[0], state, expectation);
  }

  void apply_accessor(const PathNode& node, string_view item, Scope scope, ItemVisitor visit) {
    constexpr std::array kKindNames = {R"("null")",    R"("string")", R"("number")",
                                       R"("boolean")", R"("array")",  R"("object")"};
    switch (node.kind) {
      case kMember:
        if (const auto value = find_member(item, node.text)) return visit(*value);
        return report_structural_error(node, {"2203A"}, "an object with the key " + node.text);
      case kAllMembers:
        return has_kind(item, JsonKind::kObject)
                   ? visit_members(item, visit)
                   : report_structural_error(node, {"2203C"}, "an object");
      case kDescendants:
        return visit_descendants(item, visit);
      case kFilter:
        if (test_predicate(node.operands[1], {item, scope.last_index}) == Truth::kTrue) visit(item);
        return;
      case kMethod:
        if (node.text == "type") return visit(kKindNames.at(to_integer(get_json_kind(item))));
        if (node.text != "size") return visit(convert_scalar(node.text, item));
        [[fallthrough]];
      default:
        if (has_kind(item, JsonKind::kArray)) return access_array(node, item, scope, visit);
        is_strict_ ? report_structural_error(node, {"22039"}, "an array")
                   : access_array(node, fmt::format("[{}]", item), scope, visit);
    }
  }

  void access_array(const PathNode& node, string_view array, Scope scope, ItemVisitor visit) {
    if (node.kind == kAllElements) return visit_members(array, visit);
    scope.last_index = count_json_members(array) - 1;
    if (node.kind == kMethod) return visit(std::to_string(scope.last_index + 1));
    const auto evaluate_index = [&](const PathNode& index) {
      return convert_numeric_to_integer(
          round_numeric(evaluate_number(index, scope, {"22033"}), 0, RoundingMode::kTowardZero),
          TypeId::kInt4);
    };
    for (const PathNode& subscript : std::span(node.operands).subspan(1)) {
      const bool is_range = subscript.text == "to";
      const std::int64_t first = evaluate_index(is_range ? subscript.operands[0] : subscript);
      const std::int64_t last = is_range ? evaluate_index(subscript.operands[1]) : first;
      if (first < 0 || first > last || last > scope.last_index)
        report_structural_error(node, {"22033"}, "a subscript within the array");
      std::int64_t index = -1;
      visit_members(array, [&](string_view element) {
        ++index;
        if (index >= first && index <= last) visit(element);
      });
    }
  }

  [[nodiscard]] bool matches_regex(const PathNode& node, string_view text,
                                   string_view pattern) const {
    static const ResolvedCall kCall =
        get_function_registry().resolve_function("regexp_match", std::vector(3, TypeId::kText));
    std::string flags = node.operands.size() > 2 ? decode_json_string(node.operands[2].text) : "";
    std::erase(flags, 'x');  // It occurs only with "q", which overrides it.
    const std::size_t newline_mode =
        (std::erase(flags, 'm') > 0 ? 1 : 0) + (std::erase(flags, 's') > 0 ? 2 : 0);
    if (flags.find('q') == std::string::npos) flags.push_back("pnsw"[newline_mode]);
    return !kCall.function
                ->evaluate(std::array{Value::from_string(text), Value::from_string(pattern),
                                      Value::from_string(flags)},
                           {kCall.argument_types, kCall.result_type, context_.execution,
                            context_.is_abandoned})
                .is_null();
  }

  [[nodiscard]] Truth compare_items(const PathNode& node, string_view left,
                                    string_view right) const {
    context_.check_interrupts();
    const string_view symbol = node.text;
    const JsonKind kind = get_json_kind(left);
    if (symbol == "starts with" || symbol == "like_regex") {
      if (kind != JsonKind::kString || !has_kind(right, kind)) return Truth::kUnknown;
      const std::string text = decode_json_string(left);
      const std::string pattern = decode_json_string(right);
      return make_truth(symbol == "like_regex" ? matches_regex(node, text, pattern)
                                               : text.starts_with(pattern));
    }
    if ((left == "null") != (right == "null")) return make_truth(symbol == "!=");
    if (!has_kind(right, kind) || is_json_container(left)) return Truth::kUnknown;
    int order = left.compare(right);
    if (kind == JsonKind::kNumber)
      order = compare_numerics(parse_numeric(left), parse_numeric(right));
    if (kind == JsonKind::kString)
      order = decode_json_string(left).compare(decode_json_string(right));
    if (symbol == "!=") return make_truth(order != 0);
    return make_truth(order == 0 ? symbol.ends_with('=')
                                 : symbol.starts_with(order < 0 ? '<' : '>'));
  }

  Truth compare_operands(const PathNode& node, Scope scope) {
    const Items right_items = list_items(node.operands[1], scope);
    Truth result = Truth::kFalse;
    for (const std::string& left : list_items(node.operands[0], scope)) {
      for (const std::string& right : right_items) {
        const Truth truth = compare_items(node, left, right);
        if (truth == (is_strict_ ? Truth::kUnknown : Truth::kTrue)) return truth;
        result = std::max(result, truth);
      }
    }
    return result;
  }

  Truth test_predicate(const PathNode& node, Scope scope) {
    check_stack_depth();
    const auto test_operand = [&](std::size_t index) {
      return test_predicate(node.operands[index], scope);
    };
    if (node.text == "&&") return std::min(test_operand(0), test_operand(1));
    if (node.text == "||") return std::max(test_operand(0), test_operand(1));
    if (node.text == "!")
      return static_cast<Truth>(to_integer(Truth::kTrue) - to_integer(test_operand(0)));
    if (node.text == "is unknown") return make_truth(test_operand(0) == Truth::kUnknown);
    Truth result = Truth::kUnknown;
    catch_data_error([&] {
      result = node.text == "exists" ? make_truth(has_item(node.operands[0], scope))
                                     : compare_operands(node, scope);
    });
    return result;
  }

  bool is_strict_;
  string_view document_;
  string_view variables_;
  const CallContext& context_;
};

}  // namespace

PathResult test_json_path(const JsonPath& path, string_view document, string_view variables,
                          const CallContext& context) {
  PathResult result;
  result.error = catch_data_error([&] {
    if (PathEvaluator(path.is_strict, document, variables, context).has_item(path.root, {}))
      result.items.emplace_back("true");
  });
  return result;
}

PathResult evaluate_json_path(const JsonPath& path, string_view document, string_view variables,
                              const CallContext& context) {
  PathResult result;
  result.error = catch_data_error([&] {
    PathEvaluator(path.is_strict, document, variables, context)
        .append_items(result.items, path.root, {}, /*unwraps_arrays=*/false);
  });
  return result;
}

}  // namespace holdfast::sql
