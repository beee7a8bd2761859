#include "session/portal_runner.h"

#include <fmt/core.h>

#include <limits>

#include "session/row_storage.h"
#include "session/setting_definitions.h"
#include "session/transaction_block.h"

namespace holdfast {
namespace {

using Pausing = StoringSink::Pausing;
using Purpose = StatementScope::Purpose;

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

}  // namespace

std::optional<std::uint64_t> PortalRunner::run_portal(const std::string& name,
                                                      RowConsumer& consumer, Purpose purpose) {
  const PortalPosition* position = session_.portal_positions.find(name);
  if (position != nullptr && !position->view && !position->fetched_row_count) {
    deliver_stored_rows(name, consumer);
    return std::nullopt;
  }
  const sql::Statement& statement = *binder_.get_statement(*binder_.get_portal(name).source);
  if (const auto* fetch = find_command<sql::FetchCommand>(statement)) {
    return run_fetch(name, *fetch, consumer);
  }
  if (const auto* show = find_command<sql::ShowCommand>(statement)) {
    run_show(name, *show, consumer);
    return std::nullopt;
  }
  return run_statement(name, consumer, purpose);
}

std::optional<std::uint64_t> PortalRunner::run_statement(const std::string& name,
                                                         RowConsumer& consumer, Purpose purpose) {
  const Portal& portal = binder_.get_portal(name);
  const StatementSource& source = *portal.source;
  const PortalPosition* position = session_.portal_positions.find(name);
  std::optional<StatementScope> scope;
  if (position != nullptr) {
    scope.emplace(environment_, session_, *position->view);
  } else {
    scope.emplace(environment_, session_, purpose);
  }

  // A consumer that is full from the start asks for every row to be stored.
  StoringSink sink(environment_, session_, consumer, scope->get_context(),
                   consumer.is_full() ? Pausing::kNever : Pausing::kWhenFull);
  sink.expect_types_of(source);
  sql::ExecutionResult result = environment_.sql.execute_statement(
      *source.statement.value, source.parameter_types, decode_stored_values(portal.parameters),
      position != nullptr ? std::string_view(position->resume_position) : std::string_view(),
      scope->get_context(), sink);

  // As in PostgreSQL, a transaction can lock its tables before it takes its snapshot.
  const bool is_table_lock = result.command_tag == "LOCK TABLE";
  if (is_table_lock) TransactionBlock(environment_, session_).require_block("LOCK TABLE", true);

  const bool is_whole_result = position == nullptr && !result.resume_position;
  PortalPosition& new_position = session_.portal_positions.edit(name);
  // A statement's own snapshot ends with its last row, and the unnamed portal at the next Sync.
  // A new primary may lack the memory to parse a long text.
  if (position != nullptr && result.repeatable_tree_id && !name.empty() &&
      source.text.size() <= sql::kMaxCachedTextSize &&
      position->view->mode != sql::ConcurrencyMode::kStatementSnapshot) {
    repeatable_read_ = {name, *position->view, *result.repeatable_tree_id,
                        std::move(new_position.resume_position)};
  }
  new_position = {.stored_rows = sink.finish_storing(portal.is_held && !result.resume_position),
                  .command_tag = std::string(result.command_tag),
                  .has_row_count = result.row_count.has_value(),
                  .returns_rows = sink.returns_rows()};
  if (result.resume_position) {
    new_position.view = scope->get_view();
    new_position.resume_position = std::move(*result.resume_position);
  }
  if (!is_table_lock) scope->finish_step();
  return is_whole_result && !new_position.stored_rows ? result.row_count : std::nullopt;
}

void PortalRunner::deliver_stored_rows(const std::string& name, RowConsumer& consumer) {
  const PortalPosition& position = *session_.portal_positions.find(name);
  if (!position.returns_rows) throw_cannot_run(name);
  StatementScope scope(environment_, session_, Purpose::kDescription);
  if (!position.stored_rows) {
    consumer.start_result(binder_.describe_portal(name), scope.get_context());
    return;
  }
  StoredRows rows =
      read_stored_rows(session_, *position.stored_rows, consumer, scope.get_context());
  session_.portal_positions.edit(name).stored_rows = std::move(rows);
}

void PortalRunner::run_show(const std::string& name, const sql::ShowCommand& command,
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
  session_.portal_positions.edit(name) = {
      .stored_rows = sink.finish_storing(false), .command_tag = "SHOW", .returns_rows = true};
}

std::optional<std::uint64_t> PortalRunner::run_fetch(const std::string& name,
                                                     const sql::FetchCommand& command,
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
  const PortalPosition* position = session_.portal_positions.find(name);
  std::uint64_t row_count = position != nullptr ? *position->fetched_row_count : 0;
  LimitedConsumer limited_consumer(
      command.is_move ? nullptr : &consumer,
      command.row_count.value_or(std::numeric_limits<std::uint64_t>::max()) - row_count);
  run_portal(command.name, limited_consumer, Purpose::kQuery);

  row_count += limited_consumer.get_row_count();
  const bool is_finished =
      limited_consumer.is_at_limit() || session_.portal_positions.find(command.name)->is_finished();
  session_.portal_positions.edit(name) = {
      .fetched_row_count = is_finished ? std::nullopt : std::optional(row_count),
      .command_tag = command.is_move ? "MOVE" : "FETCH",
      .has_row_count = true,
      .returns_rows = !command.is_move};
  return command.is_move ? std::optional(row_count) : std::nullopt;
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

  StatementScope scope(environment_, session_, Purpose::kQuery);
  environment_.sql.lock_query_tables(*source.statement.value, source.parameter_types,
                                     scope.get_context());
  const DescriptionPointer description = environment_.sql.describe_statement(
      *source.statement.value, source.parameter_types, scope.get_context());
  if (description->parameter_types.size() > source.parameter_types.size()) {
    throw_sql_error(sqlstate::kUndefinedParameter,
                    fmt::format("there is no parameter ${}", description->parameter_types.size()));
  }
  Portal cursor{.source = environment_.statement_pool.intern_source(std::move(source)),
                .parameters = declaration.parameters,
                .is_held = command.is_held};
  if (command.is_binary) cursor.result_formats = {postgres::Format::kBinary};
  binder_.open_portal(command.name, std::move(cursor));
  session_.portal_positions.edit(command.name) = {.view = scope.get_view()};
  scope.finish_step();
}

bool PortalRunner::materialize_held_cursor() {
  for (const auto& [name, portal] : session_.portals.get_slots()) {
    if (!portal.value.is_held || !session_.portal_positions.find(name)->view) continue;
    LimitedConsumer full_consumer(nullptr, 0);
    run_portal(name, full_consumer, Purpose::kQuery);
    return true;
  }
  return false;
}

}  // namespace holdfast
