#include "sql/catalog/user_types.h"
#include <fmt/format.h>
#include <algorithm>
#include <ranges>
#include "sql/catalog/extensions.h"
#include "sql/parser/name_text.h"
#include "sql/parser/sql_text.h"
#include "sql/parser/tokens.h"
#include "sql/resolved/row_types.h"
#include "sql/routine_runner.h"
#include "sql/types/ascii.h"
#include "sql/types/range.h"
#include "sql/types/record_input.h"
#include "sql/types/type_info.h"
#include "sql/types/type_modifier.h"
#include "sql/types/type_oid.h"
#include "sql/types/value_errors.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

struct TypeReference {
  TypeId type;
  std::size_t offset;
  std::size_t size;
};

std::optional<TypeId> parse_reference_schema(std::string_view schema) {
  if (!schema.starts_with(kTypeReferencePrefix)) return std::nullopt;
  const auto number =
      ascii::parse_number<std::uint32_t>(schema.substr(kTypeReferencePrefix.size()));
  if (!number || *number >= kFirstUserTypeOid / 2) return std::nullopt;
  return static_cast<TypeId>(kFirstUserTypeOid + 2 * *number);
}

// Returns the offset after the result of format_identifier() that starts at `offset`.
std::size_t skip_identifier(std::string_view text, std::size_t offset) {
  if (!text.substr(offset).starts_with('"')) {
    return std::min(text.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_", offset),
                    text.size());
  }
  while (text.substr(offset).starts_with('"'))
    offset = std::min(text.find('"', offset + 1), text.size() - 1) + 1;
  return offset;
}

std::vector<TypeReference> scan_references(std::string_view text) {
  constexpr std::size_t kMaxSchemaSize = 20;
  std::vector<TypeReference> references;
  for (std::size_t offset = text.find(kTypeReferencePrefix); offset != std::string_view::npos;
       offset = text.find(kTypeReferencePrefix, offset + 1)) {
    const std::size_t schema_size = text.substr(offset, kMaxSchemaSize).find('.');
    if (schema_size == std::string_view::npos) continue;
    if (const auto type = parse_reference_schema(text.substr(offset, schema_size))) {
      references.push_back(
          {*type, offset, skip_identifier(text, offset + schema_size + 1) - offset});
    }
  }
  return references;
}

// Omits the matches inside a literal, a comment or another identifier.
std::vector<TypeReference> scan_sql_references(std::string_view sql_text) {
  std::vector<TypeReference> references = scan_references(sql_text);
  if (references.empty()) return references;
  const std::vector<converter::Token> tokens = converter::scan_tokens(sql_text);
  std::erase_if(references, [&](const TypeReference& reference) {
    return !std::ranges::binary_search(tokens, reference.offset, {}, &converter::Token::offset);
  });
  return references;
}

EnumDefinition get_enum(TypeId type, CatalogReader& catalog) {
  if (auto definition = catalog.find_enum(get_definition_id(type))) return std::move(*definition);
  throw_sql_error(sqlstate::kUndefinedObject,
                  fmt::format("type with OID {} does not exist", to_integer(type)));
}

EnumDefinition get_latest_enum(TypeId type, const ExecutionContext& context) {
  CatalogReader latest_catalog(context, ReadMode::kLatest);
  if (auto definition = latest_catalog.find_enum(get_definition_id(type)))
    return std::move(*definition);
  // The statement's snapshot may still have a type that was dropped since.
  CatalogReader catalog(context);
  return get_enum(type, catalog);
}

// `schema` is not empty.
std::optional<TypeId> find_defined_type(std::string_view schema, std::string_view name,
                                        CatalogReader& catalog) {
  if (const auto definition = catalog.find_enum(schema, name))
    return make_enum_type(definition->id);
  const std::optional<RelationEntry> relation = catalog.find_relation(schema, name);
  if (!relation || relation->id >= kTypeDefinitionIdLimit) return std::nullopt;
  // The lookup also makes a plan depend on the fields.
  return catalog.find_table(relation->id) ? std::optional(make_row_type(relation->id))
                                          : std::nullopt;
}

