#include "request/session_commands.h"

#include <fmt/core.h>

#include "common/check.h"
#include "request/portal_runner.h"
#include "request/reply_writer.h"
#include "request/shared_snapshots.h"
#include "request/statement_binding.h"
#include "request/transaction_block.h"
#include "request/two_phase_commands.h"
#include "session/setting_definitions.h"
#include "sql/catalog/authorizer.h"
#include "sql/ddl/temporary_objects.h"
#include "sql/notifications.h"

namespace holdfast {
namespace {

class CommandVisitor {
 public:
  CommandVisitor(SessionEnvironment& environment, Session& session, const Portal& portal,
                 const sql::Statement& statement)
      : environment_(environment),
        session_(session),
        portal_(portal),
        statement_(statement),
        block_(environment, session),
        binder_(environment, session) {}

  CommandOutcome operator()(const sql::BeginCommand& command) {
    if (!is_implicit()) {
      send_warning(sqlstate::kActiveSqlTransaction, "there is already a transaction in progress");
    }
    block_.begin_block(command.modes);
    return {command.is_start_transaction ? "START TRANSACTION" : "BEGIN"};
  }

  CommandOutcome operator()(const sql::CommitCommand& command) {
    if (session_.transaction->block_state == BlockState::kFailed) {
      return (*this)(sql::RollbackCommand{command.is_chained});
    }
    check_block_exists("COMMIT", command.is_chained);
    return {.command_tag = "COMMIT", .requests_commit = true, .is_chained = command.is_chained};
  }

  CommandOutcome operator()(const sql::RollbackCommand& command) {
    check_block_exists("ROLLBACK", command.is_chained);
    block_.roll_back(command.is_chained);
    return {"ROLLBACK"};
  }

  CommandOutcome operator()(const sql::PrepareTransactionCommand& command) {
    if (session_.transaction->block_state == BlockState::kFailed) {
      return (*this)(sql::RollbackCommand{});
    }
    check_block_exists("PREPARE TRANSACTION", /*is_chained=*/false);
    // PostgreSQL reports this tag, but lets the implicit transaction commit.
    if (!block_.is_in_block()) return {"ROLLBACK"};
    request_prepare(environment_, session_, command);
    return {.command_tag = "PREPARE TRANSACTION", .requests_commit = true};
  }

  CommandOutcome operator()(const sql::FinishPreparedCommand& command) {
    const std::string_view tag = command.is_commit ? "COMMIT PREPARED" : "ROLLBACK PREPARED";
    reject_in_block(tag);
    request_decision(environment_, session_, command);
    return {.command_tag = tag, .requests_commit = true};
  }

  CommandOutcome operator()(const sql::SavepointCommand& command) {
    switch (command.action) {
      case sql::SavepointCommand::Action::kCreate:
        block_.create_savepoint(command.name);
        return {"SAVEPOINT"};
      case sql::SavepointCommand::Action::kRelease:
        block_.release_savepoint(command.name);
        return {"RELEASE"};
      case sql::SavepointCommand::Action::kRollback:
        block_.roll_back_to_savepoint(command.name);
        return {"ROLLBACK"};
    }
    HOLDFAST_UNREACHABLE();
  }

  CommandOutcome operator()(const sql::SetTransactionCommand& command) {
    const auto& [level, is_read_only, is_deferrable] = command.modes;
    if (!command.is_session_default) {
      block_.warn_outside_block("SET TRANSACTION");
      if (command.snapshot_name) import_snapshot(environment_, session_, *command.snapshot_name);
      block_.set_modes(command.modes);
      return {"SET"};
    }
    if (level) {
      block_.set_setting("default_transaction_isolation",
                         std::string(format_isolation_level(*level)), false);
    }
    if (is_read_only) {
      block_.set_setting("default_transaction_read_only",
                         std::string(format_boolean_setting(*is_read_only)), false);
    }
    if (is_deferrable) {
      block_.set_setting("default_transaction_deferrable",
                         std::string(format_boolean_setting(*is_deferrable)), false);
    }
    return {"SET"};
  }

  CommandOutcome operator()(const sql::SetCommand& command) {
    check_setting_privilege(command.name, [&] {
      StatementScope scope(environment_, session_, StatementScope::Purpose::kDescription);
      return sql::is_administrator(scope.get_context());
    });
    if (command.is_local) block_.warn_outside_block("SET LOCAL");
    if (command.name.empty()) {
      block_.edit_settings().reset_values();
    } else if (sql::is_role_setting(command.name)) {
      run_in_scope({}, [&](sql::ExecutionContext& context) {
        context.set_setting(command.name, command.value, command.is_local);
      });
    } else {
      block_.set_setting(command.name, command.value, command.is_local);
    }
    return {command.is_reset ? "RESET" : "SET"};
  }

  CommandOutcome operator()(const sql::DeclareCursorCommand& command) {
    PortalRunner(environment_, session_).declare_cursor(command, portal_);
    return {"DECLARE CURSOR"};
  }

  CommandOutcome operator()(const sql::CloseCursorCommand& command) {
    if (command.name.empty()) {
      close_all_portals();
      return {"CLOSE CURSOR ALL"};
    }
    std::ignore = binder_.get_portal(command.name);
    session_.close_portal(command.name);

    return {"CLOSE CURSOR"};
  }

