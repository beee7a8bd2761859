#pragma once

#include <map>
#include <optional>
#include <vector>

#include "sql/parser/error_location.h"
#include "sql/resolved/resolved_query.h"
#include "sql/resolver/binding_context.h"
#include "sql/resolver/statement_size.h"
#include "sql/resolver/syntax_properties.h"

namespace holdfast::sql {

// What all name scopes of one statement share.
struct ResolverState {
  const BindingContext& context;
  std::vector<TypeId> parameter_types;  // Declared types. kUnknown until inferred.
  // The untyped parameters that ROW(...) has made text, until a cast of that row or another use.
  std::multimap<std::uint32_t, ResolvedPtr> untyped_row_fields;
  StatementSize size{context.execution};
  std::size_t column_count = 0;  // Of all FROM items so far, except joins.
  SubqueryNames subquery_names;
  // Set once an expression can yield records with different field types (record_types.h).
  std::optional<SqlError> record_key_error;
  bool has_compared_literals = false;  // See ResolvedStatement.
  bool is_stored_query = false;        // See resolve_stored_query().

  [[nodiscard]] bool is_released_text() const { return context.released_text_rules != nullptr; }
  void check_interrupts() const { context.execution.access.check_interrupts(); }
};

}  // namespace holdfast::sql
