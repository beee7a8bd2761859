#include "session/row_regeneration.h"

#include "session/reply_writer.h"
#include "session/row_storage.h"
#include "session/statement_binding.h"
#include "session/statement_scope.h"
#include "sql/types/storage_encoding.h"

namespace holdfast {

bool regenerate_rows(SessionEnvironment& environment, Session& session) {
  auto recipe = decode_value<RowRecipe>(session.reply.get_row_recipe());
  std::string rows;
  try {
    StatementBinder binder(environment, session);
    const Portal& portal = binder.get_portal(recipe.read.portal_name);
    const sql::Statement& query = *binder.get_statement(*portal.source);
    StatementScope scope(environment, session, recipe.read.view);
    ReplyWriter writer(rows, std::move(recipe.formats), recipe.row_count);
    StoringSink sink(environment, session, writer, scope.get_context(),
                     StoringSink::Pausing::kWhenFull);
    environment.sql.repeat_query(query, portal.source->parameter_types,
                                 decode_stored_values(portal.parameters), recipe.read.tree_id,
                                 recipe.read.resume_position, scope.get_context(), sink);
  } catch (const SqlException&) {
    return false;
  }
  return session.reply.restore_rows(rows);
}

}  // namespace holdfast
