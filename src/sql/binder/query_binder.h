#pragma once

#include "sql/binder/scope.h"

namespace holdfast::sql {

enum class UnknownOutputs : std::uint8_t {
  kResolveAsText,
  kKeep,  // The caller casts the outputs, as for INSERT or an input of UNION.
};

// Binds a query or a DML statement in a new child of `parent`.
BoundQueryPtr bind_query(Scope& parent, const ast::Query& node,
                         UnknownOutputs unknown_outputs = UnknownOutputs::kResolveAsText);

// One value of a row in VALUES or SET.
struct RowItem {
  const ast::Expression* node = nullptr;
  ExpressionPtr value;  // Set if `node` stands for several values, as `t.*` does.

  [[nodiscard]] ExpressionPtr bind_value(Scope& scope) const;
};

// Replaces each `t.*` with its columns, and leaves the other items unbound.
std::vector<RowItem> expand_row(Scope& scope, const ast::ExpressionList& row);
// Throws 42601 unless all expanded rows have the same length.
std::vector<std::vector<RowItem>> expand_values(Scope& scope, const ast::Values& values);

}  // namespace holdfast::sql
