// Converts expressions.

#include <algorithm>
#include <utility>

#include <set>
#include "common/check.h"
#include "sql/parser/converter/converter.h"
#include "sql/parser/ordered_set_aggregates.h"

namespace holdfast::sql::converter {
namespace {

constexpr int kMaxParameterNumber = 65535;

bool is_builtin_name(const std::vector<std::string>& names) {
  // The helper functions of information_schema are told apart by their prefix.
  const std::string_view schema =
      names.back().starts_with("_pg_") ? "information_schema" : "pg_catalog";
  return names.size() == 1 || (names.size() == 2 && names.front() == schema);
}

// Returns the name of a built-in operator or collation without its schema.
std::string get_builtin_name(const List* list, std::string_view object_kind, SqlState sqlstate) {
  const std::vector<std::string> names = get_strings(list);
  if (is_builtin_name(names)) return names.back();
  throw_sql_error(sqlstate, std::string(object_kind) + " " + names[names.size() - 2] + "." +
                                names.back() + " does not exist");
}

std::string get_operator_name(const List* list) {
  // An extension can be in any schema, and the operand types select its operator.
  if (const std::vector<std::string> names = get_strings(list); names.size() == 2) return names[1];
  return get_builtin_name(list, "operator", sqlstate::kUndefinedFunction);
}

// Returns the form that split_operator_name() reads.
std::string get_qualified_operator_name(const List* list) {
  const std::vector<std::string> names = get_strings(list);
  return names.size() == 2 ? names[0] + "." + names[1] : get_operator_name(list);
}

ast::Literal convert_literal(const A_Const& constant) {
  using Kind = ast::Literal::Kind;
  if (constant.isnull) return {Kind::kNull};
  switch (constant.val.node.type) {
    case T_Boolean:
      return {Kind::kBoolean, constant.val.boolval.boolval ? "true" : "false"};
    case T_Integer:
      return {Kind::kInteger, std::to_string(constant.val.ival.ival)};
    case T_Float:
      return {Kind::kNumeric, constant.val.fval.fval};
    case T_String:
      return {Kind::kString, constant.val.sval.sval};
    default:
      return {Kind::kString, constant.val.bsval.bsval};
  }
}

ast::ColumnReference convert_column_reference(const ColumnRef& column) {
  ast::ColumnReference reference;
  for (const Node* field : get_elements(column.fields)) {
    if (field->type == T_A_Star) {
      reference.is_star = true;
    } else {
      reference.names.emplace_back(cast_node<String>(field).sval);
    }
  }
  return reference;
}

ast::KeywordFunction convert_keyword_function(const SQLValueFunction& function) {
  const auto precision = function.typmod < 0 ? std::nullopt : std::optional(function.typmod);
  switch (function.op) {
    case SVFOP_CURRENT_DATE:
      return {"current_date"};
    case SVFOP_CURRENT_TIME:
    case SVFOP_CURRENT_TIME_N:
      return {"current_time", precision};
    case SVFOP_CURRENT_TIMESTAMP:
    case SVFOP_CURRENT_TIMESTAMP_N:
      return {"current_timestamp", precision};
    case SVFOP_LOCALTIME:
    case SVFOP_LOCALTIME_N:
      return {"localtime", precision};
    case SVFOP_LOCALTIMESTAMP:
    case SVFOP_LOCALTIMESTAMP_N:
      return {"localtimestamp", precision};
    case SVFOP_CURRENT_ROLE:
      return {"current_role"};
    case SVFOP_CURRENT_USER:
      return {"current_user"};
    case SVFOP_USER:
      return {"user"};
    case SVFOP_SESSION_USER:
      return {"session_user"};
    case SVFOP_CURRENT_CATALOG:
      return {"current_catalog"};
    case SVFOP_CURRENT_SCHEMA:
      return {"current_schema"};
  }
  HOLDFAST_UNREACHABLE();
}

ast::ValueTest convert_boolean_test(BoolTestType type, ast::ExpressionPtr operand) {
  using Kind = ast::ValueTest::Kind;
  const Kind kind = type == IS_TRUE || type == IS_NOT_TRUE     ? Kind::kTrue
                    : type == IS_FALSE || type == IS_NOT_FALSE ? Kind::kFalse
                                                               : Kind::kUnknown;
  const bool is_negated = type == IS_NOT_TRUE || type == IS_NOT_FALSE || type == IS_NOT_UNKNOWN;
  return {kind, is_negated, std::move(operand)};
}

// `options` holds FRAMEOPTION_START_ flags. Each END flag is the START flag shifted left by one.
ast::FrameBound::Kind get_frame_bound_kind(int options) {
  using Kind = ast::FrameBound::Kind;
  if ((options & FRAMEOPTION_START_UNBOUNDED_PRECEDING) != 0) return Kind::kUnboundedPreceding;
  if ((options & FRAMEOPTION_START_UNBOUNDED_FOLLOWING) != 0) return Kind::kUnboundedFollowing;
  if ((options & FRAMEOPTION_START_OFFSET_PRECEDING) != 0) return Kind::kPreceding;
  if ((options & FRAMEOPTION_START_OFFSET_FOLLOWING) != 0) return Kind::kFollowing;
  return Kind::kCurrentRow;
}

std::string_view get_window_name(const WindowDef* window) { return window->name; }

// Replaces the named arguments of make_interval with positional ones.
void order_interval_arguments(ast::FunctionCall& call) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"years", "months", "weeks", "days", "hours", "mins", "secs"});
  const std::size_t positional_count = call.arguments.size() - call.argument_names.size();
  ast::ExpressionList arguments(
      call.arguments.begin(),
      call.arguments.begin() + static_cast<std::ptrdiff_t>(positional_count));
  arguments.resize(kNames.size(),
                   ast::make_expression(ast::Literal{ast::Literal::Kind::kInteger, "0"}));
  for (std::size_t index = 0; index < call.argument_names.size(); ++index) {
    const auto position = static_cast<std::size_t>(
        std::ranges::find(kNames, call.argument_names[index]) - kNames.begin());
    if (position < positional_count || position == kNames.size()) return;
    arguments[position] = call.arguments[positional_count + index];
  }
  call.arguments = std::move(arguments);
  call.argument_names.clear();
}