void replace_references(std::string& text, const std::vector<TypeReference>& references,
                        CatalogReader& catalog) {
  for (const TypeReference& reference : std::views::reverse(references)) {
    const std::optional<ast::RelationName> definition =
        find_definition_name(reference.type, catalog);
    if (!definition) continue;
    text.replace(reference.offset, reference.size,
                 find_type("", definition->name, catalog) == reference.type
                     ? format_identifier(definition->name)
                     : format_qualified_name(definition->schema, definition->name));
  }
}

Value resolve_label(const EnumDefinition& definition, const Value& label) {
  const auto entry = find_enum_label(definition, label.get_string());
  if (entry != definition.labels.end()) return Value::from_string(entry->value);
  throw_sql_error(sqlstate::kInvalidTextRepresentation,
                  fmt::format("invalid input value for enum {}: {}", definition.name,
                              quote_input(label.get_string())));
}

// The binary format of any array differs from that of bytea[] only in the element type's OID.
// Like PostgreSQL, this ignores the OID of a user type, which differs between databases.
std::string convert_to_bytea_array(std::string_view bytes) {
  constexpr std::size_t kOidOffset = 8;
  std::string oid;
  append_binary_value(oid, TypeId::kOid, Value::from_integer(to_integer(TypeId::kBytea)));
  std::string result(bytes);
  if (result.size() >= kOidOffset + oid.size()) result.replace(kOidOffset, oid.size(), oid);
  return result;
}

// Returns the inputs of the elements of an array.
Value split_array_input(std::string_view bytes, InputFormat format,
                        const ExecutionContext& context) {
  Scheduler& scheduler = context.access.get_scheduler();
  return format == InputFormat::kText
             ? parse_input_value(scheduler, TypeId::kTextArray, bytes, format, {})
             : parse_input_value(scheduler, TypeId::kByteaArray, convert_to_bytea_array(bytes),
                                 format, {});
}

Value parse_record(std::span<const RecordField> fields, std::string_view bytes, InputFormat format,
                   const ExecutionContext& context) {
  check_stack_depth();
  const FieldInputs inputs = format == InputFormat::kText
                                 ? split_record_text(bytes, fields.size())
                                 : split_binary_record(bytes, fields.size());
  std::vector<Value> values(fields.size());
  std::size_t size = 0;
  for (std::size_t index = 0; index < fields.size(); ++index) {
    if (!inputs[index]) continue;
    const RecordField& field = fields[index];
    Value& value = values[index];
    const std::optional<Value> modified_value =
        format == InputFormat::kText
            ? parse_by_modifier(field.type_id, field.type_modifier, *inputs[index])
            : std::nullopt;
    value = modified_value ? *modified_value
            : is_user_type(field.type_id)
                ? parse_user_type_input(field.type_id, *inputs[index], format, context)
                : parse_input_value(context.access.get_scheduler(), field.type_id, *inputs[index],
                                    format, context.format_settings);
    if (field.type_modifier != kNoTypeModifier) {
      value = apply_type_modifier(field.type_id, field.type_modifier, value,
                                  /*is_explicit_cast=*/false);
    }
    check_value_size(size += value.get_heap_size());
    context.access.check_interrupts();
  }
  check_field_domains(fields, values, context);
  return make_record_value(fields, std::move(values));
}

// Returns the parser for a user type, or for the elements of its array type.
std::function<Value(std::string_view)> make_element_parser(TypeId type, InputFormat format,
                                                           const ExecutionContext& context) {
  if (get_user_type_kind(type) == UserTypeKind::kEnum) {
    return [definition = get_latest_enum(type, context)](std::string_view label) {
      return resolve_label(definition, parse_binary_value(TypeId::kText, label));
    };
  }
  CatalogReader catalog(context);
  return [fields = list_row_fields(RowType{get_definition_id(type)}, catalog), format, &context](
             std::string_view bytes) { return parse_record(fields, bytes, format, context); };
}

// With two arguments, a NULL stands for the first or the last label.
Value list_enum_range(Arguments arguments, const CallContext& context) {
  const EnumDefinition definition = get_latest_enum(context.argument_types[0], *context.execution);
  const auto has_bound = [&](std::size_t index) {
    return arguments.size() == 2 && !arguments[index].is_null();
  };
  std::vector<Value> values;
  for (const EnumLabel& label : definition.labels) {
    if (has_bound(0) && label.value < arguments[0].get_string()) continue;
    if (has_bound(1) && label.value > arguments[1].get_string()) break;
    values.push_back(Value::from_string(label.value));
  }
  return Value::from_array(std::move(values));
}

