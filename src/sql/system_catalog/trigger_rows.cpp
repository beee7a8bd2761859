// The virtual tables about triggers and policies.

#include "sql/catalog/authorizer.h"
#include "sql/system_catalog/information_schema.h"
#include "sql/system_catalog/trigger_text.h"

namespace holdfast::sql {
namespace {

template <typename Number>
Value make_number_array(const std::vector<Number>& numbers) {
  std::vector<Value> values;
  values.reserve(numbers.size());
  for (const Number number : numbers)
    values.push_back(Value::from_integer(static_cast<std::int64_t>(number)));
  return Value::from_array(std::move(values));
}

Value make_condition(VirtualScan& scan, const TableDefinition& table,
                     const TriggerDefinition& trigger) {
  return make_nullable_text(format_trigger_condition(table, trigger, {scan.catalog, scan.context}));
}

Value make_condition(VirtualScan& scan, const StoredQuery& query) {
  return make_nullable_text(format_policy_condition(query, {scan.catalog, scan.context}));
}

void generate_pg_trigger(VirtualScan& scan) {
  for (const TablePtr& table : scan.list_tables()) {
    for (const TriggerDefinition& trigger : table->triggers) {
      std::string arguments;
      for (const std::string& argument : trigger.arguments)
        arguments.append(argument).push_back('\0');
      scan.emit_row(
          {{"oid", trigger.id},
           {"tgrelid", table->id},
           {"tgparentid", trigger.parent_id},
           {"tgname", trigger.name},
           {"tgfoid", trigger.routine_id},
           {"tgtype", trigger.events | to_integer(trigger.timing) | (trigger.is_row_level ? 1 : 0)},
           {"tgenabled", std::string(1, static_cast<char>(trigger.state))},
           {"tgconstraint", trigger.constraint_id},
           {"tgdeferrable", trigger.is_deferrable},
           {"tginitdeferred", trigger.is_initially_deferred},
           {"tgnargs", trigger.arguments.size()},
           {"tgattr", make_number_array(trigger.columns)},
           {"tgargs", arguments},
           {"tgqual", make_condition(scan, *table, trigger)},
           {"tgoldtable", make_nullable_text(trigger.old_table_name)},
           {"tgnewtable", make_nullable_text(trigger.new_table_name)}});
    }
  }
}

void generate_triggers(VirtualScan& scan) {
  using enum TriggerEvent;
  for (const TablePtr& table :
       list_accessible_tables(scan, kGrantableTablePrivileges & ~kSelectPrivilege)) {
    std::map<std::tuple<TriggerEvent, TriggerTiming, bool>, int> counts;
    for (const TriggerDefinition& trigger : table->triggers) {
      for (const TriggerEvent event : {kInsert, kDelete, kUpdate}) {
        if (!trigger.has_event(event)) continue;
        scan.emit_row({{"trigger_catalog", scan.context.database_name},
                       {"trigger_schema", table->schema},
                       {"trigger_name", trigger.name},
                       {"event_manipulation", get_event_name(event)},
                       {"event_object_catalog", scan.context.database_name},
                       {"event_object_schema", table->schema},
                       {"event_object_table", table->name},
                       {"action_order", ++counts[{event, trigger.timing, trigger.is_row_level}]},
                       {"action_condition", make_condition(scan, *table, trigger)},
                       {"action_statement", format_trigger_action(trigger, scan.catalog)},
                       {"action_orientation", trigger.is_row_level ? "ROW" : "STATEMENT"},
                       {"action_timing", get_timing_name(trigger.timing)},
                       {"action_reference_old_table", make_nullable_text(trigger.old_table_name)},
                       {"action_reference_new_table", make_nullable_text(trigger.new_table_name)}});
      }
    }
  }
}

void generate_pg_policy(VirtualScan& scan) {
  for (const TablePtr& table : scan.list_tables()) {
    for (const PolicyDefinition& policy : table->policies) {
      scan.emit_row({{"oid", policy.id},
                     {"polname", policy.name},
                     {"polrelid", table->id},
                     {"polcmd", std::string(1, static_cast<char>(policy.command))},
                     {"polpermissive", !policy.is_restrictive},
                     {"polroles", make_number_array(policy.role_ids.empty() ? std::vector{RoleId{}}
                                                                            : policy.role_ids)},
                     {"polqual", make_condition(scan, policy.filter)},
                     {"polwithcheck", make_condition(scan, policy.check)}});
    }
  }
}

void generate_pg_policies(VirtualScan& scan) {
  using enum PolicyCommand;
  static const std::map<PolicyCommand, std::string_view> kCommandNames = {{kAll, "ALL"},
                                                                          {kSelect, "SELECT"},
                                                                          {kInsert, "INSERT"},
                                                                          {kUpdate, "UPDATE"},
                                                                          {kDelete, "DELETE"}};
  const std::vector<RoleDefinition> roles = scan.context.authorizer.list_roles(scan.catalog);
  for (const TablePtr& table : scan.list_tables()) {
    for (const PolicyDefinition& policy : table->policies) {
      std::vector<Value> names(policy.role_ids.empty() ? 1 : 0,
                               Value::from_string(kPublicRoleName));
      for (const RoleDefinition& role : roles) {
        if (std::ranges::count(policy.role_ids, role.id) > 0)
          names.push_back(Value::from_string(role.name));
      }
      scan.emit_row({{"schemaname", table->schema},
                     {"tablename", table->name},
                     {"policyname", policy.name},
                     {"permissive", policy.is_restrictive ? "RESTRICTIVE" : "PERMISSIVE"},
                     {"roles", Value::from_array(std::move(names))},
                     {"cmd", kCommandNames.at(policy.command)},
                     {"qual", make_condition(scan, policy.filter)},
                     {"with_check", make_condition(scan, policy.check)}});
    }
  }
}

}  // namespace

VirtualTableSources get_trigger_sources() {
  static constexpr auto kSources = std::to_array<VirtualTableSource>({
      {12101, "pg_policies", generate_pg_policies,
       "schemaname:name tablename:name policyname:name permissive:text roles:_name cmd:text "
       "qual:text? with_check:text?"},
      {3256, "pg_policy", generate_pg_policy,
       "oid:oid polname:name polrelid:oid polcmd:char polpermissive:bool polroles:_oid "
       "polqual:pg_node_tree? polwithcheck:pg_node_tree?"},
      {2620, "pg_trigger", generate_pg_trigger,
       "oid:oid tgrelid:oid tgparentid:oid tgname:name tgfoid:oid tgtype:int2 tgenabled:char "
       "tgisinternal:bool tgconstrrelid:oid tgconstrindid:oid tgconstraint:oid tgdeferrable:bool "
       "tginitdeferred:bool tgnargs:int2 tgattr:int2vector tgargs:bytea tgqual:pg_node_tree? "
       "tgoldtable:name? tgnewtable:name?"},
      {13006, "triggers", generate_triggers,
       "trigger_catalog:name trigger_schema:name trigger_name:name event_manipulation:varchar "
       "event_object_catalog:name event_object_schema:name event_object_table:name "
       "action_order:int4 action_condition:varchar? action_statement:varchar "
       "action_orientation:varchar action_timing:varchar action_reference_old_table:name? "
       "action_reference_new_table:name? action_reference_old_row:name? "
       "action_reference_new_row:name? created:timestamptz?",
       kInformationSchema},
  });
  return kSources;
}

}  // namespace holdfast::sql
