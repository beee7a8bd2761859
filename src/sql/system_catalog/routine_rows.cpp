// The virtual tables about functions and procedures.

#include <absl/strings/str_join.h>

#include "sql/catalog/event_triggers.h"
#include "sql/catalog/routines.h"
#include "sql/system_catalog/acl_text.h"
#include "sql/system_catalog/routine_text.h"
#include "sql/system_catalog/virtual_scan.h"
#include "sql/types/format_settings.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

template <typename Code>
Value make_code(Code code) {
  return Value::from_string(std::string(1, static_cast<char>(code)));
}

Value parse_estimate(std::string_view text, double default_value) {
  return text.empty() ? Value::from_float(default_value)
                      : parse_text_value(TypeId::kFloat4, text, {});
}

// The columns of pg_proc that describe the parameters.
struct ParameterColumns {
  std::vector<Value> input_types;
  std::vector<Value> types;
  std::vector<Value> modes;
  std::vector<Value> names;
  std::vector<std::string> defaults;
  TypeId variadic_type = TypeId::kUnspecified;
  bool has_modes = false;
  bool has_names = false;
};

ParameterColumns describe_parameters(VirtualScan& scan, const RoutineDefinition& routine) {
  ParameterColumns columns;
  for (const RoutineParameter& parameter : routine.parameters) {
    const TypeId type = parameter.get_declared_type();
    columns.types.push_back(Value::from_integer(get_type_oid(type)));
    if (is_input_mode(parameter.mode)) columns.input_types.push_back(columns.types.back());
    columns.modes.push_back(make_code(parameter.mode));
    columns.names.push_back(Value::from_string(parameter.name));
    columns.has_modes |= parameter.mode != ParameterMode::kIn;
    columns.has_names |= !parameter.name.empty();
    if (parameter.mode == ParameterMode::kVariadic)
      columns.variadic_type = is_array_type(type) ? get_element_type(type) : type;
    if (parameter.default_expression.is_empty()) continue;
    columns.defaults.push_back(
        format_resolved_expression(parameter.default_expression, {}, {scan.catalog, scan.context}));
  }
  return columns;
}

Value make_routine_acl(VirtualScan& scan, const RoutineDefinition& routine) {
  if (routine.language == RoutineLanguage::kInternal) return {};
  Value acl = scan.make_object_acl("f", routine.id);
  if (acl.is_null() && routine.is_executable_by_public) return acl;
  if (acl.is_null()) acl = make_default_acl("f", scan.get_owner().name);
  // The first item is the default of PUBLIC.
  std::vector<Value> items(routine.is_executable_by_public ? 1 : 0, acl.get_elements().front());
  std::ranges::copy_if(acl.get_elements(), std::back_inserter(items),
                       [](const Value& item) { return !item.get_string().starts_with('='); });
  return Value::from_array(std::move(items));
}

void emit_routine(VirtualScan& scan, const RoutineDefinition& routine) {
  constexpr std::array kVolatilityCodes = {"i", "s", "v"};
  const bool is_builtin = routine.language == RoutineLanguage::kInternal;
  const ParameterColumns columns = describe_parameters(scan, routine);
  std::vector<Value> settings;
  settings.reserve(routine.settings.size());
  for (const auto& [name, value] : routine.settings)
    settings.push_back(Value::from_string(absl::StrCat(name, "=", value)));
  scan.emit_row({{"oid", routine.id},
                 {"proname", routine.name},
                 {"pronamespace", scan.get_schema_id(routine.schema)},
                 {"proowner", is_builtin ? kInitialRoleId : scan.get_owner().id},
                 {"prolang", routine.language},
                 {"procost", parse_estimate(routine.cost, is_builtin ? 1 : 100)},
                 {"prorows", parse_estimate(routine.row_estimate, routine.returns_set ? 1000 : 0)},
                 {"provariadic", columns.variadic_type},
                 {"prokind", make_code(routine.kind)},
                 {"prosecdef", routine.is_security_definer},
                 {"proleakproof", routine.is_leakproof},
                 {"proisstrict", routine.is_strict},
                 {"proretset", routine.returns_set},
                 {"provolatile", kVolatilityCodes.at(to_integer(routine.volatility))},
                 {"proparallel", make_code(routine.parallel_safety)},
                 {"pronargs", columns.input_types.size()},
                 {"pronargdefaults", columns.defaults.size()},
                 {"prorettype", routine.get_declared_result_type()},
                 {"proargtypes", Value::from_array(columns.input_types)},
                 {"proallargtypes", columns.has_modes ? Value::from_array(columns.types) : Value()},
                 {"proargmodes", columns.has_modes ? Value::from_array(columns.modes) : Value()},
                 {"proargnames", columns.has_names ? Value::from_array(columns.names) : Value()},
                 {"proargdefaults", make_nullable_text(absl::StrJoin(columns.defaults, ", "))},
                 {"prosrc", routine.body},
                 {"prosqlbody",
                  make_nullable_text(
                      scan.is_column_used("prosqlbody")
                          ? format_stored_body(routine, {scan.catalog, scan.context}).value_or("")
                          : "")},
                 {"proacl", make_routine_acl(scan, routine)},
                 {"proconfig", settings.empty() ? Value() : Value::from_array(settings)}});
}

void generate_pg_proc(VirtualScan& scan) {
  for (const RoutinePtr& routine : list_all_routines(scan.catalog)) {
    if (get_catalog_name(routine->kind) == "pg_proc") emit_routine(scan, *routine);
  }
}

