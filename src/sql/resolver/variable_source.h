#pragma once

#include "sql/catalog/catalog_reader.h"
#include "sql/execution_context.h"
#include "sql/resolved/resolved_query.h"

namespace holdfast::sql {

// Decides the meaning of a name that is both a column and a variable.
enum class NameConflictRule : std::uint8_t { kError, kUseVariable, kUseColumn };

// The variables of the routine whose statement is being resolved. `names` are the parts of a dotted
// name, and $n has the name "$n".
class VariableSource {
 public:
  struct Reference {
    ResolvedPtr value;
    std::size_t name_count;  // Any further names select fields of the value.
  };

  virtual ~VariableSource() = default;
  // Called for each name that is both a column and a variable.
  virtual NameConflictRule resolve_conflict(const SessionServices& session) = 0;
  [[nodiscard]] virtual bool has_variable(std::span<const std::string> names) const = 0;
  // May append a parameter to `parameter_types`. Precondition: has_variable(names).
  virtual Reference resolve_variable(std::span<const std::string> names,
                                     std::vector<TypeId>& parameter_types) = 0;
  // Receives the result columns of the resolved statement.
  virtual void set_outputs(std::span<const resolved::OutputColumn> /*outputs*/,
                           CatalogReader& /*catalog*/) {}
  // For CALL: the arguments of the output parameters. An omitted one is null.
  virtual void set_call_targets(std::span<const ast::ExpressionPtr> arguments) = 0;
};

}  // namespace holdfast::sql
