#include "request/row_regeneration.h"

#include "request/reply_writer.h"
#include "request/row_storage.h"
#include "request/statement_binding.h"
#include "request/statement_scope.h"
#include "sql/types/storage_encoding.h"

namespace holdfast {

std::optional<RepeatableRead> make_sole_read(Session& session, const ReadView& view,
                                             const sql::OpenQuery& query,
                                             const std::string& parameters) {
  if (session.distribution || view.mode == sql::ConcurrencyMode::kTwoPhaseLocking ||
      !session.transaction_portals.empty() || session.transaction->initial_settings ||
      session.handle->get_summary().has_writes)
    return std::nullopt;
  auto pin =
      std::make_shared<Snapshot>(session.handle->get_link().pin_snapshot(view.snapshot_sequence));
  return RepeatableRead{
      .view = view,
      .sole_query = SoleQuery{*query.plan, query.literals, parameters, {std::move(pin)}}};
}

bool regenerate_rows(SessionEnvironment& environment, Session& session) {
  if (session.reply.get_row_recipe().empty()) return false;
  const auto recipe = decode_value<RowRecipe>(session.reply.get_row_recipe());
  ReplyBuffer rows;
  try {
    StatementBinder binder(environment, session);
    Portal sole_portal;
    if (const std::optional<SoleQuery>& query = recipe.read.sole_query) {
      sole_portal.query = {std::make_shared<const std::string>(query->plan), query->literals};
      sole_portal.parameters = query->parameters;
    }
    const Portal& portal =
        recipe.read.sole_query ? sole_portal : binder.get_portal(recipe.read.portal_name);
    StatementScope scope(environment, session, recipe.read.view);
    ReplyWriter writer(environment, session, rows, {.max_row_count = recipe.row_count},
                       recipe.formats);
    StoringSink sink(environment, session, writer, scope.get_context(),
                     StoringSink::Pausing::kWhenFull);
    environment.sql.repeat_query(portal.query, decode_stored_values(portal.parameters),
                                 recipe.read.state, scope.get_context(), sink);
  } catch (const SqlException&) {
    return false;
  }
  return session.reply.restore_rows(rows.get_output());
}

std::string make_failed_scan_reply(const ReplyBuffer& reply) {
  std::string payload(reply.get_bytes_before_rows());
  postgres::append_error(payload,
                         {.sqlstate = sqlstate::kSerializationFailure,
                          .message = "could not read the rows of the query again after a takeover",
                          .hint = "Retry the statement."});
  postgres::append_ready_for_query(payload, postgres::TransactionStatus::kIdle);
  return payload;
}

}  // namespace holdfast