// PostgreSQL prints the path of these functions as an array, also in dumps.
void expand_variadic_array(ast::FunctionCall& call) {
  const ast::ExpressionPtr last_argument = call.arguments.back();
  const auto* array = std::get_if<ast::ArrayConstructor>(&last_argument->node);
  call.is_variadic = array == nullptr || array->elements.empty() || call.arguments.size() != 2 ||
                     !call.argument_names.empty() ||
                     call.name.find("_extract_path") == std::string::npos;
  if (call.is_variadic) return;
  call.arguments.pop_back();
  call.arguments.insert(call.arguments.end(), array->elements.begin(), array->elements.end());
}

}  // namespace

ast::ExpressionPtr Converter::convert_expression(const void* node) {
  if (node == nullptr) return nullptr;
  const DepthGuard guard(*this);
  const auto make_node = [this](auto converted, int raw_location) {
    return ast::make_expression(std::move(converted), convert_location(raw_location));
  };
  switch (get_tag(node)) {
    case T_A_Const: {
      const auto& constant = cast_node<A_Const>(node);
      if (constant.isnull || constant.val.node.type != T_BitString)
        return make_node(convert_literal(constant), constant.location);
      return make_node(
          ast::Cast{make_node(convert_literal(constant), ast::kNoLocation), {.name = "bit"}},
          constant.location);
    }
    case T_ParamRef: {
      const auto& parameter = cast_node<ParamRef>(node);
      if (parameter.number < 1 || parameter.number > kMaxParameterNumber) {
        throw_error_at(parameter.location, sqlstate::kUndefinedParameter,
                       "there is no parameter $" + std::to_string(parameter.number));
      }
      parameter_count_ = std::max(parameter_count_, parameter.number);
      return make_node(ast::Parameter{parameter.number}, parameter.location);
    }
    case T_ColumnRef: {
      const auto& column = cast_node<ColumnRef>(node);
      return make_node(convert_column_reference(column), column.location);
    }
    case T_A_Expr:
      return convert_operator(cast_node<A_Expr>(node));
    case T_BoolExpr:
      return convert_boolean_operation(cast_node<BoolExpr>(node));
    case T_NullTest: {
      const auto& test = cast_node<NullTest>(node);
      return make_node(ast::ValueTest{ast::ValueTest::Kind::kNull, test.nulltesttype == IS_NOT_NULL,
                                      convert_expression(test.arg)},
                       test.location);
    }
    case T_BooleanTest: {
      const auto& test = cast_node<BooleanTest>(node);
      return make_node(convert_boolean_test(test.booltesttype, convert_expression(test.arg)),
                       test.location);
    }
    case T_SubLink:
      return convert_subquery(cast_node<SubLink>(node));
    case T_FuncCall:
      return convert_function_call(cast_node<FuncCall>(node));
    case T_SQLValueFunction: {
      const auto& function = cast_node<SQLValueFunction>(node);
      return make_node(convert_keyword_function(function), function.location);
    }
    case T_CoalesceExpr: {
      const auto& call = cast_node<CoalesceExpr>(node);
      return make_node(ast::ConditionalFunction{ast::ConditionalFunction::Kind::kCoalesce,
                                                convert_expressions(call.args)},
                       call.location);
    }
    case T_MinMaxExpr: {
      using Kind = ast::ConditionalFunction::Kind;
      const auto& call = cast_node<MinMaxExpr>(node);
      const Kind kind = call.op == IS_GREATEST ? Kind::kGreatest : Kind::kLeast;
      return make_node(ast::ConditionalFunction{kind, convert_expressions(call.args)},
                       call.location);
    }
    case T_CaseExpr:
      return convert_case(cast_node<CaseExpr>(node));
    case T_TypeCast: {
      const auto& cast = cast_node<TypeCast>(node);
      // Unlike PostgreSQL's grammar, that of libpg_query accepts INTERVAL $1 MINUTE and DATE $1.
      // A type without a location is the grammar's own, as in SUBSTRING(text FOR $1).
      if (cast.location < 0 && cast.typeName->location >= 0 && cast.arg->type == T_ParamRef) {
        const auto& parameter = cast_node<ParamRef>(cast.arg);
        throw_error_at(parameter.location, sqlstate::kSyntaxError,
                       "syntax error at or near \"$" + std::to_string(parameter.number) + "\"");
      }
      return make_node(ast::Cast{convert_expression(cast.arg), convert_type_name(*cast.typeName)},
                       cast.location >= 0 ? cast.location : cast.typeName->location);
    }
    case T_CollateClause: {
      const auto& clause = cast_node<CollateClause>(node);
      return make_node(
          ast::Collate{convert_expression(clause.arg), convert_collation(clause.collname)},
          clause.location);
    }
    case T_A_ArrayExpr: {
      const auto& array = cast_node<A_ArrayExpr>(node);
      return make_node(ast::ArrayConstructor{convert_expressions(array.elements)}, array.location);
    }
    case T_RowExpr: {
      const auto& row = cast_node<RowExpr>(node);
      return make_node(ast::RowConstructor{convert_expressions(row.args)}, row.location);
    }
    case T_A_Indirection:
      return convert_indirection(cast_node<A_Indirection>(node));
    case T_SetToDefault:
      return make_node(ast::DefaultValue{}, cast_node<SetToDefault>(node).location);
    case T_NamedArgExpr:  // convert_function_call() takes the name.
      return convert_expression(cast_node<NamedArgExpr>(node).arg);
    case T_CurrentOfExpr:
      throw_unsupported("WHERE CURRENT OF");
    case T_GroupingFunc: {
      const auto& call = cast_node<GroupingFunc>(node);
      return make_node(
          ast::FunctionCall{.name = "grouping", .arguments = convert_expressions(call.args)},
          call.location);
    }
    case T_XmlExpr:
    case T_XmlSerialize:
      throw_unsupported("XML");
    default:
      throw_unsupported("expression node type " + std::to_string(get_tag(node)));
  }
}

