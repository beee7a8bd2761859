#pragma once

// Constructors of bound calls and casts. They evaluate an immutable scalar function of constants.

#include <span>
#include <string_view>

#include "sql/binder/binder_state.h"
#include "sql/resolved/resolved_expression.h"

namespace holdfast::sql {

// Returns the internal functions that bound expressions call.
FunctionTable make_binder_functions();

// Precondition: `arguments` have the types that `function` takes.
ExpressionPtr build_call(BinderState& state, const Function& function, TypeId result_type,
                         ExpressionList arguments);
// These call a built-in that implements a construct, such as array_subscript.
ExpressionPtr build_function_call(BinderState& state, std::string_view name,
                                  ExpressionList arguments);
ExpressionPtr build_operator_call(BinderState& state, std::string_view name, ExpressionPtr left,
                                  ExpressionPtr right);

// Throws 42846 if there is no cast to target.type_id.
ExpressionPtr build_cast(BinderState& state, const ExpressionPtr& value, ResolvedType target,
                         const resolved::Cast& cast = {});

// `fields` name the `values`. If there are none, the record's fields are f1, f2 and so on.
ExpressionPtr build_record(BinderState& state, ExpressionList values,
                           std::span<const RecordField> fields = {}, TypeId type = TypeId::kRecord);
ExpressionPtr build_field_selection(const ExpressionPtr& record, std::size_t field_index,
                                    TypeId field_type);

}  // namespace holdfast::sql
