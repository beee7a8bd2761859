#pragma once

#include "sql/resolved/deparser.h"

namespace holdfast::sql {

// Returns "EXECUTE FUNCTION name(arguments)".
std::string format_trigger_action(const TriggerDefinition& trigger, CatalogReader& catalog);

// pg_get_triggerdef.
FunctionTable make_trigger_functions();

// Returns the text of WHEN, or an empty string.
std::string format_trigger_condition(const TableDefinition& table, const TriggerDefinition& trigger,
                                     DeparseContext context);

}  // namespace holdfast::sql
