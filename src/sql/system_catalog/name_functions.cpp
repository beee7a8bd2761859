#include "sql/system_catalog/name_functions.h"

#include "sql/catalog/oid_input.h"
#include "sql/catalog/virtual_tables.h"
#include "sql/parser/name_text.h"
#include "sql/parser/sql_text.h"
#include "sql/system_catalog/definition_text.h"
#include "sql/system_catalog/virtual_scan.h"
#include "sql/types/ascii.h"

namespace holdfast::sql {
namespace {

// The reg* types. Their text is a name, a number, or "-" for zero.

Value format_unnamed_oid(const Value& oid) {
  return Value::from_string(oid.get_integer() == 0 ? "-" : std::to_string(oid.get_integer()));
}

Value find_regclass(Arguments arguments, const CallContext& context) {
  if (const auto names = parse_identifier_list(arguments[0].get_string(), '.');
      !names || names->empty())
    return {};
  const ast::RelationName name =
      parse_relation_name(arguments[0].get_string(), context.execution->database_name);
  CatalogReader catalog(*context.execution);
  catalog.check_schema_usage(name.schema);
  const auto relation = catalog.find_relation(name.schema, name.name);
  return relation ? Value::from_integer(to_integer(relation->id)) : Value();
}

Value cast_to_regclass(Arguments arguments, const CallContext& context) {
  CatalogReader catalog(*context.execution);
  return Value::from_integer(to_integer(parse_regclass(
      arguments[0].get_string(), catalog, NameOrigin::kSession, context.execution->database_name)));
}

Value format_regclass(Arguments arguments, const CallContext& context) {
  CatalogReader catalog(*context.execution);
  const auto relation = catalog.find_relation(static_cast<ObjectId>(arguments[0].get_integer()));
  return relation ? Value::from_string(format_relation_name(*relation, catalog))
                  : format_unnamed_oid(arguments[0]);
}

Value is_table_visible(Arguments arguments, const CallContext& context) {
  CatalogReader catalog(*context.execution);
  const auto relation = catalog.find_relation(static_cast<ObjectId>(arguments[0].get_integer()));
  return relation ? Value::from_bool(is_relation_visible(*relation, catalog)) : Value();
}

Value find_regnamespace(Arguments arguments, const CallContext& context) {
  const auto schema = CatalogReader(*context.execution)
                          .find_schema(parse_relation_name(arguments[0].get_string()).name);
  return schema ? Value::from_integer(to_integer(schema->id)) : Value();
}

Value parse_regnamespace(Arguments arguments, const CallContext& context) {
  if (auto oid = parse_oid_text(arguments[0].get_string())) return *oid;
  Value oid = find_regnamespace(arguments, context);
  if (oid.is_null()) throw_undefined_schema(parse_relation_name(arguments[0].get_string()).name);
  return oid;
}

Value format_regnamespace(Arguments arguments, const CallContext& context) {
  for (const SchemaDefinition& schema : CatalogReader(*context.execution).list_schemas()) {
    if (to_integer(schema.id) == arguments[0].get_integer())
      return Value::from_string(format_identifier(schema.name));
  }
  return format_unnamed_oid(arguments[0]);
}

// Every collation is in pg_catalog.
Value is_collation_visible(Arguments arguments, const CallContext& /*context*/) {
  const std::int64_t oid = arguments[0].get_integer();
  return std::ranges::count(kCollationOids, oid) > 0 ? Value::from_bool(true) : Value();
}

Value list_current_schemas(Arguments arguments, const CallContext& context) {
  CatalogReader catalog(*context.execution);
  const bool includes_implicit = !arguments.empty() && arguments[0].get_bool();
  std::vector<Value> names;
  std::ranges::transform(
      includes_implicit ? catalog.list_searched_schemas() : catalog.get_search_path(),
      std::back_inserter(names), Value::from_string);
  return Value::from_array(std::move(names));
}

Value get_own_temporary_schema(Arguments /*arguments*/, const CallContext& context) {
  const auto schema = CatalogReader(*context.execution).find_schema(kTemporarySchemaAlias);
  return Value::from_integer(schema ? to_integer(schema->id) : 0);
}

Value is_other_temporary_schema(Arguments arguments, const CallContext& context) {
  CatalogReader catalog(*context.execution);
  return Value::from_bool(
      std::ranges::any_of(catalog.list_schemas(), [&](const SchemaDefinition& schema) {
        return std::cmp_equal(to_integer(schema.id), arguments[0].get_integer()) &&
               is_temporary_schema(schema.name) && !catalog.has_schema_usage(schema);
      }));
}

Value get_current_schema(Arguments arguments, const CallContext& context) {
  const Value names = list_current_schemas(arguments, context);
  return names.get_elements().empty() ? Value() : names.get_elements().front();
}

}  // namespace

FunctionTable make_name_functions() {
  using enum TypeId;
  constexpr Volatility kStable = Volatility::kStable;
  return {.functions =
              {
                  {"to_regclass", {kText}, kRegclass, find_regclass, kStable},
                  {"to_regnamespace", {kText}, kRegnamespace, find_regnamespace, kStable},
                  {"pg_table_is_visible", {kOid}, kBool, is_table_visible, kStable},
                  {"pg_collation_is_visible", {kOid}, kBool, is_collation_visible, kStable},
                  {"pg_my_temp_schema", {}, kOid, get_own_temporary_schema, kStable},
                  {"pg_is_other_temp_schema", {kOid}, kBool, is_other_temporary_schema, kStable},
                  {"current_schema", {}, kName, get_current_schema, kStable},
                  {"current_schemas", {kBool}, kNameArray, list_current_schemas, kStable},
              },
          .casts = {
              {kText, kRegclass, CastContext::kImplicit, cast_to_regclass, kStable},
              {kRegclass, kText, CastContext::kAssignment, format_regclass, kStable},
              {kText, kRegnamespace, CastContext::kExplicit, parse_regnamespace, kStable},
              {kRegnamespace, kText, CastContext::kAssignment, format_regnamespace, kStable},

          }};
}

}  // namespace holdfast::sql