template <bool kIsFirst>
Value get_enum_bound(Arguments arguments, const CallContext& context) {
  const Value range = list_enum_range(arguments, context);
  if (range.get_elements().empty()) {
    throw_sql_error(sqlstate::kObjectNotInPrerequisiteState, "enum type contains no values");
  }
  return kIsFirst ? range.get_elements().front() : range.get_elements().back();
}

Value is_type_visible(Arguments arguments, const CallContext& context) {
  const auto type = get_type_by_oid(arguments[0].get_integer());
  if (!is_user_type(type))
    return find_type_info(type) != nullptr ? Value::from_bool(true) : Value();
  CatalogReader catalog(*context.execution);
  const std::optional<ast::RelationName> definition = find_definition_name(type, catalog);
  if (!definition) return {};
  return Value::from_bool(find_type("", definition->name, catalog) ==
                          (is_array_type(type) ? get_element_type(type) : type));
}

}  // namespace

std::optional<TypeId> find_type(std::string_view schema, std::string_view name,
                                CatalogReader& catalog) {
  const std::optional<TypeId> builtin_type = find_type_by_name(name);
  const std::string_view extension = builtin_type ? get_owning_extension(*builtin_type) : "";
  if (builtin_type && extension.empty() && (schema.empty() || schema == kCatalogSchema))
    return builtin_type;
  const auto installed = extension.empty() ? std::nullopt : catalog.find_extension(extension);
  if (const std::optional<TypeId> type = parse_reference_schema(schema)) {
    return find_definition_name(*type, catalog) ? type : std::nullopt;
  }
  catalog.check_schema_usage(schema);
  for (const std::string& searched_schema :
       schema.empty() ? catalog.list_searched_schemas(name) : std::vector{std::string(schema)}) {
    if (installed && installed->schema.name == searched_schema) return builtin_type;
    if (const auto type = find_defined_type(searched_schema, name, catalog)) return type;
    if (!name.starts_with('_')) continue;
    if (const auto type = find_defined_type(searched_schema, name.substr(1), catalog))
      return get_array_type(*type);
  }
  return std::nullopt;
}

TypeId get_type(std::string_view schema, std::string_view name, CatalogReader& catalog) {
  if (const auto type = find_type(schema, name, catalog)) return *type;
  if ((schema.empty() || schema == kCatalogSchema) && !find_type_by_name(name))
    return get_type_by_name(name);
  catalog.check_schema_exists(schema);
  throw_sql_error(sqlstate::kUndefinedObject, fmt::format("type \"{}{}{}\" does not exist", schema,
                                                          schema.empty() ? "" : ".", name));
}

std::optional<TypeId> parse_user_type_name(std::string_view text, CatalogReader& catalog) {
  text = ascii::trim_spaces(text);
  const bool is_array = text.ends_with("[]");
  const auto names = parse_identifier_list(text.substr(0, text.size() - (is_array ? 2 : 0)), '.');
  if (!names || names->empty() || names->size() > 2) return std::nullopt;
  const auto type = find_type(names->size() == 2 ? names->front() : "", names->back(), catalog);
  if (!type || (!is_user_type(*type) && get_owning_extension(*type).empty())) return std::nullopt;
  return is_array ? get_array_type(*type) : *type;
}

std::optional<std::string> find_user_type_name(TypeId type, const CallContext& context) {
  if (context.execution == nullptr) return std::nullopt;
  CatalogReader catalog(*context.execution);
  if (!find_definition_name(type, catalog)) return std::nullopt;
  return replace_type_references(format_type_name(type), catalog);
}

std::optional<ast::RelationName> find_definition_name(TypeId type, CatalogReader& catalog) {
  const auto get_name = [](const auto& definition) -> std::optional<ast::RelationName> {
    if (!definition) return std::nullopt;
    return ast::RelationName{definition->schema, definition->name};
  };
  switch (get_user_type_kind(type)) {
    case UserTypeKind::kEnum:
      return get_name(catalog.find_enum(get_definition_id(type)));
    case UserTypeKind::kRow:
      return get_name(catalog.find_table(get_definition_id(type)));
  }
  return std::nullopt;
}

