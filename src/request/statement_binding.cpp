#include "request/statement_binding.h"

#include <fmt/core.h>

#include "common/fiber.h"
#include "request/reply_writer.h"
#include "request/statement_scope.h"
#include "request/string_staging.h"
#include "request/transaction_block.h"
#include "session/setting_definitions.h"
#include "sql/catalog/enums.h"
#include "sql/catalog/standard_functions.h"
#include "sql/functions/large_values.h"
#include "sql/types/storage_encoding.h"
#include "sql/types/type_info.h"
#include "sql/types/utf8.h"

namespace holdfast {
namespace {

using postgres::BackendType;
using postgres::Format;
using Purpose = StatementScope::Purpose;

DescriptionPointer make_description(sql::StatementDescription description) {
  return std::make_shared<const sql::StatementDescription>(std::move(description));
}

bool has_same_name_and_type(const sql::ResultColumn& left, const sql::ResultColumn& right) {
  return left.type_id == right.type_id && left.type_modifier == right.type_modifier &&
         left.name == right.name;
}

}  // namespace

void StatementBinder::handle_parse(const postgres::Parse& parse) {
  sql::validate_utf8(parse.statement_name);
  sql::validate_utf8(parse.text);
  StatementSource source{.text = std::string(parse.text)};
  for (const std::uint32_t oid : parse.parameter_oids)
    source.parameter_types.emplace_back(sql::TypeId{oid});
  reject_if_failed(get_statement(source));
  store_statement(std::string(parse.statement_name), std::move(source));
  postgres::append_message(session_.reply.get_output(), BackendType::kParseComplete);
}

void StatementBinder::prepare_inner_statement(const std::string& name,
                                              const sql::Statement& statement) {
  store_statement(name, {.text = std::string(statement.get_text()),
                         .is_inner = true,
                         .statement = {statement.get_inner_statement()}});
}

void StatementBinder::store_statement(const std::string& name, StatementSource source) {
  if (!name.empty() && session_.statements.find(name) != nullptr) {
    throw_sql_error(sqlstate::kDuplicatePreparedStatement,
                    fmt::format("prepared statement \"{}\" already exists", name));
  }
  if (!name.empty())
    session_.check_new_object(session_.statements.get_slots().size(), "prepared statements");
  const DescriptionPointer description = describe_source(source);
  source.parameter_types = description->parameter_types;
  const std::optional<sql::Statement>& statement = get_statement(source);
  // The result of FETCH or EXECUTE depends on whichever object has the name when it runs.
  if (description->columns && statement->get_kind() != sql::StatementKind::kSessionCommand) {
    source.promised_columns = description->columns;
  }
  if (statement && statement->get_kind() != sql::StatementKind::kSessionCommand) {
    StatementScope scope(environment_, session_, Purpose::kDescription);
    sql::Statement resolved =
        environment_.sql.resolve_literals(*statement, source.parameter_types, scope.get_context());
    if (resolved.get_text() != statement->get_text()) {
      source.text = resolved.get_text();
      source.statement.value = std::move(resolved);
    }
  }
  stage_string(environment_, session_, source.text);
  session_.statements.edit(name) = environment_.statement_pool.intern_source(std::move(source));
}

sql::Value StatementBinder::parse_parameter(sql::TypeId type, postgres::FieldValue bytes,
                                            Format format) {
  if (!bytes) return {};
  const bool is_text = format == Format::kText;
  if (is_text) sql::validate_utf8(*bytes);
  if (sql::is_user_type(type)) {
    StatementScope scope(environment_, session_, Purpose::kDescription);
    return sql::parse_enum_input(type, *bytes,
                                 is_text ? sql::InputFormat::kText : sql::InputFormat::kBinary,
                                 scope.get_context());
  }
  if (!is_text || !sql::is_oid_alias_type(type)) {
    const WallTime time = session_.transaction->block_state == BlockState::kIdle
                              ? session_.progress->arrival_time
                              : session_.transaction->start_time;
    return sql::parse_input_value(environment_.scheduler, type, *bytes,
                                  is_text ? sql::InputFormat::kText : sql::InputFormat::kBinary,
                                  session_.get_settings().format.copy_with_time(time));
  }
  StatementScope scope(environment_, session_, Purpose::kDescription);
  return sql::get_function_registry().parse_object_name(type, *bytes, scope.get_context());
}

Portal StatementBinder::bind_prepared_statement(const postgres::Bind& bind) {
  sql::validate_utf8(bind.portal_name);
  Portal portal{.source = get_prepared_statement(bind.statement_name),
                .result_formats = bind.result_formats};
  if (!get_statement(*portal.source)) TransactionBlock(environment_, session_).reject_if_failed();
  reject_if_failed(get_statement(*portal.source));
  const std::vector<sql::TypeId>& types = portal.source->parameter_types;
  if (bind.parameters.size() != types.size()) {
    throw_sql_error(
        sqlstate::kProtocolViolation,
        fmt::format("bind message supplies {} parameters, but prepared statement \"{}\" "
                    "requires {}",
                    bind.parameters.size(), bind.statement_name, types.size()));
  }
  for (std::size_t index = 0; index < types.size(); ++index) {
    try {
      sql::append_stored_value(
          portal.parameters, parse_parameter(types[index], bind.parameters[index],
                                             postgres::get_format(bind.parameter_formats, index)));
    } catch (SqlException& exception) {
      exception.get_error().context = fmt::format("parameter ${}", index + 1);
      throw;
    }
  }
  claim_portal_name(bind.portal_name);
  postgres::append_message(session_.reply.get_output(), BackendType::kBindComplete);
  return portal;
}

Portal StatementBinder::bind_simple_statement(const sql::Statement& statement) {
  reject_if_failed(statement);
  claim_portal_name("");
  return {.source = std::make_shared<const StatementSource>(StatementSource{
              .text = std::string(statement.get_text()), .statement = {statement}})};
}

void StatementBinder::claim_portal_name(std::string_view name) {
  if (name.empty()) return session_.close_portal(name);
  if (session_.portals.find(name) != nullptr) {
    throw_sql_error(sqlstate::kDuplicateCursor, fmt::format("cursor \"{}\" already exists", name));
  }
  session_.check_new_object(session_.portals.get_slots().size(), "cursors");
}

Portal StatementBinder::resolve_execute_command(Portal portal) {
  const sql::Statement statement = *get_statement(*portal.source);
  const StatementPointer source =
      get_prepared_statement(find_command<sql::ExecuteCommand>(statement)->name);
  StatementScope scope(environment_, session_, Purpose::kDescription);
  const std::vector<std::optional<std::string>> arguments =
      environment_.sql.evaluate_arguments(statement, source->parameter_types, scope.get_context());
  std::string parameters;
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    sql::append_stored_value(parameters, parse_parameter(source->parameter_types[index],
                                                         arguments[index], Format::kBinary));
  }
  const std::optional<sql::Statement>& target = get_statement(*source);
  if (target && find_command<sql::ExecuteCommand>(*target) != nullptr) {
    throw_unsupported("EXECUTE of a prepared EXECUTE statement");
  }

