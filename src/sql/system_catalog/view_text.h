#pragma once

#include <string>
#include "sql/binder/table_expressions.h"

namespace holdfast::sql {

// The SQL text of views. A view is stored as it was written, except where its meaning depends on
// the session. Stored names are qualified unless qualify_stored_name() gives their schema.

// `record` comes from binding the query of `statement`.
std::string make_stored_view_query(const ast::CreateView& statement, const BindingRecord& record,
                                   CatalogReader& catalog);

// Binds the stored query. Locations in the result refer to it. The result is empty if the query
// names a missing object.
BindingRecord record_view_binding(const TableDefinition& view, CatalogReader& catalog,
                                  ExecutionContext& context);

// Returns a query that defines the same view in this session, although the view may have its own
// column names, and its tables may have gained or renamed columns.
std::string format_view_query(const TableDefinition& view, CatalogReader& catalog,
                              ExecutionContext& context);

}  // namespace holdfast::sql
