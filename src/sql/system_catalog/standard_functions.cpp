#include "sql/catalog/standard_functions.h"

#include "sql/binder/call_builder.h"
#include "sql/catalog/user_types.h"
#include "sql/distribution/distributed_tables.h"
#include "sql/executor/index_check.h"
#include "sql/functions/json_records.h"
#include "sql/functions/routine_calls.h"
#include "sql/notifications.h"
#include "sql/planner/planner.h"
#include "sql/replication_slots.h"
#include "sql/system_catalog/builtin_triggers.h"
#include "sql/system_catalog/catalog_functions.h"
#include "sql/system_catalog/input_functions.h"
#include "sql/system_catalog/name_functions.h"
#include "sql/system_catalog/partition_rows.h"
#include "sql/system_catalog/publication_rows.h"
#include "sql/system_catalog/role_functions.h"
#include "sql/system_catalog/routine_functions.h"
#include "sql/system_catalog/size_functions.h"
#include "sql/system_catalog/subscription_rows.h"
#include "sql/system_catalog/trigger_text.h"

namespace holdfast::sql {

const FunctionRegistry& get_function_registry() {
  static const FunctionRegistry kRegistry(
      {make_binder_functions(),       make_catalog_functions(),     make_user_type_functions(),
       make_name_functions(),         make_input_functions(),       make_partition_functions(),
       make_builtin_triggers(),       make_role_functions(),        make_routine_functions(),
       make_notification_functions(), make_trigger_functions(),     make_size_functions(),
       make_routine_call_functions(), make_json_record_functions(), make_index_check_functions(),
       make_distribution_functions(), make_publication_functions(), make_slot_functions(),
       make_subscription_functions(), make_planner_functions()});
  return kRegistry;
}

}  // namespace holdfast::sql
