#include "request/statement_binding.h"

#include <fmt/core.h>

#include "common/fiber.h"
#include "request/portable_state.h"
#include "request/reply_writer.h"
#include "request/statement_scope.h"
#include "request/string_staging.h"
#include "request/transaction_block.h"
#include "session/setting_definitions.h"
#include "sql/cache/statement_cache.h"
#include "sql/catalog/standard_functions.h"
#include "sql/catalog/user_types.h"
#include "sql/functions/large_values.h"
#include "sql/resolver/binding_context.h"
#include "sql/types/storage_encoding.h"
#include "sql/types/type_info.h"
#include "sql/types/type_modifier.h"
#include "sql/types/type_oid.h"
#include "sql/types/utf8.h"

namespace holdfast {
namespace {

bool has_only_literal_arguments(const sql::Statement& execute) {
  namespace ast = sql::ast;
  return std::ranges::all_of(
      std::get<ast::SessionStatement>(execute.get_data().shape->syntax.node).arguments,
      [](const ast::ExpressionPtr& argument) {
        const auto* cast = std::get_if<ast::Cast>(&argument->node);
        const auto* literal =
            std::get_if<ast::Literal>(&(cast != nullptr ? cast->operand : argument)->node);
        // The cast of any other literal may be a declared one.
        return literal != nullptr &&
               (cast == nullptr || literal->kind == ast::Literal::Kind::kString);
      });
}

// See StatementSource::reported_types. `requested_types` are those of the Parse message.
std::vector<sql::TypeId> list_reported_types(const StatementSource& source,
                                             std::span<const sql::TypeId> requested_types,
                                             const sql::ExecutionContext& context) {
  sql::CatalogReader catalog(context);
  std::vector<sql::TypeId> types = source.parameter_types;
  for (std::size_t index = 0; index < types.size(); ++index) {
    if (index >= requested_types.size() || requested_types[index] != types[index])
      types[index] = sql::resolve_declared_type(types[index], catalog).type_id;
  }
  if (types == source.parameter_types) types.clear();
  return types;
}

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

bool is_query(const std::optional<sql::Statement>& statement) {
  return statement && statement->get_kind() != sql::StatementKind::kSessionCommand;
}

bool is_rollback(const sql::Statement& statement) {
  const auto* savepoint = find_command<sql::SavepointCommand>(statement);
  return find_command<sql::RollbackCommand>(statement) != nullptr ||
         (savepoint != nullptr && savepoint->action == sql::SavepointCommand::Action::kRollback);
}

bool frees_memory(const sql::Statement& statement) {
  return is_rollback(statement) || find_command<sql::CommitCommand>(statement) != nullptr ||
         find_command<sql::FinishPreparedCommand>(statement) != nullptr ||
         find_command<sql::CloseCursorCommand>(statement) != nullptr ||
         find_command<sql::DeallocateCommand>(statement) != nullptr ||
         find_command<sql::DiscardCommand>(statement) != nullptr;
}

}  // namespace

void StatementBinder::handle_parse(const postgres::Parse& parse, StatementUse use) {
  sql::validate_utf8(parse.statement_name);
  sql::validate_utf8(parse.text);
  StatementSource source{.text = std::string(parse.text)};
  for (const std::uint32_t oid : parse.parameter_oids)
    source.parameter_types.emplace_back(sql::get_type_by_oid(oid));
  reject_if_failed(get_statement(source));
  store_statement(std::string(parse.statement_name), std::move(source), use);
  postgres::append_message(session_.reply.get_output(), BackendType::kParseComplete);
}

void StatementBinder::prepare_inner_statement(const std::string& name,
                                              const sql::Statement& statement) {
  store_statement(name,
                  {.text = std::string(statement.get_text()),
                   .is_inner = true,
                   .statement = {statement.get_inner_statement()}},
                  StatementUse::kBeforeOtherMessages);
}

void StatementBinder::store_statement(const std::string& name, StatementSource source,
                                      StatementUse use) {
  if (!name.empty() && session_.statements.find(name) != nullptr) {
    throw_sql_error(sqlstate::kDuplicatePreparedStatement,
                    fmt::format("prepared statement \"{}\" already exists", name));
  }
  if (!name.empty())
    check_new_object(name, source, session_.statements.get_slots().size(), "prepared statements");
  const std::optional<sql::Statement>& statement = get_statement(source);
  const std::vector<sql::TypeId> requested_types = source.parameter_types;
  if (is_query(statement)) {
    // The result of FETCH or EXECUTE is not promised: it depends on whichever object has the name.
    source.promised_columns = analyze_query(*statement, source, use)->columns;
  } else if (statement && find_command<sql::DeclareCursorCommand>(*statement) != nullptr) {
    analyze_query(statement->get_inner_statement(), source, StatementUse::kBeforeOtherMessages);
    source.literal_analysis.reset();  // Each cursor gets its own.
  } else {
    source.parameter_types = describe_source(source)->parameter_types;
  }
  if (std::ranges::any_of(source.parameter_types, sql::is_row_type)) {
    StatementScope scope(environment_, session_, Purpose::kDescription);
    source.reported_types = list_reported_types(source, requested_types, scope.get_context());
  }
  set_statement(name, std::move(source));
}

void StatementBinder::set_statement(const std::string& name, StatementSource source) {
  stage_string(environment_, session_, source.text);
  session_.statements.edit(name) = environment_.statement_pool.intern_source(std::move(source));
  note_statement_change(name);
}

void StatementBinder::erase_statement(std::string_view name) {
  session_.statements.erase(name);
  note_statement_change(name);
}

void StatementBinder::note_statement_change(std::string_view name) {
  if (session_.distribution && !name.empty()) session_.routing.edit().is_profile_changed = true;
}

StatementPointer StatementBinder::intern_placeholder() {
  return environment_.statement_pool.intern_source({.text = "SELECT"});
}

DescriptionPointer StatementBinder::analyze_query(const sql::Statement& query,
                                                  StatementSource& source, StatementUse use) {
  const TransactionState& transaction = *session_.transaction;
  const bool is_first_read =
      !transaction.concurrency_mode && query.get_kind() == sql::StatementKind::kReadOnlyQuery;
  StatementScope scope(environment_, session_, Purpose::kDescription);
  sql::ExecutionContext& context = scope.get_context();
  context.is_sole_query = is_first_read && transaction.block_state == BlockState::kImplicit &&
                          use != StatementUse::kBeforeOtherMessages;
  if (!context.is_sole_query) scope.expect_locking_execution();
  sql::StatementAnalysis analysis =
      environment_.sql.analyze_statement(query, source.parameter_types, context);
  // Without locks, only the same snapshot shows the execution the same definitions.
  if (is_first_read && use == StatementUse::kBeforeSync &&
      (context.is_sole_query || !context.locks_read_tables)) {
    scope.fix_transaction_snapshot();
  }
  source.parameter_types = analysis.description->parameter_types;
  source.literal_analysis = scope.make_literal_analysis(analysis.literal_dependency_hash);
  source.key_parameter = analysis.key_parameter;
  return std::move(analysis.description);
}

StatementPointer StatementBinder::revalidate_statement(std::string_view name) {
  StatementPointer source = get_prepared_statement(name);
  const std::optional<LiteralAnalysis>& old_analysis = source->literal_analysis;
  // DDL can give any string literal a type whose input depends on the session.
  if ((!old_analysis && source->text.find('\'') == std::string::npos) ||
      !is_query(get_statement(*source))) {
    return source;
  }
  StatementScope scope(environment_, session_, Purpose::kDescription);
  scope.use_literal_analysis(*source);
  scope.get_context().is_sole_query = true;  // The execution takes the locks.
  const std::optional<std::uint64_t> hash =
      environment_.sql
          .analyze_statement(*get_statement(*source), source->parameter_types, scope.get_context())
          .literal_dependency_hash;
  if (hash == (old_analysis ? std::optional(old_analysis->dependency_hash) : std::nullopt))
    return source;
  replace_literal_analysis(std::string(name), scope.make_literal_analysis(hash));
  return get_prepared_statement(name);
}

void StatementBinder::replace_literal_analysis(const std::string& name,
                                               std::optional<LiteralAnalysis> analysis) {
  StatementSource source = *get_prepared_statement(name);
  source.literal_analysis = std::move(analysis);
  set_statement(name, std::move(source));
}

void StatementBinder::discard_literal_analyses() {
  for (const std::string& name : session_.statements.get_sorted_keys()) {
    if (get_prepared_statement(name)->literal_analysis)
      replace_literal_analysis(name, std::nullopt);
  }
}

void StatementBinder::check_new_object(std::string_view name, const StatementSource& source,
                                       std::size_t count, std::string_view description) {
  // Drivers also prepare the statements that end a lack of memory.
  constexpr std::size_t kMaxExemptSize = 256;
  const std::optional<sql::Statement>& statement = get_statement(source);
  if (statement && frees_memory(*statement) && name.size() + source.text.size() <= kMaxExemptSize) {
    Session::check_object_count(count, description);
  } else {
    session_.check_new_object(count, description);
    check_portable_growth(session_, source.text.size());
  }
}

sql::Value StatementBinder::parse_parameter(sql::TypeId type, postgres::FieldValue bytes,
                                            Format format) {
  if (!sql::has_row_elements(type)) return parse_base_value(type, bytes, format);
  const sql::ResolvedType domain = [&] {
    StatementScope scope(environment_, session_, Purpose::kDescription);
    sql::CatalogReader catalog(scope.get_context());
    return sql::resolve_declared_type(type, catalog);
  }();
  std::optional<sql::Value> value;
  if (bytes && format == Format::kText) {
    sql::validate_utf8(*bytes);
    value = sql::parse_by_modifier(domain.type_id, domain.type_modifier, *bytes);
  }
  if (!value) value = parse_base_value(domain.type_id, bytes, format);
  if (domain.domain_id == sql::kNoObject) return std::move(*value);
  value = sql::apply_type_modifier(domain.type_id, domain.type_modifier, *value);
  StatementScope scope(environment_, session_, Purpose::kDescription);
  scope.expect_locking_execution();  // A constraint may call a routine that locks rows.
  sql::check_domain_value(domain.domain_id, *value, scope.get_context());
  return std::move(*value);
}

sql::Value StatementBinder::parse_base_value(sql::TypeId type, postgres::FieldValue bytes,
                                             Format format) {
  if (!bytes) return {};
  const bool is_text = format == Format::kText;
  if (is_text) sql::validate_utf8(*bytes);
  if (sql::is_user_type(type)) {
    StatementScope scope(environment_, session_, Purpose::kDescription);
    return sql::parse_user_type_input(type, *bytes,
                                      is_text ? sql::InputFormat::kText : sql::InputFormat::kBinary,
                                      scope.get_context());
  }
  if (!is_text || !sql::has_object_names(type)) {
    return sql::parse_input_value(
        environment_.scheduler, type, *bytes,
        is_text ? sql::InputFormat::kText : sql::InputFormat::kBinary,
        session_.get_settings().format.copy_with_time(session_.transaction->start_time));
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
  portal.source = revalidate_statement(bind.statement_name);
  claim_portal_name(bind.portal_name, *portal.source);
  postgres::append_message(session_.reply.get_output(), BackendType::kBindComplete);
  return portal;
}

Portal StatementBinder::bind_simple_statement(const sql::Statement& statement) {
  reject_if_failed(statement);
  session_.close_portal("");
  return {.source = std::make_shared<const StatementSource>(StatementSource{
              .text = std::string(statement.get_text()), .statement = {statement}})};
}

void StatementBinder::claim_portal_name(std::string_view name, const StatementSource& source) {
  if (name.empty()) return session_.close_portal(name);
  if (session_.portals.find(name) != nullptr) {
    throw_sql_error(sqlstate::kDuplicateCursor, fmt::format("cursor \"{}\" already exists", name));
  }
  check_new_object(name, source, session_.portals.get_slots().size(), "cursors");
}

Portal StatementBinder::resolve_execute_command(Portal portal) {
  const sql::Statement statement = *get_statement(*portal.source);
  const StatementPointer source =
      revalidate_statement(find_command<sql::ExecuteCommand>(statement)->name);
  // The arguments run as their SELECT would. With only literals, the statement may be a sole query.
  const bool may_call_function = !has_only_literal_arguments(statement);
  if (may_call_function)
    end_snapshot_phase_if_needed(environment_, session_, /*is_read_only=*/true);
  StatementScope scope(environment_, session_,
                       may_call_function ? Purpose::kQuery : Purpose::kDescription);
  if (may_call_function) scope.declare_read_only();
  const std::vector<std::optional<std::string>> arguments =
      environment_.sql.evaluate_arguments(statement, source->parameter_types, scope.get_context());
  const std::optional<sql::Statement>& target = get_statement(*source);
  std::string parameters;
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    sql::append_stored_value(parameters, parse_parameter(source->parameter_types[index],
                                                         arguments[index], Format::kBinary));
  }
  if (target && find_command<sql::ExecuteCommand>(*target) != nullptr) {
    throw_unsupported("EXECUTE of a prepared EXECUTE statement");
  }
  may_call_function ? scope.finish_step() : scope.apply_settings();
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
  for (const sql::TypeId type :
       source.reported_types.empty() ? source.parameter_types : source.reported_types)
    oids.push_back(sql::get_type_oid(type));
  postgres::append_parameter_description(output, oids);
  append_result_description(output, *description, {});
}

void StatementBinder::handle_close(const postgres::ObjectReference& object) {
  if (object.kind == postgres::ObjectKind::kPortal) {
    session_.close_portal(object.name);

  } else {
    erase_statement(object.name);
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
  scope.use_literal_analysis(source);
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
  const Portal& portal = get_portal(name);
  const PortalPosition* position = session_.portal_positions.find(name);
  return position != nullptr && position->stored_rows ? describe_stored_rows(*position->stored_rows)
                                                      : describe_result(portal);
}

DescriptionPointer StatementBinder::describe_result(const Portal& portal) {
  if (portal.query.plan == nullptr) return describe_source(*portal.source);
  const sql::Statement& statement = *get_statement(*portal.source);
  StatementScope scope(environment_, session_, Purpose::kDescription);
  return environment_.sql.describe_open_query(statement, portal.query, scope.get_context());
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
  if (find_command<sql::CommitCommand>(*statement) == nullptr &&
      find_command<sql::PrepareTransactionCommand>(*statement) == nullptr &&
      !is_rollback(*statement)) {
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
                      .routine = std::string(kRevalidationRoutine)});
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