ast::ExpressionList Converter::convert_expressions(const void* list) {
  ast::ExpressionList expressions;
  for (const Node* node : get_elements(list)) expressions.push_back(convert_expression(node));
  return expressions;
}

ast::ExpressionPtr Converter::convert_operator(const A_Expr& expression) {
  const A_Expr_Kind kind = expression.kind;
  const ast::Location location = convert_location(expression.location);
  std::string name = get_operator_name(expression.name);
  ast::ExpressionPtr left = convert_expression(expression.lexpr);
  switch (kind) {
    case AEXPR_OP:
    case AEXPR_LIKE:
    case AEXPR_ILIKE:
    case AEXPR_SIMILAR:
      return ast::make_expression(
          ast::OperatorCall{std::move(name), std::move(left), convert_expression(expression.rexpr),
                            make_relation_name(get_strings(expression.name)).schema},
          location);
    case AEXPR_OP_ANY:
    case AEXPR_OP_ALL:
      return ast::make_expression(
          ast::ArrayComparison{get_qualified_operator_name(expression.name), kind == AEXPR_OP_ALL,
                               std::move(left), convert_expression(expression.rexpr)},
          location);
    case AEXPR_DISTINCT:
    case AEXPR_NOT_DISTINCT:
      return ast::make_expression(ast::DistinctTest{kind == AEXPR_NOT_DISTINCT, std::move(left),
                                                    convert_expression(expression.rexpr)},
                                  location);
    case AEXPR_NULLIF:
      return ast::make_expression(
          ast::ConditionalFunction{ast::ConditionalFunction::Kind::kNullIf,
                                   {std::move(left), convert_expression(expression.rexpr)}},
          location);
    case AEXPR_IN:
      return ast::make_expression(
          ast::InList{name == "<>", std::move(left), convert_expressions(expression.rexpr)},
          location);
    case AEXPR_BETWEEN:
    case AEXPR_NOT_BETWEEN:
    case AEXPR_BETWEEN_SYM:
    case AEXPR_NOT_BETWEEN_SYM: {
      const ast::ExpressionList bounds = convert_expressions(expression.rexpr);
      return ast::make_expression(
          ast::BetweenTest{
              .is_negated = kind == AEXPR_NOT_BETWEEN || kind == AEXPR_NOT_BETWEEN_SYM,
              .is_symmetric = kind == AEXPR_BETWEEN_SYM || kind == AEXPR_NOT_BETWEEN_SYM,
              .operand = std::move(left),
              .lower_bound = bounds[0],
              .upper_bound = bounds[1]},
          location);
    }
  }
  HOLDFAST_UNREACHABLE();
}