  CommandOutcome operator()(const sql::PrepareCommand& command) {
    binder_.prepare_inner_statement(command.name, statement_);
    return {"PREPARE"};
  }

  CommandOutcome operator()(const sql::DeallocateCommand& command) {
    if (command.name.empty()) {
      deallocate_named_statements();
      return {"DEALLOCATE ALL"};
    }
    std::ignore = binder_.get_prepared_statement(command.name);
    binder_.erase_statement(command.name);
    return {"DEALLOCATE"};
  }

  CommandOutcome operator()(const sql::DiscardCommand& command) {
    using Target = sql::DiscardCommand::Target;
    if (command.target == Target::kPlans) {
      binder_.discard_literal_analyses();
      return {"DISCARD PLANS"};
    }
    if (command.target == Target::kAll) reject_in_block("DISCARD ALL");
    if (command.target != Target::kSequences) drop_temporary_objects(command);
    if (command.target == Target::kTemporary) return {"DISCARD TEMP"};
    // Only the first pair can release the session's advisory locks.
    if (const auto& branches = session_.routing->branches; command.target == Target::kAll &&
                                                           !branches.empty() &&
                                                           branches.front().pair == kFirstPair) {
      session_.distribution->require_pair(kFirstPair);
    }
    session_.sequences.reset();
    if (command.target == Target::kSequences) return {"DISCARD SEQUENCES"};
    close_all_portals();
    deallocate_named_statements();
    block_.edit_settings().restore_values({});
    session_.advisory_lock_counts.erase_from({});
    session_.attempt.release_uncounted_advisory_locks();
    return {.command_tag = "DISCARD ALL", .requests_commit = true};
  }

  CommandOutcome operator()(const sql::ListenCommand& command) {
    return run_in_scope("LISTEN", [&](sql::ExecutionContext& context) {
      sql::start_listening(command.channel, context);
    });
  }

  CommandOutcome operator()(const sql::UnlistenCommand& command) {
    return run_in_scope("UNLISTEN", [&](sql::ExecutionContext& context) {
      context.session.remove_channel(command.channel);
    });
  }

  CommandOutcome operator()(const sql::NotifyCommand& command) {
    return run_in_scope("NOTIFY", [&](sql::ExecutionContext& context) {
      sql::send_notification(command.channel, command.payload, context);
    });
  }

  CommandOutcome operator()(const sql::ShowCommand&) { HOLDFAST_UNREACHABLE(); }
  CommandOutcome operator()(const sql::FetchCommand&) { HOLDFAST_UNREACHABLE(); }
  CommandOutcome operator()(const sql::ExecuteCommand&) { HOLDFAST_UNREACHABLE(); }

 private:
  CommandOutcome run_in_scope(std::string_view command_tag,
                              absl::FunctionRef<void(sql::ExecutionContext&)> run_command) {
    StatementScope scope(environment_, session_, StatementScope::Purpose::kDescription);
    run_command(scope.get_context());
    scope.apply_settings();
    return {command_tag};
  }
  void drop_temporary_objects(const sql::DiscardCommand& command) {
    const std::string& schema = session_.settings->assigned.temporary_schema.name;
    if (schema.empty()) return;
    run_in_scope({}, [&](sql::ExecutionContext& context) {
      const std::vector<TreeId> cursor_object_ids = context.session.list_cursor_objects();
      if (command.target == sql::DiscardCommand::Target::kTemporary)
        context.cursor_object_ids = cursor_object_ids;
      context.access.run_on_write_thread([&] { sql::drop_temporary_schema(schema, context); });
    });
  }

  [[nodiscard]] bool is_implicit() const {
    return session_.transaction->block_state == BlockState::kImplicit;
  }

  void reject_in_block(std::string_view command_name) const {
    if (!block_.is_in_block()) return;
    throw_sql_error(sqlstate::kActiveSqlTransaction,
                    fmt::format("{} cannot run inside a transaction block", command_name));
  }

  void send_warning(SqlState sqlstate, std::string message) {
    append_notice(session_, postgres::Severity::kWarning, {sqlstate, std::move(message)});
  }

  void check_block_exists(std::string_view command_name, bool is_chained) {
    if (!is_implicit()) return;
    if (is_chained) block_.require_block(fmt::format("{} AND CHAIN", command_name), false);
    send_warning(sqlstate::kNoActiveSqlTransaction, "there is no transaction in progress");
  }

  void close_all_portals() {
    for (const std::string& name : session_.portals.get_sorted_keys()) session_.close_portal(name);
  }

  void deallocate_named_statements() {
    for (const std::string& name : session_.statements.get_sorted_keys()) {
      if (!name.empty()) binder_.erase_statement(name);
    }
  }

  SessionEnvironment& environment_;
  Session& session_;
  const Portal& portal_;
  const sql::Statement& statement_;
  TransactionBlock block_;
  StatementBinder binder_;
};

}  // namespace

CommandOutcome run_session_command(SessionEnvironment& environment, Session& session,
                                   const Portal& portal) {
  // A copy, because the command may close the portal that owns it.
  const sql::Statement statement =
      *StatementBinder(environment, session).get_statement(*portal.source);
  return std::visit(CommandVisitor(environment, session, portal, statement),
                    statement.get_session_command());
}

}  // namespace holdfast
