#include "sql/ddl/stored_bodies.h"

#include "common/scoped_assignment.h"
#include "sql/resolved/tree_encoding.h"
#include "sql/resolver/collation_derivation.h"
#include "sql/resolver/resolver.h"
#include "sql/resolver/variable_source.h"

namespace holdfast::sql {
namespace {

class InputParameters final : public VariableSource {
 public:
  explicit InputParameters(const RoutineDefinition& routine) : routine_(routine) {}

  NameConflictRule resolve_conflict(const SessionServices& /*session*/) override {
    return NameConflictRule::kUseColumn;
  }
  [[nodiscard]] bool has_variable(std::span<const std::string> names) const override {
    return find_parameter(names).value != nullptr;
  }
  Reference resolve_variable(std::span<const std::string> names,
                             std::vector<TypeId>& /*parameter_types*/) override {
    return find_parameter(names);
  }
  void set_call_targets(std::span<const ast::ExpressionPtr> /*arguments*/) override {}

 private:
  [[nodiscard]] Reference find_parameter(std::span<const std::string> names) const {
    if (names.empty()) return {};
    const std::size_t name_count = names.size() > 1 && names[0] == routine_.name ? 2 : 1;
    const std::string& name = names[name_count - 1];
    std::uint32_t number = 0;
    for (const RoutineParameter& parameter : routine_.parameters) {
      if (!is_input_mode(parameter.mode)) continue;
      if (name != "$" + std::to_string(++number) && name != parameter.name) continue;
      // A scalar parameter does not hide a table of its name.
      if (name_count < names.size() && !is_record_type(parameter.type_id)) break;
      return {make_resolved(resolved::Parameter{number - 1},
                            make_value_type(
                                {.type_id = parameter.type_id, .domain_id = parameter.domain_id})),
              name_count};
    }
    return {};
  }

  const RoutineDefinition& routine_;
};

}  // namespace

std::vector<StoredQuery> define_routine_body(CatalogEditor& editor,
                                             const RoutineDefinition& routine,
                                             std::span<const ast::QueryPtr> statements) {
  InputParameters parameters(routine);
  const ScopedAssignment<VariableSource*> use_parameters(editor.get_context().variables,
                                                         &parameters);
  std::vector<StoredQuery> body;
  for (const ast::QueryPtr& statement : statements) {
    StoredQuery& query = body.emplace_back();
    editor.resolve_under_locks([&](const BindingContext& context) {
      query = encode_query(resolve_stored_query(*statement, context));
      return collect_dependencies(query);
    });
  }
  return body;
}

}  // namespace holdfast::sql