std::string replace_type_references(std::string text, CatalogReader& catalog) {
  if (text == "citext" || text == "citext[]")
    return format_extension_qualifier("citext", catalog) + text;
  if (const auto type = text.starts_with("pg_") ? find_type_by_name(text) : std::nullopt;
      type && is_anonymous_range_type(*type)) {
    for (const TablePtr& domain : catalog.list_type_relations(RelationKind::kDomain)) {
      if (!domain->columns.empty() && get_declared_type(domain->columns[0]) == type)
        text = format_type_name(make_row_type(domain->id));
    }
  }
  replace_references(text, scan_sql_references(text), catalog);
  return text;
}

void name_error_types(SqlError& error, const ExecutionContext& context) {
  CatalogReader catalog(context, ReadMode::kLatest);
  for (std::string* text : {&error.message, &error.detail, &error.hint}) {
    replace_references(*text, scan_references(*text), catalog);
  }
}

void call_with_type_names(const ExecutionContext& context, const std::function<void()>& function) {
  std::optional<SqlError> error;
  try {
    function();
    return;
  } catch (const SqlException& exception) {
    error = exception.get_error();
    if (scan_references(error->message + error->detail + error->hint).empty()) throw;
  }
  // A lookup may suspend, which an exception handler must not.
  name_error_types(*error, context);
  throw SqlException(std::move(*error));
}

std::vector<EnumLabel>::const_iterator find_enum_label(const EnumDefinition& definition,
                                                       std::string_view label) {
  return std::ranges::find(definition.labels, label,
                           [](const EnumLabel& entry) { return get_enum_label(entry.value); });
}

Value parse_user_type_input(TypeId type, std::string_view bytes, InputFormat format,
                            const ExecutionContext& context) {
  const auto parse_element = make_element_parser(type, format, context);
  if (!is_array_type(type)) return parse_element(bytes);
  const Value inputs = split_array_input(bytes, format, context);
  std::vector<Value> values;
  std::size_t heap_size = 0;
  for (const Value& input : inputs.get_elements()) {
    context.access.check_interrupts();
    values.push_back(input.is_null() ? input : parse_element(input.get_string()));
    check_value_size(heap_size += values.back().get_heap_size());
  }
  return Value::from_array(std::move(values), inputs.is_zero_based());
}

void record_input_dependencies(TypeId type, CatalogReader& catalog) {
  std::set<TypeId> visited_types;
  for (std::vector pending_types = {type}; !pending_types.empty();) {
    type = pending_types.back();
    pending_types.pop_back();
    if (!is_user_type(type) || !visited_types.insert(type).second) continue;
    if (!find_definition_name(type, catalog) || !has_row_elements(type)) continue;
    for (const ColumnDefinition& column : catalog.find_table(get_definition_id(type))->columns)
      pending_types.push_back(get_declared_type(column));
  }
}

void check_domain_value(ObjectId domain_id, const Value& value, const ExecutionContext& context) {
  if (domain_id != kNoObject) context.get_routines().check_domain_value(domain_id, value, context);
}

void check_field_domains(std::span<const RecordField> fields, std::span<const Value> values,
                         const ExecutionContext& context) {
  for (std::size_t index = 0; index < fields.size(); ++index)
    check_domain_value(fields[index].domain_id, values[index], context);
}

FunctionTable make_user_type_functions() {
  using enum TypeId;
  constexpr Volatility kStable = Volatility::kStable;
  constexpr bool kNotStrict = false;
  return {.functions = {
              {"enum_first", {kAnyEnum}, kAnyEnum, get_enum_bound<true>, kStable, kNotStrict},
              {"enum_last", {kAnyEnum}, kAnyEnum, get_enum_bound<false>, kStable, kNotStrict},
              {"enum_range", {kAnyEnum}, kAnyArray, list_enum_range, kStable, kNotStrict},
              {"enum_range", {kAnyEnum, kAnyEnum}, kAnyArray, list_enum_range, kStable, kNotStrict},
              {"pg_type_is_visible", {kOid}, kBool, is_type_visible, kStable},
          }};
}

}  // namespace holdfast::sql