// An aggregate stores only the base type of its state. PostgreSQL requires the result type of the
// transition function, but CREATE AGGREGATE refuses a domain with constraints.
TypeId get_declared_state_type(const RoutineDefinition& aggregate, CatalogReader& catalog) {
  const RoutinePtr transition = catalog.find_stored_routine(aggregate.function_id);
  if (!transition || transition->result_domain_id == kNoObject) return aggregate.state_type;
  for (ObjectId domain_id = transition->result_domain_id; domain_id != kNoObject;) {
    const TablePtr domain = catalog.find_table(domain_id);
    if (!domain || !domain->checks.empty() || domain->columns[0].is_not_null)
      return aggregate.state_type;
    domain_id = domain->columns[0].domain_id;
  }
  return transition->get_declared_result_type();
}

void generate_pg_aggregate(VirtualScan& scan) {
  for (const RoutinePtr& routine : scan.catalog.list_stored_routines()) {
    if (routine->kind != RoutineKind::kAggregate) continue;
    scan.emit_row(
        {{"aggfnoid", routine->id},
         {"aggkind", "n"},
         {"aggtransfn", routine->function_id},
         {"aggfinalfn", routine->final_function_id},
         {"aggfinalmodify", "r"},
         {"aggmfinalmodify", "r"},
         {"aggtranstype", get_declared_state_type(*routine, scan.catalog)},
         {"agginitval",
          routine->initial_state ? Value::from_string(*routine->initial_state) : Value()}});
  }
}

void generate_pg_operator(VirtualScan& scan) {
  for (const RoutinePtr& routine : scan.catalog.list_stored_routines()) {
    if (routine->kind != RoutineKind::kOperator) continue;
    std::vector<TypeId> types;
    for (const RoutineParameter& parameter : routine->parameters)
      types.push_back(parameter.get_declared_type());
    scan.emit_row({{"oid", routine->id},
                   {"oprname", routine->name},
                   {"oprnamespace", scan.get_schema_id(routine->schema)},
                   {"oprowner", scan.get_owner().id},
                   {"oprkind", types.size() == 2 ? "b" : "l"},
                   {"oprleft", types.size() == 2 ? types[0] : TypeId::kUnspecified},
                   {"oprright", types.back()},
                   {"oprresult", routine->result_type},
                   {"oprcode", routine->function_id}});
  }
}

void generate_pg_event_trigger(VirtualScan& scan) {
  for (const EventTriggerDefinition& trigger : list_event_triggers(
           scan.context.access, get_catalog_read_mode(scan.context.concurrency_mode))) {
    std::vector<Value> tags;
    std::ranges::transform(trigger.command_tags, std::back_inserter(tags), Value::from_string);
    scan.emit_row({{"oid", trigger.id},
                   {"evtname", trigger.name},
                   {"evtevent", trigger.event},
                   {"evtowner", kInitialRoleId},
                   {"evtfoid", trigger.routine_id},
                   {"evtenabled", make_code(trigger.state)},
                   {"evttags", tags.empty() ? Value() : Value::from_array(tags)}});
  }
}

void generate_pg_language(VirtualScan& scan) {
  using enum RoutineLanguage;
  for (const RoutineLanguage language : {kInternal, kSql, kPlpgsql}) {
    scan.emit_row({{"oid", language},
                   {"lanname", get_language_name(language)},
                   {"lanowner", kInitialRoleId},
                   {"lanispl", language == kPlpgsql},
                   {"lanpltrusted", language != kInternal}});
  }
}

}  // namespace

VirtualTableSources get_routine_sources() {
  static constexpr auto kSources = std::to_array<VirtualTableSource>({
      {2600, "pg_aggregate", generate_pg_aggregate,
       "aggfnoid:regproc aggkind:char aggnumdirectargs:int2 aggtransfn:regproc aggfinalfn:regproc "
       "aggcombinefn:regproc aggserialfn:regproc aggdeserialfn:regproc aggmtransfn:regproc "
       "aggminvtransfn:regproc aggmfinalfn:regproc aggfinalextra:bool aggmfinalextra:bool "
       "aggfinalmodify:char aggmfinalmodify:char aggsortop:oid aggtranstype:oid aggtransspace:int4 "
       "aggmtranstype:oid aggmtransspace:int4 agginitval:text? aggminitval:text?"},
      {3466, "pg_event_trigger", generate_pg_event_trigger,
       "oid:oid evtname:name evtevent:name evtowner:oid evtfoid:oid evtenabled:char "
       "evttags:_text?"},
      {2617, "pg_operator", generate_pg_operator,
       "oid:oid oprname:name oprnamespace:oid oprowner:oid oprkind:char oprcanmerge:bool "
       "oprcanhash:bool oprleft:oid oprright:oid oprresult:oid oprcom:oid oprnegate:oid "
       "oprcode:regproc oprrest:regproc oprjoin:regproc"},
      {2612, "pg_language", generate_pg_language,
       "oid:oid lanname:name lanowner:oid lanispl:bool lanpltrusted:bool lanplcallfoid:oid "
       "laninline:oid lanvalidator:oid lanacl:_aclitem?"},
      {1255, "pg_proc", generate_pg_proc,
       "oid:oid proname:name pronamespace:oid proowner:oid prolang:oid procost:float4 "
       "prorows:float4 provariadic:oid prosupport:regproc prokind:char prosecdef:bool "
       "proleakproof:bool proisstrict:bool proretset:bool provolatile:char proparallel:char "
       "pronargs:int2 pronargdefaults:int2 prorettype:oid proargtypes:oidvector "
       "proallargtypes:_oid? proargmodes:_char? proargnames:_text? proargdefaults:pg_node_tree? "
       "protrftypes:_oid? prosrc:text probin:text? prosqlbody:pg_node_tree? proconfig:_text? "
       "proacl:_aclitem?"},
  });
  return kSources;
}

}  // namespace holdfast::sql