// Flattens without recursion, because query builders emit `a OR (b OR (c OR ...))`.
ast::ExpressionPtr Converter::convert_boolean_operation(const BoolExpr& expression) {
  using Kind = ast::BooleanOperation::Kind;
  ast::BooleanOperation operation{.kind = expression.boolop == AND_EXPR  ? Kind::kAnd
                                          : expression.boolop == OR_EXPR ? Kind::kOr
                                                                         : Kind::kNot};
  std::vector<const Node*> pending_operands;
  const auto push_operands = [&](const BoolExpr& parent) {
    const std::vector<const Node*> operands = get_elements(parent.args);
    pending_operands.insert(pending_operands.end(), operands.rbegin(), operands.rend());
  };
  push_operands(expression);
  while (!pending_operands.empty()) {
    const Node* operand = pending_operands.back();
    pending_operands.pop_back();
    if (operation.kind != Kind::kNot && operand->type == T_BoolExpr &&
        cast_node<BoolExpr>(operand).boolop == expression.boolop) {
      push_operands(cast_node<BoolExpr>(operand));
    } else {
      operation.operands.push_back(convert_expression(operand));
    }
  }
  return ast::make_expression(std::move(operation), convert_location(expression.location));
}

ast::ExpressionPtr Converter::convert_subquery(const SubLink& link) {
  using Kind = ast::Subquery::Kind;
  ast::Subquery subquery{.left = convert_expression(link.testexpr),
                         .query = convert_query(*link.subselect)};
  switch (link.subLinkType) {
    case EXISTS_SUBLINK:
      subquery.kind = Kind::kExists;
      break;
    case ARRAY_SUBLINK:
      subquery.kind = Kind::kArray;
      break;
    case ANY_SUBLINK:
    case ALL_SUBLINK:
      subquery.kind = link.subLinkType == ANY_SUBLINK ? Kind::kAny : Kind::kAll;
      subquery.operator_name =
          link.operName == nullptr ? "=" : get_qualified_operator_name(link.operName);
      break;
    default:
      subquery.kind = Kind::kScalar;
  }
  return ast::make_expression(std::move(subquery), convert_location(link.location));
}

