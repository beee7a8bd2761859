// Converts the statements about functions and procedures.

#include <absl/strings/numbers.h>

#include <set>

#include "sql/parser/converter/converter.h"

namespace holdfast::sql::converter {
namespace {

bool is_routine_type(ObjectType type) {
  return type == OBJECT_FUNCTION || type == OBJECT_PROCEDURE || type == OBJECT_ROUTINE ||
         type == OBJECT_AGGREGATE || type == OBJECT_OPERATOR;
}

std::optional<RoutineKind> get_routine_kind(ObjectType type) {
  if (type == OBJECT_ROUTINE) return std::nullopt;
  if (type == OBJECT_AGGREGATE) return RoutineKind::kAggregate;
  if (type == OBJECT_OPERATOR) return RoutineKind::kOperator;
  return type == OBJECT_PROCEDURE ? RoutineKind::kProcedure : RoutineKind::kFunction;
}

const char* get_alter_tag(ObjectType type) {
  if (type == OBJECT_ROUTINE) return "ALTER ROUTINE";
  if (type == OBJECT_AGGREGATE) return "ALTER AGGREGATE";
  if (type == OBJECT_OPERATOR) return "ALTER OPERATOR";
  return type == OBJECT_PROCEDURE ? "ALTER PROCEDURE" : "ALTER FUNCTION";
}

const char* get_drop_tag(ObjectType type) {
  if (type == OBJECT_ROUTINE) return "DROP ROUTINE";
  if (type == OBJECT_AGGREGATE) return "DROP AGGREGATE";
  if (type == OBJECT_OPERATOR) return "DROP OPERATOR";
  return type == OBJECT_PROCEDURE ? "DROP PROCEDURE" : "DROP FUNCTION";
}

RoutineLanguage parse_language(const std::string& name) {
  if (name == "sql") return RoutineLanguage::kSql;
  if (name == "plpgsql") return RoutineLanguage::kPlpgsql;
  reject_feature_if(name == "c" || name == "internal", "language \"" + name + "\"");
  throw_sql_error(sqlstate::kUndefinedObject, "language \"" + name + "\" does not exist");
}

Volatility parse_volatility(const std::string& text) {
  if (text == "immutable") return Volatility::kImmutable;
  return text == "stable" ? Volatility::kStable : Volatility::kVolatile;
}

ParallelSafety parse_parallel_safety(const std::string& text) {
  if (text == "safe" || text == "restricted" || text == "unsafe")
    return static_cast<ParallelSafety>(text.front());
  throw_sql_error(sqlstate::kSyntaxError,
                  "parameter \"parallel\" must be SAFE, RESTRICTED, or UNSAFE");
}

std::string check_estimate(std::string text) {
  if (float number = 0; absl::SimpleAtof(text, &number) && number > 0 && std::isfinite(number))
    return text;
  throw_sql_error(sqlstate::kInvalidParameterValue, "COST and ROWS must be positive");
}

// Ignores LANGUAGE and AS.
ast::RoutineOptions convert_options(const List* list) {
  ast::RoutineOptions options;
  std::set<std::string_view> names;
  for (const DefElem* option : get_elements<DefElem>(list)) {
    const std::string_view name = option->defname;
    if (name == "set") {
      const auto& assignment = cast_node<VariableSetStmt>(option->arg);
      const bool is_from_current = assignment.kind == VAR_SET_CURRENT;
      reject_feature_if(assignment.kind == VAR_SET_MULTI, "this SET clause");
      const SetCommand command =
          is_from_current ? SetCommand{assignment.name} : convert_assignment(assignment);
      options.settings.push_back({command.name, command.value, is_from_current});
      continue;
    }
    if (!names.insert(name).second)
      throw_sql_error(sqlstate::kSyntaxError, "conflicting or redundant options");
    reject_feature_if(name == "window" || name == "transform" || name == "support",
                      "WINDOW, TRANSFORM or SUPPORT for a function");
    if (name == "volatility") options.volatility = parse_volatility(get_option_text(*option));
    if (name == "strict") options.is_strict = get_option_flag(*option);
    if (name == "security") options.is_security_definer = get_option_flag(*option);
    if (name == "leakproof") options.is_leakproof = get_option_flag(*option);
    if (name == "parallel")
      options.parallel_safety = parse_parallel_safety(get_option_text(*option));
    if (name == "cost") options.cost = check_estimate(get_option_text(*option));
    if (name == "rows") options.row_estimate = check_estimate(get_option_text(*option));
  }
  return options;
}

ast::DoBlock convert_do_block(const DoStmt& statement) {
  ast::DoBlock block;
  for (const DefElem* option : get_elements<DefElem>(statement.args)) {
    const std::string text = get_option_text(*option);
    if (std::string_view(option->defname) == "as") {
      block.body = text;
    } else {
      reject_feature_if(parse_language(text) != RoutineLanguage::kPlpgsql,
                        "DO in language \"" + text + "\"");
    }
  }
  return block;
}

}  // namespace

std::optional<Converter::StatementNode> Converter::convert_routine_statement(const Node& node) {
  if (auto change = convert_event_trigger_statement(node))
    return ast::DdlStatement(std::move(*change));
  switch (node.type) {
    case T_DefineStmt:
      if (!is_routine_type(cast_node<DefineStmt>(&node).kind)) return std::nullopt;
      return ast::DdlStatement(convert_aggregate_or_operator(cast_node<DefineStmt>(&node)));
    case T_DoStmt:
      return convert_do_block(cast_node<DoStmt>(&node));
    case T_CallStmt:
      return convert_call(cast_node<CallStmt>(&node));
    case T_CreateFunctionStmt:
      return ast::DdlStatement(convert_create_routine(cast_node<CreateFunctionStmt>(&node)));
    case T_DropStmt: {
      const auto& statement = cast_node<DropStmt>(&node);
      if (!is_routine_type(statement.removeType)) return std::nullopt;
      ast::DropRoutine drop{get_drop_tag(statement.removeType),
                            {},
                            statement.missing_ok,
                            statement.behavior == DROP_CASCADE};
      for (const Node* name : get_elements(statement.objects))
        drop.names.push_back(convert_routine_name(name, statement.removeType));
      return ast::DdlStatement(std::move(drop));
    }
    default:
      if (auto alter = convert_alter_routine(node)) return ast::DdlStatement(std::move(*alter));
      return std::nullopt;
  }
}

std::optional<ast::AlterRoutine> Converter::convert_alter_routine(const Node& node) const {
  std::optional<ast::AlterRoutine> alter;
  const auto names_routine = [&](const void* object, ObjectType type) {
    if (is_routine_type(type)) alter = {get_alter_tag(type), convert_routine_name(object, type)};
    return alter.has_value();
  };
  if (node.type == T_AlterFunctionStmt) {
    const auto& statement = cast_node<AlterFunctionStmt>(&node);
    if (names_routine(statement.func, statement.objtype))
      alter->options = convert_options(statement.actions);
  } else if (node.type == T_RenameStmt) {
    const auto& statement = cast_node<RenameStmt>(&node);
    if (names_routine(statement.object, statement.renameType))
      alter->new_name.name = statement.newname;
  } else if (node.type == T_AlterObjectSchemaStmt) {
    const auto& statement = cast_node<AlterObjectSchemaStmt>(&node);
    if (names_routine(statement.object, statement.objectType))
      alter->new_name.schema = statement.newschema;
  } else if (node.type == T_AlterOwnerStmt) {
    const auto& statement = cast_node<AlterOwnerStmt>(&node);
    if (names_routine(statement.object, statement.objectType))
      alter->new_owners = {convert_role_name(*statement.newowner)};
  } else if (node.type == T_CommentStmt) {
    const auto& statement = cast_node<CommentStmt>(&node);
    if (names_routine(statement.object, statement.objtype)) {
      alter->command_tag = "COMMENT";
      alter->comment = copy_string(statement.comment);
    }
  }
  return alter;
}

ast::CreateRoutine Converter::convert_create_routine(const CreateFunctionStmt& statement) {
  ast::CreateRoutine routine{
      .command_tag = statement.is_procedure ? "CREATE PROCEDURE" : "CREATE FUNCTION",
      .name = make_relation_name(get_strings(statement.funcname)),
      .kind = statement.is_procedure ? RoutineKind::kProcedure : RoutineKind::kFunction,
      .is_replace = statement.replace,
      .options = convert_options(statement.options)};
  convert_parameters(statement.parameters, routine);
  if (statement.returnType != nullptr) {
    routine.result_type = convert_routine_type(*statement.returnType);
    routine.returns_set = statement.returnType->setof;
  }
  std::vector<std::string> bodies;
  for (const DefElem* option : get_elements<DefElem>(statement.options)) {
    const std::string_view name = option->defname;
    if (name == "language") routine.language = parse_language(get_option_text(*option));
    if (name == "as") bodies = get_strings(option->arg);
  }
  if (statement.sql_body != nullptr) {
    if (!bodies.empty() || routine.language == RoutineLanguage::kPlpgsql)
      throw_sql_error(sqlstate::kInvalidFunctionDefinition,
                      "BEGIN ATOMIC and RETURN need LANGUAGE sql, and exclude AS");
    convert_stored_body(*statement.sql_body, routine);
    return routine;
  }
  if (routine.language == RoutineLanguage::kInternal)
    throw_sql_error(sqlstate::kInvalidFunctionDefinition, "no language specified");
  if (bodies.size() != 1)
    throw_sql_error(sqlstate::kInvalidFunctionDefinition, "a function needs exactly one AS item");
  routine.body = std::move(bodies.front());
  return routine;
}

void Converter::convert_parameters(const List* parameters, ast::CreateRoutine& routine) {
  for (const FunctionParameter* parameter : get_elements<FunctionParameter>(parameters)) {
    routine.parameters.push_back(
        {copy_string(parameter->name), convert_routine_type(*parameter->argType),
         parameter->mode == FUNC_PARAM_DEFAULT ? ParameterMode::kIn
                                               : static_cast<ParameterMode>(parameter->mode),
         convert_expression(parameter->defexpr)});
  }
}

void Converter::convert_stored_body(const Node& body, ast::CreateRoutine& routine) {
  routine.language = RoutineLanguage::kSql;
  routine.body_form = body.type == T_ReturnStmt ? BodyForm::kReturn : BodyForm::kBeginAtomic;
  if (routine.body_form == BodyForm::kReturn) {
    const ast::Select select{
        .items = {{convert_expression(cast_node<ReturnStmt>(&body).returnval)}}};
    routine.statements.push_back(std::make_shared<const ast::Query>(ast::Query{.body = select}));
  } else {
    for (const Node* statement : get_elements(get_elements<List>(&body).front()))
      routine.statements.push_back(convert_query(*statement));
  }
  // These two describe the statement itself.
  parameter_count_ = 0;
  has_write_or_lock_ = false;
}

ast::CreateRoutine Converter::convert_aggregate_or_operator(const DefineStmt& statement) {
  // They only let PostgreSQL compute the same result faster.
  constexpr auto kHints = std::to_array<std::string_view>(
      {"combinefunc", "commutator", "deserialfunc", "finalfunc_modify", "hashes", "join", "merges",
       "mfinalfunc", "minitcond", "minvfunc", "msfunc", "msspace", "mstype", "negator", "restrict",
       "serialfunc", "sortop", "sspace"});
  const bool is_operator = statement.kind == OBJECT_OPERATOR;
  ast::CreateRoutine routine{.command_tag = is_operator ? "CREATE OPERATOR" : "CREATE AGGREGATE",
                             .name = make_relation_name(get_strings(statement.defnames)),
                             .kind = *get_routine_kind(statement.kind),
                             .is_replace = statement.replace,
                             .language = RoutineLanguage::kSql};
  if (const std::vector<const Node*> arguments = get_elements(statement.args); !arguments.empty()) {
    reject_feature_if(cast_node<Integer>(arguments[1]).ival >= 0, "an ordered-set aggregate");
    if (arguments[0] != nullptr) convert_parameters(&cast_node<List>(arguments[0]), routine);
  }
  for (const DefElem* option : get_elements<DefElem>(statement.definition)) {
    const std::string name = option->defname;
    const auto get_name = [&] {
      if (option->arg != nullptr && option->arg->type == T_TypeName)
        return convert_type_name(cast_node<TypeName>(option->arg));
      return ast::TypeName{get_option_text(*option)};
    };
    if (name == "function" || name == "procedure" || name == "sfunc") {
      routine.function = {get_name().schema, get_name().name};
    } else if (name == "finalfunc") {
      routine.final_function = {get_name().schema, get_name().name};
    } else if (name == "leftarg" || name == "rightarg" || name == "basetype") {
      routine.parameters.insert(
          name == "leftarg" ? routine.parameters.begin() : routine.parameters.end(),
          {.type = {get_name()}});
    } else if (name == "stype") {
      routine.state_type = {get_name()};
    } else if (name == "initcond") {
      routine.initial_state = get_option_text(*option);
    } else if (name == "parallel") {
      routine.options.parallel_safety = parse_parallel_safety(get_name().name);
    } else {
      reject_feature_if(std::ranges::count(kHints, name) == 0,
                        "the option " + name + " of " + routine.command_tag);
    }
  }
  return routine;
}

ast::CallProcedure Converter::convert_call(const CallStmt& statement) {
  const ast::ExpressionPtr expression = convert_function_call(*statement.funccall);
  auto call = std::get<ast::FunctionCall>(expression->node);
  call.is_procedure = true;
  call.may_be_builtin = false;
  const ast::FromItem item{
      ast::FunctionTable{ast::make_expression(std::move(call), expression->location)}};
  const ast::Select select{.items = {{ast::make_expression(ast::ColumnReference{.is_star = true})}},
                           .from = {std::make_shared<const ast::FromItem>(item)}};
  return {std::make_shared<const ast::Query>(ast::Query{.body = select})};
}

ast::RoutineType Converter::convert_routine_type(const TypeName& type) const {
  if (type.pct_type) return {.column_names = get_strings(type.names)};
  TypeName element_type = type;
  element_type.setof = false;
  return {convert_type_name(element_type)};
}

ast::RoutineName Converter::convert_routine_name(const void* node, ObjectType type) const {
  const auto& object = cast_node<ObjectWithArgs>(node);
  ast::RoutineName name{.name = make_relation_name(get_strings(object.objname)),
                        .kind = get_routine_kind(type)};
  if (!object.args_unspecified) name.input_types.emplace();
  for (const TypeName* argument : get_elements<TypeName>(object.objargs)) {
    // The left operand of a prefix operator is NONE.
    if (argument != nullptr) name.input_types->push_back(convert_routine_type(*argument));
  }
  return name;
}

bool Converter::convert_routine_grant(const GrantStmt& statement, ast::Grant& grant) const {
  if (!is_routine_type(statement.objtype)) return false;
  for (const AccessPriv* privilege : get_elements<AccessPriv>(statement.privileges)) {
    if (copy_string(privilege->priv_name) == "execute" && privilege->cols == nullptr) continue;
    throw_sql_error(sqlstate::kInvalidGrantOperation, "invalid privilege type for a routine");
  }
  grant.target = ast::Grant::Target::kRoutines;
  grant.routine_kind = get_routine_kind(statement.objtype);
  if (statement.targtype == ACL_TARGET_ALL_IN_SCHEMA) {
    grant.container_names = get_strings(statement.objects);
    return true;
  }
  for (const Node* name : get_elements(statement.objects))
    grant.routines.push_back(convert_routine_name(name, statement.objtype));
  return true;
}

}  // namespace holdfast::sql::converter
