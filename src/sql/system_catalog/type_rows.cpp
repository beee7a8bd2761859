// The virtual tables about types.

#include <array>
#include "sql/catalog/extensions.h"
#include "sql/catalog/user_types.h"
#include "sql/resolved/deparser.h"
#include "sql/system_catalog/virtual_scan.h"
#include "sql/types/operator_classes.h"
#include "sql/types/range.h"

namespace holdfast::sql {
namespace {

void generate_pg_collation(VirtualScan& scan) {
  for (std::size_t index = 0; index < kCollationOids.size(); ++index) {
    const auto collation = static_cast<Collation>(index);
    const bool is_builtin = collation == Collation::kUcsBasic || collation == Collation::kCUtf8;
    const Value locale = is_builtin || collation == Collation::kDefault
                             ? Value()
                             : Value::from_string(get_collation_name(collation));
    scan.emit_row({{"oid", kCollationOids[index]},
                   {"collname", get_collation_name(collation)},
                   {"collnamespace", kCatalogSchemaOid},
                   {"collowner", kInitialRoleId},
                   {"collprovider", collation == Collation::kDefault ? "d"
                                    : is_builtin                     ? "b"
                                                                     : "c"},
                   {"collisdeterministic", true},
                   {"collencoding", -1},
                   {"collcollate", locale},
                   {"collctype", locale}});
  }
}

void emit_type(VirtualScan& scan, const TypeInfo& type, ObjectId schema_id, RoleId owner_id) {
  std::string_view concrete_code = "b";
  if (is_enum_type(type.id)) concrete_code = "e";
  if (is_row_type(type.id)) concrete_code = "c";
  if (const RangeType* range = find_range_type(type.id))
    concrete_code = type.id == range->range_type ? "r" : "m";
  const bool is_pseudo =
      type.category == TypeCategory::kPseudo || type.category == TypeCategory::kUnknown;
  scan.emit_row(
      {{"oid", type.id},
       {"typname", type.name},
       {"typnamespace", schema_id},
       {"typowner", owner_id},
       {"typlen", type.length},
       {"typtype", is_pseudo ? "p" : concrete_code},
       {"typcategory", std::string(1, to_integer(type.category))},
       {"typispreferred", type.is_preferred},
       {"typisdefined", true},
       {"typdelim", ","},
       {"typrelid", is_row_type(type.id) ? get_definition_id(type.id) : kNoObject},
       {"typelem", type.element_type},
       {"typarray", type.array_type},
       {"typinput",
        is_array_type(type.id) && type.name.starts_with('_') ? kArrayInputFunctionOid : 0},
       {"typstorage", get_storage_code(type)},
       {"typalign", get_alignment_code(type)},
       {"typtypmod", kNoTypeModifier},
       {"typcollation", is_pseudo ? 0 : get_collation_oid(type.id, get_type_collation(type.id))}});
}

// Also emits the array type.
void emit_user_type(VirtualScan& scan, TypeId user_type, std::string_view schema,
                    const std::string& type_name) {
  const RoleId owner_id =
      get_definition_id(user_type) < kFirstUserTree ? kInitialRoleId : scan.get_owner().id;
  for (const TypeId id : {user_type, get_array_type(user_type)}) {
    const std::string name = (id == user_type ? "" : "_") + type_name;
    TypeInfo type = get_type_info(id);
    type.id = id;
    type.name = name;
    type.array_type = find_array_type(id);
    type.element_type = get_element_type(id);
    emit_type(scan, type, scan.get_schema_id(schema), owner_id);
  }
}

void emit_domain(VirtualScan& scan, const TableDefinition& domain) {
  const ColumnDefinition& value = domain.columns[0];
  const TypeInfo& base_type = get_type_info(value.type_id);
  const Value default_text = make_nullable_text(
      format_resolved_expression(value.default_expression, domain, {scan.catalog, scan.context}));
  scan.emit_row(
      {{"oid", make_row_type(domain.id)},
       {"typname", domain.name},
       {"typnamespace", scan.get_schema_id(domain.schema)},
       {"typowner", scan.get_owner().id},
       {"typlen", base_type.length},
       {"typtype", is_anonymous_range_type(get_declared_type(value)) ? "r" : "d"},
       {"typcategory", std::string(1, to_integer(base_type.category))},
       {"typisdefined", true},
       {"typdelim", ","},
       {"typstorage", get_storage_code(base_type)},
       {"typalign", get_alignment_code(base_type)},
       {"typnotnull", value.is_not_null},
       {"typbasetype", get_declared_type(value)},
       {"typtypmod", value.domain_id != kNoObject ? kNoTypeModifier : value.type_modifier},
       {"typcollation", get_collation_oid(value.type_id, value.get_collation())},
       {"typdefaultbin", default_text},
       {"typdefault", default_text}});
}

void generate_pg_type(VirtualScan& scan) {
  for (const TypeInfo& type : get_all_types()) {
    const std::string_view extension = get_owning_extension(type.id);
    if (extension.empty()) {
      emit_type(scan, type, ObjectId{kCatalogSchemaOid}, kInitialRoleId);
    } else if (const auto installed = scan.catalog.find_extension(extension)) {
      emit_type(scan, type, installed->schema.id, kInitialRoleId);
    }
  }
  for (const EnumDefinition& type : scan.catalog.list_enums()) {
    emit_user_type(scan, make_enum_type(type.id), type.schema, type.name);
  }
  for (const TablePtr& domain : scan.list_type_relations(RelationKind::kDomain))
    emit_domain(scan, *domain);
  for (const TablePtr& table : scan.list_all_tables()) {
    if (table->id < kTypeDefinitionIdLimit)
      emit_user_type(scan, make_row_type(table->id), table->schema, table->name);
  }
}

void generate_pg_range(VirtualScan& scan) {
  for (const TablePtr& domain : scan.list_type_relations(RelationKind::kDomain)) {
    const TypeId type = get_declared_type(domain->columns[0]);
    if (!is_anonymous_range_type(type)) continue;
    const TypeId subtype = find_range_type(type)->subtype;
    scan.emit_row({{"rngtypid", make_row_type(domain->id)},
                   {"rngsubtype", subtype},
                   {"rngsubopc", get_operator_class_oid(*find_default_operator_class(subtype))}});
  }
  for (const RangeType& type : kRangeTypes) {
    scan.emit_row({{"rngtypid", type.range_type},
                   {"rngsubtype", type.subtype},
                   {"rngmultitypid", type.multirange_type}});
  }
}

void generate_pg_cast(VirtualScan& scan) {
  for (const RoutinePtr& cast : scan.catalog.list_stored_routines()) {
    if (cast->kind != RoutineKind::kCast) continue;
    scan.emit_row({{"oid", cast->id},
                   {"castsource", cast->parameters[0].type_id},
                   {"casttarget", cast->result_type},
                   {"castfunc", cast->function_id},
                   {"castcontext", std::array{"i", "a", "e"}.at(to_integer(cast->cast_context))},
                   {"castmethod", cast->function_id != kNoObject ? "f" : "i"}});
  }
  for (const EnumDefinition& type : scan.catalog.list_enums()) {
    for (const EnumCast& cast : type.casts) {
      const std::string_view context_code = cast.is_assignment ? "a" : "e";
      scan.emit_row({{"oid", cast.id},
                     {"castsource", cast.source_type},
                     {"casttarget", cast.target_type},
                     {"castcontext", cast.is_implicit ? "i" : context_code},
                     {"castmethod", "i"}});
    }
  }
}

void generate_pg_enum(VirtualScan& scan) {
  for (const EnumDefinition& type : scan.catalog.list_enums()) {
    double sort_order = 0;
    for (const EnumLabel& label : type.labels) {
      scan.emit_row({{"oid", label.id},
                     {"enumtypid", make_enum_type(type.id)},
                     {"enumsortorder", Value::from_float(++sort_order)},
                     {"enumlabel", get_enum_label(label.value)}});
    }
  }
}

}  // namespace

VirtualTableSources get_type_sources() {
  static constexpr auto kSources = std::to_array<VirtualTableSource>({
      {2605, "pg_cast", generate_pg_cast,
       "oid:oid castsource:oid casttarget:oid castfunc:oid castcontext:char castmethod:char"},
      {3456, "pg_collation", generate_pg_collation,
       "oid:oid collname:name collnamespace:oid collowner:oid collprovider:char "
       "collisdeterministic:bool collencoding:int4 collcollate:text? collctype:text?"},
      {3501, "pg_enum", generate_pg_enum,
       "oid:oid enumtypid:oid enumsortorder:float4 enumlabel:name"},
      {3541, "pg_range", generate_pg_range,
       "rngtypid:oid rngsubtype:oid rngmultitypid:oid? rngcollation:oid rngsubopc:oid "
       "rngcanonical:regproc rngsubdiff:regproc"},
      {1247, "pg_type", generate_pg_type,
       "oid:oid typname:name typnamespace:oid typowner:oid typlen:int2 typtype:char "
       "typcategory:char typispreferred:bool typisdefined:bool typdelim:char typrelid:oid "
       "typelem:oid typarray:oid typinput:regproc typnotnull:bool typbasetype:oid typtypmod:int4 "
       "typndims:int4 typcollation:oid typdefaultbin:pg_node_tree? typdefault:text? typalign:char "
       "typstorage:char typacl:_aclitem?"},
  });
  return kSources;
}

}  // namespace holdfast::sql
