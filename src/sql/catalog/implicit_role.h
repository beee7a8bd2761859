#pragma once

#include "sql/catalog/definitions.h"

namespace holdfast::sql {

// Is in ExecutionContext::cursor_object_ids while a foreign key action or a deferred trigger runs
// as another role than its statement, whose role is not the owner. No object has this id.
//
// Any role can create a temporary object that hides a permanent one, and a routine that is not
// SECURITY DEFINER does not expect that. So an unqualified name must not resolve to one.
inline constexpr TreeId kImplicitRoleMark{~to_integer(kNoObject)};

}  // namespace holdfast::sql