  portal.source = source;
  portal.parameters = std::move(parameters);
  return portal;
}

void StatementBinder::handle_describe(const postgres::ObjectReference& object) {
  std::string& output = session_.reply.get_output();
  const bool is_portal = object.kind == postgres::ObjectKind::kPortal;
  const StatementSource& source =
      is_portal ? *get_portal(object.name, "portal").source : *get_prepared_statement(object.name);
  reject_if_failed(get_statement(source));
  if (is_portal) {
    append_result_description(output, *describe_portal(object.name),
                              get_portal(object.name).result_formats);
    return;
  }
  const DescriptionPointer description = describe_source(source);
  std::vector<std::uint32_t> oids;
  oids.reserve(source.parameter_types.size());
  for (const sql::TypeId type : source.parameter_types) oids.push_back(to_integer(type));
  postgres::append_parameter_description(output, oids);
  append_result_description(output, *description, {});
}

void StatementBinder::handle_close(const postgres::ObjectReference& object) {
  if (object.kind == postgres::ObjectKind::kPortal) {
    session_.close_portal(object.name);

  } else {
    session_.statements.erase(object.name);
  }
  postgres::append_message(session_.reply.get_output(), BackendType::kCloseComplete);
}

const std::optional<sql::Statement>& StatementBinder::get_statement(const StatementSource& source) {
  std::optional<sql::Statement>& statement = source.statement.value;
  if (statement) return statement;
  const std::vector<sql::Statement> script = environment_.sql.parse_script(source.text);
  if (script.size() > 1) {
    throw_sql_error(sqlstate::kSyntaxError,
                    "cannot insert multiple commands into a prepared statement");
  }
  // Another session may have set `statement` while parse_script() was suspended.
  if (!statement && !script.empty()) {
    statement = source.is_inner ? script[0].get_inner_statement() : script[0];
  }
  return statement;
}

DescriptionPointer StatementBinder::describe_source(const StatementSource& source) {
  // FETCH and EXECUTE can name each other.
  check_stack_depth();
  const std::optional<sql::Statement>& statement = get_statement(source);
  if (!statement) return make_description({.parameter_types = source.parameter_types});
  if (statement->get_kind() == sql::StatementKind::kSessionCommand) {
    return describe_command(*statement, source.parameter_types);
  }
  StatementScope scope(environment_, session_, Purpose::kDescription);
  DescriptionPointer description =
      environment_.sql.describe_statement(*statement, source.parameter_types, scope.get_context());
  check_result_columns(source, *description);
  return description;
}