ast::ExpressionPtr Converter::convert_function_call(const FuncCall& call) {
  const ast::RelationName name = make_relation_name(get_strings(call.funcname));
  ast::FunctionCall converted{.name = name.name,
                              .arguments = convert_expressions(call.args),
                              .is_star = call.agg_star,
                              .is_distinct = call.agg_distinct,
                              .order_by = convert_sort_items(call.agg_order),
                              .filter = convert_expression(call.agg_filter),
                              .has_special_syntax = call.funcformat == COERCE_SQL_SYNTAX,
                              .schema = name.schema};
  std::vector<std::string>& names = converted.argument_names;
  for (const Node* argument : get_elements(call.args)) {
    if (argument->type == T_NamedArgExpr) {
      names.emplace_back(cast_node<NamedArgExpr>(argument).name);
    } else if (!names.empty()) {
      throw_error_at(call.location, sqlstate::kSyntaxError,
                     "positional argument cannot follow named argument");
    }
  }
  if (std::set(names.begin(), names.end()).size() != names.size())
    throw_error_at(call.location, sqlstate::kSyntaxError, "argument name used more than once");
  if (!names.empty() && name.name == "make_interval") order_interval_arguments(converted);
  const bool is_ordered_set = is_ordered_set_aggregate(name.name);
  reject_feature_if(call.agg_within_group && (!is_ordered_set || converted.order_by.size() != 1),
                    "this use of WITHIN GROUP");
  if (call.agg_within_group) converted.arguments.push_back(converted.order_by[0].expression);
  if (call.func_variadic) expand_variadic_array(converted);
  converted.may_be_builtin =
      names.empty() && !converted.is_variadic && is_builtin_name(get_strings(call.funcname));
  if (call.over != nullptr) {
    // Hiding the named windows from the window's own expressions rules out a reference cycle.
    const std::vector<const WindowDef*> windows = std::exchange(named_windows_, {});
    converted.window = call.over->name != nullptr
                           ? convert_named_window(call.over->name, call.over->location, windows)
                           : convert_window(*call.over, windows);
    named_windows_ = windows;
  }
  return ast::make_expression(std::move(converted), convert_location(call.location));
}

// An entry of the WINDOW clause may refer only to earlier entries.
ast::Window Converter::convert_named_window(const std::string& name, int raw_location,
                                            std::span<const WindowDef* const> named_windows) {
  if (std::ranges::count(named_windows, name, get_window_name) > 1) {
    throw_error_at(raw_location, sqlstate::kWindowingError,
                   "window \"" + name + "\" is already defined");
  }
  for (std::size_t index = 0; index < named_windows.size(); ++index) {
    if (named_windows[index]->name == name) {
      return convert_window(*named_windows[index], named_windows.first(index));
    }
  }
  throw_error_at(raw_location, sqlstate::kUndefinedObject,
                 "window \"" + name + "\" does not exist");
}

ast::Window Converter::convert_window(const WindowDef& window,
                                      std::span<const WindowDef* const> named_windows) {
  const DepthGuard guard(*this);
  ast::Window converted;
  if (window.refname == nullptr) {
    converted.partition_by = convert_expressions(window.partitionClause);
  } else {
    converted = convert_named_window(window.refname, window.location, named_windows);
    if (window.partitionClause != nullptr ||
        (window.orderClause != nullptr && !converted.order_by.empty())) {
      throw_error_at(window.location, sqlstate::kWindowingError,
                     "cannot override PARTITION BY or ORDER BY clause of window \"" +
                         std::string(window.refname) + "\"");
    }
    const WindowDef* copied =
        *std::ranges::find(named_windows, std::string_view(window.refname), get_window_name);
    if ((copied->frameOptions & FRAMEOPTION_NONDEFAULT) != 0) {
      throw_error_at(window.location, sqlstate::kWindowingError,
                     "cannot copy window \"" + std::string(window.refname) +
                         "\" because it has a frame clause");
    }
  }
  converted.name = copy_string(window.name);
  if (window.orderClause != nullptr) converted.order_by = convert_sort_items(window.orderClause);

  using Unit = ast::WindowFrame::Unit;
  const int options = window.frameOptions;
  if ((options & FRAMEOPTION_GROUPS) != 0 && converted.order_by.empty()) {
    throw_error_at(window.location, sqlstate::kWindowingError,
                   "GROUPS mode requires an ORDER BY clause");
  }
  converted.frame = {
      .unit = (options & FRAMEOPTION_ROWS) != 0     ? Unit::kRows
              : (options & FRAMEOPTION_GROUPS) != 0 ? Unit::kGroups
                                                    : Unit::kRange,
      .start = {get_frame_bound_kind(options), convert_expression(window.startOffset)},
      .end = {get_frame_bound_kind(options >> 1), convert_expression(window.endOffset)}};
  if ((options & FRAMEOPTION_EXCLUDE_CURRENT_ROW) != 0)
    converted.frame.exclusion = ast::FrameExclusion::kCurrentRow;
  if ((options & FRAMEOPTION_EXCLUDE_GROUP) != 0)
    converted.frame.exclusion = ast::FrameExclusion::kGroup;
  if ((options & FRAMEOPTION_EXCLUDE_TIES) != 0)
    converted.frame.exclusion = ast::FrameExclusion::kTies;
  return converted;
}

