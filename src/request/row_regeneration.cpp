#include "request/row_regeneration.h"

#include "request/reply_writer.h"
#include "request/row_storage.h"
#include "request/statement_binding.h"
#include "request/statement_scope.h"
#include "sql/types/storage_encoding.h"

namespace holdfast {

bool regenerate_rows(SessionEnvironment& environment, Session& session) {
  const auto recipe = decode_value<RowRecipe>(session.reply.get_row_recipe());
  ReplyBuffer rows;
  try {
    StatementBinder binder(environment, session);
    const Portal& portal = binder.get_portal(recipe.read.portal_name);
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

}  // namespace holdfast
