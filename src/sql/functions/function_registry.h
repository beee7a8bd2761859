#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/functions/function.h"

namespace holdfast::sql {

// The overload that a call selects.
struct ResolvedCall {
  const Function* function = nullptr;  // Valid as long as the registry.
  // The type to which the caller casts each argument. None is polymorphic or unknown,
  // except that pg_typeof accepts kUnknown.
  std::vector<TypeId> argument_types;
  TypeId result_type = TypeId::kUnspecified;
};

struct Cast {
  // A strict function of one argument, or null if the Value is unchanged. It reads the source and
  // the target type from its CallContext.
  const Function* function = nullptr;
};

// Everything that does not need the catalog.
//
// Functions for special syntax, besides those that the grammar itself names (like_escape,
// similar_to_escape, extract, timezone, position, substring, btrim and so on):
//   current_date(), localtime(), localtimestamp(), now(), current_user(), session_user(),
//   current_schema(), current_database()   for the SQL value functions
//   array_subscript(anyarray, int4)        for a[i]
//   array_slice(anyarray, int4, int4)      for a[i:j]; bounds are clamped to the array
//   row(VARIADIC "any")                    for ROW(...)
//   count() and count("any")               for count(*) and count(x)
FunctionTable make_builtin_functions();

// Functions, operators and casts with PostgreSQL's overload resolution. Immutable once constructed.
// Pass kUnknown as the type of an untyped literal, NULL or parameter.
class FunctionRegistry {
 public:
  // Holds the built-in functions and `extensions`. A definition in `extensions` replaces an earlier
  // one with the same signature. The catalog supplies the casts between text and regclass,
  // regnamespace or regproc, which then also serve unknown literals, other string types and output.
  explicit FunctionRegistry(const std::vector<FunctionTable>& extensions = {});
  FunctionRegistry(const FunctionRegistry&) = delete;
  FunctionRegistry& operator=(const FunctionRegistry&) = delete;

  // Finds functions, aggregates, operators, casts, their ASCII variants and internal functions.
  // Returns null for an unknown `id`.
  [[nodiscard]] const Function* find_function(FunctionId id) const;
  // Returns everything that find_function() finds, in no particular order.
  [[nodiscard]] std::vector<const Function*> list_functions() const;

  // Returns the names that find_functions() finds, in order.
  [[nodiscard]] std::vector<std::string_view> list_function_names() const;

  // These throw 42883 if no overload matches and 42725 if several do.
  [[nodiscard]] ResolvedCall resolve_function(std::string_view name,
                                              std::span<const TypeId> argument_types) const;
  [[nodiscard]] ResolvedCall resolve_operator(std::string_view name, TypeId left_type,
                                              TypeId right_type) const;
  [[nodiscard]] ResolvedCall resolve_prefix_operator(std::string_view name,
                                                     TypeId operand_type) const;

  // Returns the overloads of `name`. All or none of them are aggregates, or set-returning.
  [[nodiscard]] std::span<const Function> find_functions(std::string_view name) const;

  // Returns nothing if `context` allows no such cast. kUnknown casts to every type, by text input.
  [[nodiscard]] std::optional<Cast> find_cast(TypeId source_type, TypeId target_type,
                                              CastContext context) const;
  // Returns the function (value, modifier int4, is_explicit_cast bool) that calls
  // apply_type_modifier with the CallContext's result type.
  [[nodiscard]] static const Function& get_type_modifier_function();

  // Returns the result type of CASE, COALESCE, UNION, VALUES, ARRAY or IN, or nothing if `types`
  // have none. Returns kText if all are kUnknown.
  [[nodiscard]] std::optional<TypeId> find_common_type(std::span<const TypeId> types) const;
  // Like find_common_type, but throws 42804 or 42846 with a message that names `construct`.
  [[nodiscard]] TypeId resolve_common_type(std::span<const TypeId> types,
                                           std::string_view construct) const;

  // Returns the OID that `text` names. Precondition: has_object_names(type).
  [[nodiscard]] Value parse_object_name(TypeId type, std::string_view text,
                                        ExecutionContext& execution) const;
  // Like append_text_value, but prints the name of a value of a reg* type.
  void append_output_text(std::string& output, TypeId type, const Value& value,
                          ExecutionContext& execution) const;
  // Replaces the reg* values in `value` with their names. Returns the result and its type.
  [[nodiscard]] std::pair<TypeId, Value> name_object_ids(TypeId type, const Value& value,
                                                         ExecutionContext& execution) const;

 private:
  using OverloadMap = std::map<std::string_view, std::vector<Function>>;
  struct CastEntry {
    CastContext context;
    Function function;
  };

  void add_table(const FunctionTable& table);
  void assign_id(Function& function, std::string_view qualifier);
  void index_function(const Function& function);
  [[nodiscard]] ResolvedCall resolve_operator_call(std::string_view name,
                                                   std::span<const TypeId> operand_types) const;
  [[nodiscard]] const CastEntry* find_cast_entry(TypeId source_type, TypeId target_type) const;

  OverloadMap functions_;
  OverloadMap operators_;
  std::map<std::pair<TypeId, TypeId>, CastEntry> casts_;
  absl::flat_hash_map<FunctionId, const Function*> functions_by_id_;
};

}  // namespace holdfast::sql