ast::ExpressionPtr Converter::convert_case(const CaseExpr& expression) {
  ast::Case converted{.operand = convert_expression(expression.arg)};
  for (const CaseWhen* branch : get_elements<CaseWhen>(expression.args)) {
    converted.branches.push_back(
        {convert_expression(branch->expr), convert_expression(branch->result)});
  }
  converted.default_result = convert_expression(expression.defresult);
  return ast::make_expression(std::move(converted), convert_location(expression.location));
}

ast::ExpressionPtr Converter::convert_indirection(const A_Indirection& indirection) {
  const std::vector<const Node*> steps = get_elements(indirection.indirection);
  constexpr std::size_t kMaxSubscriptCount = 6;
  if (steps.size() > kMaxSubscriptCount) {
    throw_sql_error(sqlstate::kProgramLimitExceeded, "number of subscripts (" +
                                                         std::to_string(steps.size()) +
                                                         ") exceeds the maximum allowed (" +
                                                         std::to_string(kMaxSubscriptCount) + ")");
  }
  ast::ExpressionPtr result = convert_expression(indirection.arg);
  for (const Node* step : steps) {
    if (step->type != T_A_Indices) {
      const char* name = step->type == T_A_Star ? "" : cast_node<String>(step).sval;
      result = ast::make_expression(ast::FieldSelection{result, name}, result->location);
      continue;
    }
    const auto& indices = cast_node<A_Indices>(step);
    result = ast::make_expression(
        ast::Subscript{
            result, indices.is_slice, convert_expression(indices.lidx),
            convert_expression(indices.uidx),
            step != steps.front() && std::holds_alternative<ast::Subscript>(result->node)},
        result->location);
  }
  return result;
}

ast::TypeName Converter::convert_type_name(const TypeName& type) const {
  reject_feature_if(type.setof || type.pct_type, "SETOF or %TYPE");
  const ast::RelationName name = make_relation_name(get_strings(type.names));
  ast::TypeName converted{.name = name.name,
                          .is_array = type.arrayBounds != nullptr,
                          .location = convert_location(type.location),
                          .schema = name.schema};
  for (const Node* modifier : get_elements(type.typmods)) {
    if (modifier->type != T_A_Const || cast_node<A_Const>(modifier).val.node.type != T_Integer) {
      throw_error_at(type.location, sqlstate::kSyntaxError,
                     "type modifiers must be integer constants");
    }
    converted.modifiers.push_back(cast_node<A_Const>(modifier).val.ival.ival);
  }
  return converted;
}

std::vector<ast::SortItem> Converter::convert_sort_items(const List* list) {
  std::vector<ast::SortItem> items;
  for (const SortBy* item : get_elements<SortBy>(list)) {
    SortByDir direction = item->sortby_dir;
    if (direction == SORTBY_USING) {
      const std::string name = get_operator_name(item->useOp);
      reject_feature_if(name != "<" && name != ">", "ORDER BY USING " + name);
      direction = name == "<" ? SORTBY_ASC : SORTBY_DESC;
    }
    items.push_back(make_sort_item(convert_expression(item->node), direction, item->sortby_nulls));
  }
  return items;
}

ast::SortItem Converter::make_sort_item(ast::ExpressionPtr expression, SortByDir direction,
                                        SortByNulls null_order) {
  const bool is_descending = direction == SORTBY_DESC;
  return {std::move(expression), is_descending,
          null_order == SORTBY_NULLS_DEFAULT ? is_descending : null_order == SORTBY_NULLS_FIRST};
}

std::string Converter::convert_collation(const List* names) {
  std::string name = get_builtin_name(names, "collation", sqlstate::kUndefinedObject);
  reject_feature_if(name != "default" && name != "C" && name != "POSIX" && name != "ucs_basic" &&
                        name != "pg_c_utf8",
                    "collation \"" + name + "\"");
  return name;
}

}  // namespace holdfast::sql::converter
