#pragma once

#include "sql/execution_context.h"
#include "sql/functions/function.h"

// The rules that SQL functions and replication commands add to txn/slot_manager.h.
namespace holdfast::sql {

inline constexpr std::string_view kOutputPluginName = "pgoutput";

// Throws 42501 unless the role has REPLICATION or SUPERUSER, and 0A000 in a distributed database.
void check_replication_privilege(const ExecutionContext& context);

// Calls SlotManager::start_creation(). Throws 0A000 for another plugin than kOutputPluginName.
void start_slot_creation(const std::string& name, std::string_view plugin, bool is_temporary,
                         ExecutionContext& context);
// Calls SlotManager::drop_slot().
void drop_slot(const std::string& name, WaitPolicy policy, ExecutionContext& context);

FunctionTable make_slot_functions();

}  // namespace holdfast::sql
