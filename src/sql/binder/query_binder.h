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

// Throws 42601 unless all rows have the same length.
void check_values_lengths(const ast::Values& values);

}  // namespace holdfast::sql
