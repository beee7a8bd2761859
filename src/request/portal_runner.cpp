#include "request/portal_runner.h"

#include <fmt/core.h>

#include <limits>

#include "common/digest.h"
#include "request/branch_coordinator.h"
#include "request/row_storage.h"
#include "request/string_staging.h"
#include "request/transaction_block.h"
#include "session/setting_definitions.h"

namespace holdfast {
namespace {

using Pausing = StoringSink::Pausing;
using Purpose = StatementScope::Purpose;

bool is_custom_setting(std::string_view name) { return name.find('.') != std::string_view::npos; }

// That includes the role.
bool may_affect_binding(std::string_view name) {
  return !is_custom_setting(name) && !name.ends_with("_timeout") && name != "application_name";
}

std::uint64_t hash_settings(const Session& session, bool (*is_included)(std::string_view name)) {
  const AssignedSettings& settings = session.settings->assigned;
  SettingMap values = settings.local_values;
  values.insert(settings.session_values.begin(), settings.session_values.end());
  Digest digest;
  for (const auto& [name, value] : values) {
    if (is_included(name)) digest.add_values(name, value);
  }
  return digest.get_hash();
}

// Lets a query that has returned no row start again, if that changes neither its binding nor its
// view: it could not tell the transaction's writes from before its opening from later ones.
void release_unread_portal(SessionEnvironment& environment, Session& session,
                           const std::string& name) {
  const PortalPosition* position = session.portal_positions.find(name);
  if (position == nullptr || !position->view || position->query_state.has_started() ||
      session.portals.find(name)->is_held ||
      session.portals.find(name)->settings_hash != hash_settings(session, may_affect_binding) ||
      BranchCoordinator(environment, session).is_any_prepare_needed())
    return;
  session.set_portal_position(name, {});  // Unpins its snapshot.
  session.erase_portal_position(name);
  session.portals.edit(name).query = {};
}

// Precedes each fetch. Makes the first one gather its rows again if a custom setting has changed.
void discard_outdated_rows(SessionEnvironment& environment, Session& session,
                           const std::string& name) {
  const Portal* portal = session.portals.find(name);
  if (portal == nullptr || !portal->custom_settings_hash) return;
  if (portal->custom_settings_hash != hash_settings(session, is_custom_setting)) {
    // After a takeover, the summary claims writes until the write thread has been asked.
    session.handle->call_write_thread([](Interrupts&) {});
    release_unread_portal(environment, session, name);
  }
  session.portals.edit(name).custom_settings_hash.reset();
}

// Takes up to `max_row_count` rows for FETCH or MOVE, and passes them to `target` if there is one.
class LimitedConsumer final : public RowConsumer {
 public:
  LimitedConsumer(RowConsumer* target, std::uint64_t max_row_count)
      : target_(target), max_row_count_(max_row_count) {}

  void start_result(const DescriptionPointer& description,
                    sql::ExecutionContext& context) override {
    if (target_ != nullptr) target_->start_result(description, context);
  }
  bool add_row(std::span<const sql::Value> row) override {
    ++row_count_;
    return (target_ == nullptr || target_->add_row(row)) && !is_at_limit();
  }
  [[nodiscard]] bool is_full() const override {
    return is_at_limit() || (target_ != nullptr && target_->is_full());
  }
  [[nodiscard]] bool has_row_limit() const override {
    return max_row_count_ != std::numeric_limits<std::uint64_t>::max() ||
           (target_ != nullptr && target_->has_row_limit());
  }

  [[nodiscard]] bool is_at_limit() const { return row_count_ == max_row_count_; }
  [[nodiscard]] std::uint64_t get_row_count() const { return row_count_; }

