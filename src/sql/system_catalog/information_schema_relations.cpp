// The views of information_schema about schemas, relations and columns.

#include <algorithm>
#include <array>

#include "sql/binder/write_target.h"
#include "sql/catalog/authorizer.h"
#include "sql/catalog/user_types.h"
#include "sql/catalog/view_options.h"
#include "sql/system_catalog/definition_text.h"
#include "sql/system_catalog/information_schema.h"
#include "sql/types/ascii.h"
#include "sql/types/interval.h"

namespace holdfast::sql {
namespace {

// The properties of a type that the SQL standard defines. Those that do not apply are NULL.
struct TypeDescriptor {
  Value maximum_length;
  Value octet_length;
  Value numeric_precision;
  Value numeric_radix;
  Value numeric_scale;
  Value datetime_precision;
  Value interval_type;
};

TypeDescriptor describe_string_type(TypeModifier modifier) {
  constexpr std::int64_t kUnlimitedOctetLength = 1 << 30;
  constexpr std::int64_t kMaxCharacterSize = 4;
  if (modifier == kNoTypeModifier)
    return {.octet_length = Value::from_integer(kUnlimitedOctetLength)};
  const std::int32_t length = unpack_length_modifier(modifier);
  return {.maximum_length = Value::from_integer(length),
          .octet_length = Value::from_integer(length * kMaxCharacterSize)};
}

TypeDescriptor describe_type(TypeId type, TypeModifier modifier) {
  using enum TypeId;
  constexpr std::int32_t kDefaultSecondPrecision = 6;
  const bool has_modifier = modifier != kNoTypeModifier;
  switch (type) {
    case kText:
    case kVarchar:
    case kBpchar:
      return describe_string_type(modifier);
    case kInt2:
    case kInt4:
    case kInt8:
      return {
          .numeric_precision = Value::from_integer(std::int64_t{8} * get_type_info(type).length),
          .numeric_radix = Value::from_integer(2),
          .numeric_scale = Value::from_integer(0)};
    case kFloat4:
    case kFloat8:
      return {.numeric_precision = Value::from_integer(type == kFloat4 ? 24 : 53),
              .numeric_radix = Value::from_integer(2)};
    case kNumeric:
      if (!has_modifier) return {.numeric_radix = Value::from_integer(10)};
      return {.numeric_precision = Value::from_integer(unpack_numeric_modifier(modifier).precision),
              .numeric_radix = Value::from_integer(10),
              .numeric_scale = Value::from_integer(unpack_numeric_modifier(modifier).scale)};
    case kDate:
      return {.datetime_precision = Value::from_integer(0)};
    case kTime:
    case kTimeTz:
    case kTimestamp:
    case kTimestampTz:
      return {.datetime_precision =
                  Value::from_integer(has_modifier ? modifier : kDefaultSecondPrecision)};
    case kInterval: {
      const std::string fields = has_modifier ? format_interval_modifier(modifier) : "";
      return {.datetime_precision = Value::from_integer(
                  find_interval_precision(modifier).value_or(kDefaultSecondPrecision)),
              .interval_type = fields.starts_with(' ')
                                   ? Value::from_string(ascii::convert_to_upper(fields.substr(1)))
                                   : Value()};
    }
    default:
      return {};
  }
}

std::string format_data_type(TypeId type) {
  if (is_array_type(type)) return "ARRAY";
  return is_user_type(type) || type == TypeId::kCitext ? "USER-DEFINED" : format_type_name(type);
}

// Returns the schema and the name that `type` has in pg_type.
ast::RelationName get_catalog_type_name(TypeId type, CatalogReader& catalog) {
  if (!is_user_type(type))
    return {std::string(kCatalogSchema), std::string(get_type_info(type).name)};
  const std::optional<ast::RelationName> definition = find_definition_name(type, catalog);
  if (!definition) throw_concurrent_change("a type");
  return {definition->schema, (is_array_type(type) ? "_" : "") + definition->name};
}

// Like list_accessible_tables, with the virtual tables, which every role may read.
std::vector<TablePtr> list_all_accessible_tables(VirtualScan& scan, PrivilegeSet privileges) {
  std::vector<TablePtr> tables = list_accessible_tables(scan, privileges);
  tables.insert(tables.end(), get_virtual_tables().begin(), get_virtual_tables().end());
  return tables;
}

SequencePtr find_identity_sequence(CatalogReader& catalog, const TableDefinition& table,
                                   const ColumnDefinition& column) {
  if (column.identity == IdentityKind::kNone) return nullptr;
  for (const ObjectId id : table.owned_sequence_ids) {
    SequencePtr sequence = catalog.find_sequence(id);
    if (sequence && sequence->is_identity && sequence->owner_column_number == column.number) {
      return sequence;
    }
  }
  return nullptr;
}

void emit_column(VirtualScan& scan, const TableDefinition& table, const ColumnDefinition& column) {
  const std::string_view database_name = scan.context.database_name;
  const TypeDescriptor type = describe_type(column.type_id, column.type_modifier);
  const ast::RelationName type_name = get_catalog_type_name(column.type_id, scan.catalog);
  const SequencePtr sequence = find_identity_sequence(scan.catalog, table, column);
  const auto format_sequence_option = [&](std::int64_t SequenceDefinition::* option) {
    return sequence ? Value::from_string(std::to_string((*sequence).*option)) : Value();
  };
  constexpr std::array kIdentityNames = {"", "BY DEFAULT", "ALWAYS"};
  const bool has_collation = column.get_collation() != Collation::kDefault;
  const DeparseContext deparse_context{scan.catalog, scan.context};
  const bool needs_default = has_visible_default(column) && scan.is_column_used("column_default");
  scan.emit_row(
      {{"table_catalog", database_name},
       {"table_schema", table.schema},
       {"table_name", table.name},
       {"column_name", column.name},
       {"ordinal_position", column.number},
       {"column_default",
        make_nullable_text(needs_default ? format_resolved_expression(column.default_expression,
                                                                      table, deparse_context)
                                         : "")},
       {"is_nullable", format_yes_or_no(!column.is_not_null)},
       {"data_type", format_data_type(column.type_id)},
       {"character_maximum_length", type.maximum_length},
       {"character_octet_length", type.octet_length},
       {"numeric_precision", type.numeric_precision},
       {"numeric_precision_radix", type.numeric_radix},
       {"numeric_scale", type.numeric_scale},
       {"datetime_precision", type.datetime_precision},
       {"interval_type", type.interval_type},
       {"collation_catalog", make_nullable_text(has_collation ? database_name : "")},
       {"collation_schema", make_nullable_text(has_collation ? kCatalogSchema : "")},
       {"collation_name",
        make_nullable_text(has_collation ? get_collation_name(column.get_collation()) : "")},
       {"udt_catalog", database_name},
       {"udt_schema", type_name.schema},
       {"udt_name", type_name.name},
       {"dtd_identifier", std::to_string(column.number)},
       {"is_self_referencing", "NO"},
       {"is_identity", format_yes_or_no(sequence != nullptr)},
       {"identity_generation", make_nullable_text(kIdentityNames[to_integer(column.identity)])},
       {"identity_start", format_sequence_option(&SequenceDefinition::start)},
       {"identity_increment", format_sequence_option(&SequenceDefinition::increment)},
       {"identity_maximum", format_sequence_option(&SequenceDefinition::maximum)},
       {"identity_minimum", format_sequence_option(&SequenceDefinition::minimum)},
       {"identity_cycle", format_yes_or_no(sequence && sequence->is_cyclic)},
       {"is_generated", column.is_generated() ? "ALWAYS" : "NEVER"},
       {"generation_expression", make_nullable_text(format_resolved_expression(
                                     column.generation_expression, table, deparse_context))},
       {"is_updatable", format_yes_or_no(is_updatable(table, column.number, scan.catalog))}});
}

void generate_columns(VirtualScan& scan) {
  for (const TablePtr& table : list_all_accessible_tables(scan, kColumnPrivileges)) {
    for (const ColumnDefinition& column : table->columns) {
      if (column.is_dropped || is_system_column(*table, column)) continue;
      emit_column(scan, *table, column);
    }
  }
}

void generate_schemata(VirtualScan& scan) {
  const Authorizer& authorizer = scan.context.authorizer;
  const RoleDefinition owner = authorizer.get_schema_owner(scan.catalog);
  for (const SchemaDefinition& schema : scan.catalog.list_schemas()) {
    if (!scan.catalog.has_schema_usage(schema)) continue;
    const bool is_system = schema.name == kCatalogSchema || schema.name == kInformationSchema;
    scan.emit_row({{"catalog_name", scan.context.database_name},
                   {"schema_name", schema.name},
                   {"schema_owner", (is_system ? authorizer.get_initial_role() : owner).name}});
  }
}

void generate_sequences(VirtualScan& scan) {
  for (const SequencePtr& sequence : scan.list_sequences()) {
    if (sequence->is_identity) continue;
    if (!has_any_privilege(scan.context, sequence->id, kSequencePrivileges)) continue;
    const TypeDescriptor type = describe_type(sequence->type_id, kNoTypeModifier);
    scan.emit_row({{"sequence_catalog", scan.context.database_name},
                   {"sequence_schema", sequence->schema},
                   {"sequence_name", sequence->name},
                   {"data_type", format_type_name(sequence->type_id)},
                   {"numeric_precision", type.numeric_precision},
                   {"numeric_precision_radix", type.numeric_radix},
                   {"numeric_scale", type.numeric_scale},
                   {"start_value", std::to_string(sequence->start)},
                   {"minimum_value", std::to_string(sequence->minimum)},
                   {"maximum_value", std::to_string(sequence->maximum)},
                   {"increment", std::to_string(sequence->increment)},
                   {"cycle_option", format_yes_or_no(sequence->is_cyclic)}});
  }
}

bool is_insertable(const TableDefinition& table, CatalogReader& catalog) {
  return table.kind == RelationKind::kTable ||
         std::ranges::any_of(table.columns, [&](const ColumnDefinition& column) {
           return is_updatable(table, column.number, catalog);
         });
}

bool has_replacing_trigger(const TableDefinition& view, TriggerEvent event) {
  return std::ranges::any_of(view.triggers, [&](const TriggerDefinition& trigger) {
    return trigger.timing == TriggerTiming::kInsteadOf && trigger.has_event(event);
  });
}

void generate_tables(VirtualScan& scan) {
  for (const TablePtr& table : list_all_accessible_tables(scan, kGrantableTablePrivileges)) {
    scan.emit_row({{"table_catalog", scan.context.database_name},
                   {"table_schema", table->schema},
                   {"table_name", table->name},
                   {"table_type", is_listed_as_view(*table)            ? "VIEW"
                                  : is_temporary_schema(table->schema) ? "LOCAL TEMPORARY"
                                                                       : "BASE TABLE"},
                   {"is_insertable_into", format_yes_or_no(is_insertable(*table, scan.catalog))},
                   {"is_typed", "NO"}});
  }
}

void generate_views(VirtualScan& scan) {
  const bool needs_definition = scan.is_column_used("view_definition") && is_owner(scan.context);
  for (const TablePtr& view : list_accessible_tables(scan, kGrantableTablePrivileges)) {
    if (view->kind != RelationKind::kView) continue;
    scan.emit_row(
        {{"table_catalog", scan.context.database_name},
         {"table_schema", view->schema},
         {"table_name", view->name},
         {"view_definition",
          make_nullable_text(
              needs_definition ? format_view_definition(*view, {scan.catalog, scan.context}) : "")},
         {"check_option",
          std::array{"NONE", "LOCAL", "CASCADED"}.at(to_integer(get_check_option(*view)))},
         {"is_updatable", format_yes_or_no(is_updatable(*view, 0, scan.catalog))},
         {"is_insertable_into", format_yes_or_no(is_insertable(*view, scan.catalog))},
         {"is_trigger_updatable",
          format_yes_or_no(has_replacing_trigger(*view, TriggerEvent::kUpdate))},
         {"is_trigger_deletable",
          format_yes_or_no(has_replacing_trigger(*view, TriggerEvent::kDelete))},
         {"is_trigger_insertable_into",
          format_yes_or_no(has_replacing_trigger(*view, TriggerEvent::kInsert))}});
  }
}

}  // namespace

std::vector<TablePtr> list_accessible_tables(VirtualScan& scan, PrivilegeSet privileges) {
  std::vector<TablePtr> tables = scan.list_tables();
  std::erase_if(tables, [](const TablePtr& table) { return table->is_materialized_view(); });
  if (is_owner(scan.context)) return tables;
  std::erase_if(tables, [&](const TablePtr& table) {
    if (is_temporary_schema(table->schema))
      return table->schema != scan.context.session.get_temporary_schema().name;
    return (scan.context.authorizer.get_authorization(scan.context)
                ->get_privileges_on_any_column(table->id) &
            privileges) == 0;
  });
  return tables;
}

VirtualTableSources get_information_schema_relation_sources() {
  static constexpr auto kSources = std::to_array<VirtualTableSource>({
      {13001, "columns", generate_columns,
       "table_catalog:name table_schema:name table_name:name column_name:name "
       "ordinal_position:int4 column_default:varchar? is_nullable:varchar data_type:varchar "
       "character_maximum_length:int4? character_octet_length:int4? numeric_precision:int4? "
       "numeric_precision_radix:int4? numeric_scale:int4? datetime_precision:int4? "
       "interval_type:varchar? interval_precision:int4? character_set_catalog:name? "
       "character_set_schema:name? character_set_name:name? collation_catalog:name? "
       "collation_schema:name? collation_name:name? domain_catalog:name? domain_schema:name? "
       "domain_name:name? udt_catalog:name udt_schema:name udt_name:name scope_catalog:name? "
       "scope_schema:name? scope_name:name? maximum_cardinality:int4? dtd_identifier:name "
       "is_self_referencing:varchar is_identity:varchar identity_generation:varchar? "
       "identity_start:varchar? identity_increment:varchar? identity_maximum:varchar? "
       "identity_minimum:varchar? identity_cycle:varchar is_generated:varchar "
       "generation_expression:varchar? is_updatable:varchar",
       kInformationSchema},
      {13002, "routines", nullptr,
       "specific_catalog:name specific_schema:name specific_name:name routine_catalog:name "
       "routine_schema:name routine_name:name routine_type:varchar data_type:varchar "
       "routine_body:varchar routine_definition:varchar? external_language:varchar",
       kInformationSchema},
      {13003, "schemata", generate_schemata,
       "catalog_name:name schema_name:name schema_owner:name default_character_set_catalog:name? "
       "default_character_set_schema:name? default_character_set_name:name? sql_path:varchar?",
       kInformationSchema},
      {13004, "sequences", generate_sequences,
       "sequence_catalog:name sequence_schema:name sequence_name:name data_type:varchar "
       "numeric_precision:int4 numeric_precision_radix:int4 numeric_scale:int4 start_value:varchar "
       "minimum_value:varchar maximum_value:varchar increment:varchar cycle_option:varchar",
       kInformationSchema},
      {13005, "tables", generate_tables,
       "table_catalog:name table_schema:name table_name:name table_type:varchar "
       "self_referencing_column_name:name? reference_generation:varchar? "
       "user_defined_type_catalog:name? user_defined_type_schema:name? "
       "user_defined_type_name:name? is_insertable_into:varchar is_typed:varchar "
       "commit_action:varchar?",
       kInformationSchema},

      {13007, "views", generate_views,
       "table_catalog:name table_schema:name table_name:name view_definition:varchar? "
       "check_option:varchar is_updatable:varchar is_insertable_into:varchar "
       "is_trigger_updatable:varchar is_trigger_deletable:varchar "
       "is_trigger_insertable_into:varchar",
       kInformationSchema},
  });
  return kSources;
}

}  // namespace holdfast::sql