DescriptionPointer StatementBinder::describe_command(
    const sql::Statement& statement, const std::vector<sql::TypeId>& parameter_types) {
  sql::StatementDescription description{.parameter_types = parameter_types};
  if (find_command<sql::DeclareCursorCommand>(statement) != nullptr) {
    description.parameter_types = describe_source({.parameter_types = parameter_types,
                                                   .statement = {statement.get_inner_statement()}})
                                      ->parameter_types;
  } else if (const auto* show = find_command<sql::ShowCommand>(statement)) {
    description.columns = describe_show_command(*show)->columns;
  } else if (const auto* fetch = find_command<sql::FetchCommand>(statement)) {
    if (!fetch->is_move && session_.portals.find(fetch->name) != nullptr) {
      description.columns = describe_portal(fetch->name)->columns;
    }
  } else if (const auto* execute = find_command<sql::ExecuteCommand>(statement)) {
    if (const StatementPointer* source = session_.statements.find(execute->name)) {
      description.columns = describe_source(**source)->columns;
    }
  }
  return make_description(std::move(description));
}

DescriptionPointer StatementBinder::describe_portal(std::string_view name) {
  const StatementSource& source = *get_portal(name).source;
  const PortalPosition* position = session_.portal_positions.find(name);
  if (position != nullptr && position->stored_rows) {
    return describe_stored_rows(*position->stored_rows);
  }
  if (position == nullptr || !position->view) return describe_source(source);
  const sql::Statement& statement = *get_statement(source);
  StatementScope scope(environment_, session_, *position->view);
  return environment_.sql.describe_statement(statement, source.parameter_types,
                                             scope.get_context());
}

const StatementPointer& StatementBinder::get_prepared_statement(std::string_view name) const {
  if (const StatementPointer* source = session_.statements.find(name)) return *source;
  sql::validate_utf8(name);
  throw_sql_error(sqlstate::kInvalidSqlStatementName,
                  name.empty() ? "unnamed prepared statement does not exist"
                               : fmt::format("prepared statement \"{}\" does not exist", name));
}

const Portal& StatementBinder::get_portal(std::string_view name, std::string_view noun) const {
  if (const Portal* portal = session_.portals.find(name)) return *portal;
  sql::validate_utf8(name);
  throw_sql_error(sqlstate::kInvalidCursorName,
                  fmt::format("{} \"{}\" does not exist", noun, name));
}

void StatementBinder::reject_if_failed(const std::optional<sql::Statement>& statement) {
  if (session_.transaction->block_state != BlockState::kFailed || !statement) return;
  const auto* savepoint = find_command<sql::SavepointCommand>(*statement);
  if (find_command<sql::CommitCommand>(*statement) == nullptr &&
      find_command<sql::RollbackCommand>(*statement) == nullptr &&
      (savepoint == nullptr || savepoint->action != sql::SavepointCommand::Action::kRollback)) {
    TransactionBlock(environment_, session_).reject_if_failed();
  }
}

void check_result_columns(const StatementSource& source,
                          const sql::StatementDescription& description) {
  if (!source.promised_columns ||
      (description.columns && std::ranges::equal(*source.promised_columns, *description.columns,
                                                 has_same_name_and_type))) {
    return;
  }
  // Drivers prepare the statement again when they see this routine name.
  throw SqlException({.sqlstate = sqlstate::kFeatureNotSupported,
                      .message = "cached plan must not change result type",
                      .routine = "RevalidateCachedQuery"});
}

std::vector<sql::Value> decode_stored_values(std::string_view bytes) {
  std::vector<sql::Value> values;
  values.reserve(std::min<std::size_t>(bytes.size(), 16));
  while (!bytes.empty()) sql::read_stored_value(bytes, values.emplace_back());
  return values;
}

DescriptionPointer describe_stored_rows(const StoredRows& rows) {
  if (rows.copy_format) return make_description({.copy_format = rows.copy_format});
  return make_description({.columns = rows.columns});
}

DescriptionPointer describe_show_command(const sql::ShowCommand& command) {
  constexpr sql::TypeId kText = sql::TypeId::kText;
  if (command.name == "all") {
    return make_description(
        {.columns = {{{"name", kText}, {"setting", kText}, {"description", kText}}}});
  }
  const SettingDefinition* definition = find_setting_definition(command.name);
  const sql::ResultColumn column{
      definition != nullptr ? std::string(definition->name) : command.name, kText};
  return make_description({.columns = std::vector{column}});
}

}  // namespace holdfast