 private:
  RowConsumer* target_;
  std::uint64_t max_row_count_;
  std::uint64_t row_count_ = 0;
};

[[noreturn]] void throw_cannot_run(const std::string& name) {
  throw_sql_error(sqlstate::kObjectNotInPrerequisiteState,
                  fmt::format("portal \"{}\" cannot be run", name));
}

void stage_query(SessionEnvironment& environment, Session& session, const sql::OpenQuery& query) {
  if (query.plan == nullptr) return;
  stage_string(environment, session, *query.plan);
  stage_string(environment, session, query.literals);
}

void store_loop_rows(Session& session, std::map<std::uint64_t, std::string> rows_by_hash) {
  for (const std::uint64_t hash : session.loop_rows.get_sorted_keys()) {
    if (!rows_by_hash.contains(hash)) session.loop_rows.erase(hash);
  }
  for (auto& [hash, rows] : rows_by_hash) {
    if (!rows.empty()) session.loop_rows.edit(hash) = std::move(rows);
  }
}

}  // namespace

bool PortalRunner::can_run(const sql::Statement& statement) {
  if (statement.get_kind() != sql::StatementKind::kSessionCommand) {
    return statement.get_kind() != sql::StatementKind::kCopyIn;
  }
  return find_command<sql::FetchCommand>(statement) != nullptr ||
         find_command<sql::ShowCommand>(statement) != nullptr;
}

PortalRunner::Result PortalRunner::run_portal(const Portal& portal, const PortalPosition* position,
                                              RowConsumer& consumer, Purpose purpose) {
  if (portal.remote_pair) session_.distribution->require_pair(*portal.remote_pair);
  if (position != nullptr && !position->view && !position->fetched_row_count) {
    return deliver_stored_rows(portal, *position, consumer);
  }
  const sql::Statement& statement = *binder_.get_statement(*portal.source);
  if (const auto* fetch = find_command<sql::FetchCommand>(statement)) {
    return run_fetch(*fetch, position, consumer);
  }
  if (const auto* show = find_command<sql::ShowCommand>(statement))
    return run_show(*show, consumer);
  return run_statement(portal, position, consumer, purpose);
}

PortalRunner::Result PortalRunner::advance_portal(const std::string& name, RowConsumer& consumer,
                                                  Purpose purpose) {
  if (session_.distribution) discard_outdated_rows(environment_, session_, name);
  const Portal& portal = binder_.get_portal(name);
  const PortalPosition* position = session_.portal_positions.find(name);
  if (position != nullptr && position->is_finished() && !position->returns_rows) {
    throw_cannot_run(name);
  }
  Result result = [&] {
    try {
      return run_portal(portal, position, consumer, purpose);
    } catch (const SqlException& exception) {
      // One of the query's routines needs another pair.
      if (exception.get_error().sqlstate == sqlstate::kWrongPair && session_.distribution &&
          session_.distribution->is_signal(sqlstate::kWrongPair))
        release_unread_portal(environment_, session_, name);
      throw;
    }
  }();
  // A statement's own snapshot ends with its last row, and the unnamed portal at the next Sync.
  if (std::exchange(is_repeatable_, false) && position != nullptr && !name.empty() &&
      position->view->mode != sql::ConcurrencyMode::kStatementSnapshot) {
    repeatable_read_ = {name, *position->view, position->query_state};
  }
  if (opened_query_.plan) session_.portals.edit(name).query = std::exchange(opened_query_, {});
  session_.set_portal_position(name, result.position);
  return result;
}

PortalRunner::Result PortalRunner::run_statement(const Portal& portal,
                                                 const PortalPosition* position,
                                                 RowConsumer& consumer, Purpose purpose) {
  const StatementSource& source = *portal.source;
  const sql::Statement& statement = *source.statement.value;
  // As in PostgreSQL, a transaction can lock its tables before it takes its snapshot.
  const bool fixes_snapshot = !statement.is_table_lock();
  if (!fixes_snapshot) TransactionBlock(environment_, session_).require_block("LOCK TABLE", true);
  const bool is_read_only = statement.get_kind() == sql::StatementKind::kReadOnlyQuery;
  end_snapshot_phase_if_needed(environment_, session_, is_read_only);
  std::optional<StatementScope> scope;
  if (position != nullptr) {
    scope.emplace(environment_, session_, *position->view);
  } else {
    scope.emplace(environment_, session_, purpose);
    scope->use_literal_analysis(source);
    scope->get_context().allows_write_list = !session_.attempt.is_resumed();
  }

  if (is_read_only) scope->declare_read_only();
  if (session_.distribution) session_.distribution->allows_paged_scan = is_read_only;

  std::vector<TreeId> cursor_object_ids;
  if (!session_.transaction_portals.empty() && statement.is_ddl()) {
    cursor_object_ids = scope->list_cursor_objects();
    scope->get_context().cursor_object_ids = cursor_object_ids;
  }

  // A consumer that is full from the start asks for every row to be stored.
  StoringSink sink(environment_, session_, consumer, scope->get_context(),
                   consumer.is_full() ? Pausing::kNever : Pausing::kWhenFull);
  sink.expect_columns_of(source);
  if (position == nullptr) sink.stage_when_full(portal);
  sql::ExecutionContext& context = scope->get_context();
  SessionSegmentStorage segments(environment_, session_, context.access,
                                 position != nullptr ? position->query_number : 0);
  const sql::PauseOptions pause{&segments, consumer.has_row_limit()};
  const auto parameters = decode_stored_values(portal.parameters);
  sql::ExecutionResult execution;
  std::map<std::string, Portal> routine_cursors;
  std::optional<sql::TransactionEnd> transaction_end;
  context.can_end_transaction = statement.is_call() && !session_.distribution &&
                                !TransactionBlock(environment_, session_).is_in_block();
  try {
    execution = *session_.suspended_statement ? continue_call(source, context, sink)
                : position != nullptr
                    ? environment_.sql.continue_query(statement, portal.query, parameters,
                                                      position->query_state, pause, context, sink)
                    : environment_.sql.execute_statement(statement, source.parameter_types,
                                                         parameters, pause, context, sink);
    routine_cursors = scope->make_cursor_portals();
    stage_query(environment_, session_, execution.query);
    if (execution.state) stage_string(environment_, session_, execution.state->operator_state);
  } catch (const SqlException&) {
    // The error tells the client about the data, and a savepoint lets the transaction continue.
    if (fixes_snapshot) scope->fix_transaction_view();
    throw;
  } catch (sql::TransactionEnd& end) {
    transaction_end = std::move(end);
  }
  stage_notices(environment_, session_);
  if (transaction_end) {
    stage_string(environment_, session_, transaction_end->suspended_call);
    for (const auto& [hash, rows] : transaction_end->loop_rows)
      stage_string(environment_, session_, rows);
    scope->finish_step();
    store_loop_rows(session_, std::move(transaction_end->loop_rows));
    session_.suspended_call.edit() = std::move(transaction_end->suspended_call);
    session_.suspended_statement.edit() = {portal.source, portal.result_formats,
                                           session_.progress->timeout_start_offset};
    throw sql::TransactionEnd{transaction_end->is_commit, transaction_end->is_chained};
  }
  if (fixes_snapshot) scope->finish_step();
  for (auto& [name, cursor] : routine_cursors) session_.store_portal(name, std::move(cursor));

  opened_query_ = std::move(execution.query);
  is_repeatable_ = execution.is_repeatable;
  if (is_repeatable_ && opened_query_.plan && !execution.state)
    repeatable_read_ =
        make_sole_read(session_, scope->get_view(), opened_query_, portal.parameters);
  Result result{{.query_number = segments.finish_step(execution.state),
                 .stored_rows = sink.finish_storing(portal.is_held && !execution.state),
                 .command_tag = std::string(execution.command_tag),
                 .has_row_count = execution.row_count.has_value(),
                 .returns_rows = sink.returns_rows()}};
  description_ = sink.take_description();
  // Unlike a query, a finished COPY cannot be executed again.
  if (description_ && description_->copy_format) result.position.returns_rows = false;
  if (execution.state) {
    result.position.view = scope->get_view();
    result.position.query_state = std::move(*execution.state);
  } else if (position == nullptr && !result.position.stored_rows) {
    result.row_count = execution.row_count;
  }
  return result;
}

sql::ExecutionResult PortalRunner::continue_call(const StatementSource& source,
                                                 sql::ExecutionContext& context,
                                                 sql::RowSink& sink) {
  const sql::Statement& statement = *source.statement.value;
  const sql::Value outputs = environment_.routines.resume_call(
      *session_.suspended_call,
      [&](std::uint64_t hash) { return std::string_view(*session_.loop_rows.find(hash)); },
      context);
  if (outputs.get_kind() == sql::Value::Kind::kList) {
    const DescriptionPointer description =
        environment_.sql.describe_statement(statement, source.parameter_types, context);
    if (!description->columns ||
        !std::ranges::equal(*description->columns, outputs.get_field_types(), {},
                            &sql::ResultColumn::type_id)) {
      throw_unsupported("changing the output parameters of a running procedure");
    }
    sink.start_result(description);
    sink.write_row(outputs.get_elements());
  }
  return {.command_tag = statement.is_do_block() ? "DO" : "CALL"};
}

PortalRunner::Result PortalRunner::deliver_stored_rows(const Portal& portal,
                                                       PortalPosition position,
                                                       RowConsumer& consumer) {
  StatementScope scope(environment_, session_, Purpose::kDescription);
  if (position.stored_rows) {
    position.stored_rows =
        read_stored_rows(session_, std::move(*position.stored_rows), consumer, scope.get_context());
  } else {
    consumer.start_result(binder_.describe_result(portal), scope.get_context());
  }
  return {std::move(position)};
}

PortalRunner::Result PortalRunner::run_show(const sql::ShowCommand& command,
                                            RowConsumer& consumer) {
  StatementScope scope(environment_, session_, Purpose::kDescription);
  const auto get_value = [&](std::string_view setting_name) {
    const std::optional<std::string> value = scope.get_context().session.get_setting(setting_name);
    if (!value) {
      throw_sql_error(sqlstate::kUndefinedObject,
                      fmt::format("unrecognized configuration parameter \"{}\"", setting_name));
    }
    return sql::Value::from_string(*value);
  };
  StoringSink sink(environment_, session_, consumer, scope.get_context(), Pausing::kNever);
  sink.start_result(describe_show_command(command));
  if (command.name == "all") {
    for (const SettingDefinition& definition : get_setting_definitions()) {
      sink.write_row(std::array{sql::Value::from_string(definition.name),
                                get_value(definition.name), sql::Value()});
    }
  } else {
    sink.write_row(std::array{get_value(command.name)});
  }
  return {{.stored_rows = sink.finish_storing(false), .command_tag = "SHOW", .returns_rows = true}};
}

PortalRunner::Result PortalRunner::run_fetch(const sql::FetchCommand& command,
                                             const PortalPosition* position,
                                             RowConsumer& consumer) {
  const std::optional<sql::Statement>& query =
      binder_.get_statement(*binder_.get_portal(command.name).source);
  if (!query || query->get_kind() == sql::StatementKind::kSessionCommand ||
      query->get_kind() == sql::StatementKind::kCopyIn) {
    throw_cannot_run(command.name);
  }
  if (command.row_count == 0) {
    throw_sql_error(sqlstate::kObjectNotInPrerequisiteState, "cursor can only scan forward");
  }
  std::uint64_t row_count = position != nullptr ? *position->fetched_row_count : 0;
  LimitedConsumer limited_consumer(
      command.is_move ? nullptr : &consumer,
      command.row_count.value_or(std::numeric_limits<std::uint64_t>::max()) - row_count);
  const Result cursor = advance_portal(command.name, limited_consumer, Purpose::kQuery);

  row_count += limited_consumer.get_row_count();
  const bool is_finished = limited_consumer.is_at_limit() || cursor.position.is_finished();
  return {{.fetched_row_count = is_finished ? std::nullopt : std::optional(row_count),
           .command_tag = command.is_move ? "MOVE" : "FETCH",
           .has_row_count = true,
           .returns_rows = !command.is_move},
          command.is_move ? std::optional(row_count) : std::nullopt};
}

void PortalRunner::store_started_portal(const std::string& name, Portal portal,
                                        const PortalPosition& position) {
  if (description_) portal.read_object_ids = description_->read_object_ids;
  portal.query = std::move(opened_query_);
  session_.store_portal(name, std::move(portal));
  session_.set_portal_position(name, position);
}

void PortalRunner::open_portal(const std::string& name, Portal portal) {
  stage_portal(environment_, session_, portal);
  const StatementSource& source = *portal.source;
  const std::optional<sql::Statement>& statement = binder_.get_statement(source);
  std::optional<StatementScope> scope;
  sql::OpenedSelect select;
  if (statement && statement->get_kind() != sql::StatementKind::kSessionCommand) {
    scope.emplace(environment_, session_, Purpose::kQuery);
    scope->use_literal_analysis(source);
    if (statement->get_kind() == sql::StatementKind::kReadOnlyQuery) scope->declare_read_only();
    // A held cursor reads its rows during the commit, which cannot ask other pairs.
    if (session_.distribution) session_.distribution->allows_paged_scan = !portal.is_held;
    select =
        environment_.sql.open_select(*statement, source.parameter_types,
                                     decode_stored_values(portal.parameters), scope->get_context());
  }
  const DescriptionPointer& description = select.description;
  if (description) {
    check_result_columns(source, *description);
    if (description->parameter_types.size() > source.parameter_types.size()) {
      throw_sql_error(
          sqlstate::kUndefinedParameter,
          fmt::format("there is no parameter ${}", description->parameter_types.size()));
    }
    stage_query(environment_, session_, select.query);
    scope->finish_step();
    portal.read_object_ids = description->read_object_ids;
    portal.query = std::move(select.query);
    if (session_.distribution) portal.settings_hash = hash_settings(session_, may_affect_binding);
    if (session_.routing->awaited_calls == AwaitedCalls::kRows &&
        statement->get_kind() == sql::StatementKind::kReadOnlyQuery)
      portal.custom_settings_hash = hash_settings(session_, is_custom_setting);
  } else if (scope && source.promised_columns) {
    check_result_columns(source, *environment_.sql.describe_statement(
                                     *statement, source.parameter_types, scope->get_context()));
  }
  session_.store_portal(name, std::move(portal));
  if (description) session_.set_portal_position(name, {.view = scope->get_view()});
}

void PortalRunner::declare_cursor(const sql::DeclareCursorCommand& command,
                                  const Portal& declaration) {
  if (!command.is_held)
    TransactionBlock(environment_, session_).require_block("DECLARE CURSOR", true);
  const sql::Statement& statement = *binder_.get_statement(*declaration.source);
  StatementSource source{.text = std::string(statement.get_text()),
                         .is_inner = true,
                         .parameter_types = declaration.source->parameter_types,
                         .statement = {statement.get_inner_statement()}};
  const bool is_read_only =
      source.statement.value->get_kind() == sql::StatementKind::kReadOnlyQuery;
  if (command.is_held && !is_read_only)
    throw_unsupported("DECLARE CURSOR WITH HOLD ... FOR UPDATE");

  binder_.claim_portal_name(command.name, source);
  Portal cursor{.source = environment_.statement_pool.intern_source(std::move(source)),
                .parameters = declaration.parameters,
                .is_held = command.is_held};
  if (command.is_binary) cursor.result_formats = {postgres::Format::kBinary};
  open_portal(command.name, std::move(cursor));
}

void PortalRunner::materialize_cursor(const std::string& name) {
  LimitedConsumer full_consumer(nullptr, 0);
  advance_portal(name, full_consumer, Purpose::kQuery);
}

}  // namespace holdfast
