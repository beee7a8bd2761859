#include "request/two_phase_commands.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <optional>
#include <string>

#include "distributed/routing_messages.h"
#include "request/statement_scope.h"
#include "request/transaction_block.h"
#include "sql/catalog/authorizer.h"
#include "sql/ddl/temporary_objects.h"
#include "txn/two_phase_commit.h"

namespace holdfast {
namespace {

void reject_new_held_cursors(const Session& session) {
  const auto is_held = [&](const auto& entry) {
    return session.portals.find(entry.first)->is_held;
  };
  if (std::ranges::any_of(session.transaction_portals, is_held)) {
    throw_sql_error(sqlstate::kFeatureNotSupported,
                    "cannot PREPARE a transaction that has created a cursor WITH HOLD");
  }
}

bool has_decision_keywords(std::string_view text) {
  const std::string lower_text = absl::AsciiStrToLower(std::string(text));
  const auto has_word = [&](std::string_view word) {
    return lower_text.find(word) != std::string::npos;
  };
  return has_word("prepared") && (has_word("commit") || has_word("rollback"));
}

}  // namespace

void request_prepare(SessionEnvironment& environment, Session& session,
                     const sql::PrepareTransactionCommand& command) try {
  if (session.distribution) sql::throw_not_distributable("PREPARE TRANSACTION");
  reject_new_held_cursors(session);
  // Another branch of the transaction may write.
  end_snapshot_phase_if_needed(environment, session, /*is_read_only=*/false);
  StatementScope scope(environment, session, StatementScope::Purpose::kDescription);
  const PreparedDescription description{
      .global_id = command.global_id,
      .owner_id = scope.get_context().role_id,
      .prepare_time = environment.scheduler.get_loop().get_wall_time()};
  const WallTime transaction_time = scope.get_context().transaction_time;
  TransactionHandle& handle = *session.handle;
  handle.call_write_thread([&](Interrupts&) {
    start_prepare(handle.get_link().get_manager(), handle.get_session_id(), description,
                  transaction_time);
  });
} catch (const SqlException&) {
  session.reply.discard_rows();
  TransactionBlock(environment, session).roll_back(/*is_chained=*/false);
  // The output now has the call that ends the branches on other pairs.
  session.reply.keep_output_on_error();
  throw;
}

void reject_unpreparable_work(const sql::ExecutionContext& context, bool has_notified) {
  DataAccess& access = context.access;
  access.assert_write_thread();
  const PreparedTransaction* transaction =
      access.get_manager().versions.get_prepared_transactions().find_by_session(
          access.get_session_id());
  if (transaction == nullptr || transaction->state != PreparedState::kPreparing) return;
  // A prepared transaction would keep its locks on objects that must be dropped with the session.
  if (!context.session.get_temporary_schema().name.empty() &&
      sql::has_locked_temporary_object(context)) {
    throw_sql_error(sqlstate::kFeatureNotSupported,
                    "cannot PREPARE a transaction that has operated on temporary objects");
  }
  if (has_notified) throw_unsupported("PREPARE TRANSACTION after NOTIFY");
}

void request_decision(SessionEnvironment& environment, Session& session,
                      const sql::FinishPreparedCommand& command) {
  StatementScope scope(environment, session, StatementScope::Purpose::kDescription);
  const sql::ExecutionContext& context = scope.get_context();
  const bool is_administrator = sql::is_administrator(context);
  DataAccess& access = context.access;
  access.run_on_write_thread([&]() HOLDFAST_ON_WRITE_THREAD {
    start_decision(
        access.get_manager(), access.get_session_id(), command.global_id,
        command.is_commit ? Decision::kCommit : Decision::kRollback,
        [&](sql::RoleId owner_id) { return is_administrator || owner_id == context.role_id; });
  });
}

DecisionEvidence find_decision_evidence(std::string_view payload) try {
  using enum postgres::FrontendType;
  DecisionEvidence evidence = DecisionEvidence::kNone;
  std::optional<std::string_view> parsed_name;
  std::optional<std::string_view> known_portal_name;
  // A connection to a distributed database prepares no transaction, although its branches do.
  bool is_routed = false;
  while (!payload.empty()) {
    const auto [type, body] = postgres::take_frontend_message(payload);
    is_routed |= type == kRoutingInputType;
    if ((type == kQuery || type == kParse) && has_decision_keywords(body)) {
      return DecisionEvidence::kKeywords;
    }
    if (type == kParse) {
      parsed_name = postgres::decode_parse(body).statement_name;
    } else if (type == kBind) {
      postgres::Bind bind;
      postgres::decode_bind(body, bind);
      const bool is_known = !bind.parameters.empty() || bind.statement_name == parsed_name;
      known_portal_name = is_known ? std::optional(bind.portal_name) : std::nullopt;
    } else if (type == kExecute && !is_routed &&
               postgres::decode_execute(body).portal_name != known_portal_name) {
      evidence = DecisionEvidence::kUnknownStatement;
    }
  }
  return evidence;
} catch (const SqlException&) {
  return DecisionEvidence::kUnknownStatement;
}

}  // namespace holdfast
