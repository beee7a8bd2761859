#pragma once

#include <algorithm>
#include <array>
#include <string_view>

#include "sql/binder/scope.h"

namespace holdfast::sql {

enum class UnknownOutputs : std::uint8_t {
  kResolveAsText,
  kKeep,  // The caller casts the outputs, as for INSERT or an input of UNION.
};

// Binds a query or a DML statement in a new child of `parent`.
BoundQueryPtr bind_query(Scope& parent, const ast::Query& node,
                         UnknownOutputs unknown_outputs = UnknownOutputs::kResolveAsText);

// Returns whether an error of parsing or binding is due to the text, unlike a cancel or a lack of
// memory.
inline bool is_invalid_text_error(SqlState sqlstate) {
  constexpr auto kClasses = std::to_array<std::string_view>({"0A", "22", "3F", "42", "54"});
  return std::ranges::count(kClasses, sqlstate.code.substr(0, 2)) > 0;
}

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
