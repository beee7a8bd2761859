#include "sql/catalog/enums.h"
#include <fmt/format.h>
#include <algorithm>
#include <ranges>
#include "sql/parser/name_text.h"
#include "sql/parser/sql_text.h"
#include "sql/parser/tokens.h"
#include "sql/types/ascii.h"
#include "sql/types/type_info.h"
#include "sql/types/value_errors.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

struct EnumReference {
  ObjectId id;
  std::size_t offset;
  std::size_t size;
};

std::optional<ObjectId> parse_reference_schema(std::string_view schema) {
  if (!schema.starts_with(kEnumReferencePrefix)) return std::nullopt;
  const auto number =
      ascii::parse_number<std::uint32_t>(schema.substr(kEnumReferencePrefix.size()));
  return number ? std::optional(ObjectId{*number}) : std::nullopt;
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

std::vector<EnumReference> scan_references(std::string_view text) {
  constexpr std::size_t kMaxSchemaSize = 20;
  std::vector<EnumReference> references;
  for (std::size_t offset = text.find(kEnumReferencePrefix); offset != std::string_view::npos;
       offset = text.find(kEnumReferencePrefix, offset + 1)) {
    const std::size_t schema_size = text.substr(offset, kMaxSchemaSize).find('.');
    if (schema_size == std::string_view::npos) continue;
    if (const auto id = parse_reference_schema(text.substr(offset, schema_size))) {
      references.push_back({*id, offset, skip_identifier(text, offset + schema_size + 1) - offset});
    }
  }
  return references;
}

// Omits the matches inside a literal, a comment or another identifier.
std::vector<EnumReference> scan_sql_references(std::string_view sql_text) {
  std::vector<EnumReference> references = scan_references(sql_text);
  if (references.empty()) return references;
  const std::vector<converter::Token> tokens = converter::scan_tokens(sql_text);
  std::erase_if(references, [&](const EnumReference& reference) {
    return !std::ranges::binary_search(tokens, reference.offset, {}, &converter::Token::offset);
  });
  return references;
}

EnumDefinition get_enum(TypeId type, CatalogReader& catalog) {
  if (auto definition = catalog.find_enum(get_enum_id(type))) return std::move(*definition);
  throw_sql_error(sqlstate::kUndefinedObject,
                  fmt::format("type with OID {} does not exist", to_integer(type)));
}

EnumDefinition get_latest_enum(TypeId type, const ExecutionContext& context) {
  CatalogReader latest_catalog(context, ReadMode::kLatest);
  if (auto definition = latest_catalog.find_enum(get_enum_id(type))) return std::move(*definition);
  // The statement's snapshot may still have a type that was dropped since.
  CatalogReader catalog(context);
  return get_enum(type, catalog);
}

bool is_enum_visible(const EnumDefinition& definition, CatalogReader& catalog) {
  return find_type("", definition.name, catalog) == make_enum_type(definition.id);
}

void replace_references(std::string& text, const std::vector<EnumReference>& references,
                        CatalogReader& catalog) {
  for (const EnumReference& reference : std::views::reverse(references)) {
    const std::optional<EnumDefinition> definition = catalog.find_enum(reference.id);
    if (!definition) continue;
    text.replace(reference.offset, reference.size,
                 is_enum_visible(*definition, catalog)
                     ? format_identifier(definition->name)
                     : format_qualified_name(definition->schema, definition->name));
  }
}

Value resolve_label(const EnumDefinition& definition, const Value& label) {
  if (label.is_null()) return {};
  const auto entry = find_enum_label(definition, label.get_string());
  if (entry != definition.labels.end()) return Value::from_string(entry->value);
  throw_sql_error(sqlstate::kInvalidTextRepresentation,
                  fmt::format("invalid input value for enum {}: {}", definition.name,
                              quote_input(label.get_string())));
}

// The binary format of an enum array differs from that of text[] only in the element type's OID.
// Like PostgreSQL, this ignores the OID, which differs between databases.
std::string convert_to_text_array(std::string_view bytes) {
  constexpr std::size_t kOidOffset = 8;
  std::string oid;
  append_binary_value(oid, TypeId::kOid, Value::from_integer(to_integer(TypeId::kText)));
  std::string result(bytes);
  if (result.size() >= kOidOffset + oid.size()) result.replace(kOidOffset, oid.size(), oid);
  return result;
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
  const auto type = static_cast<TypeId>(arguments[0].get_integer());
  if (!is_user_type(type))
    return find_type_info(type) != nullptr ? Value::from_bool(true) : Value();
  CatalogReader catalog(*context.execution);
  const std::optional<EnumDefinition> definition = catalog.find_enum(get_enum_id(type));
  return definition ? Value::from_bool(is_enum_visible(*definition, catalog)) : Value();
}

}  // namespace

std::optional<TypeId> find_type(std::string_view schema, std::string_view name,
                                CatalogReader& catalog) {
  if (schema.empty() || schema == kCatalogSchema) {
    if (const auto type = find_type_by_name(name)) return type;
  }
  const std::optional<ObjectId> id = parse_reference_schema(schema);
  if (!id) catalog.check_schema_usage(schema);
  if (const auto definition = id ? catalog.find_enum(*id) : catalog.find_enum(schema, name)) {
    return make_enum_type(definition->id);
  }
  const auto element =
      name.starts_with('_') ? catalog.find_enum(schema, name.substr(1)) : std::nullopt;
  return element ? std::optional(get_array_type(make_enum_type(element->id))) : std::nullopt;
}

TypeId get_type(std::string_view schema, std::string_view name, CatalogReader& catalog) {
  if (const auto type = find_type(schema, name, catalog)) return *type;
  if (schema.empty() || schema == kCatalogSchema) return get_type_by_name(name);
  catalog.check_schema_exists(schema);
  throw_sql_error(sqlstate::kUndefinedObject,
                  fmt::format("type \"{}.{}\" does not exist", schema, name));
}

std::optional<TypeId> parse_user_type_name(std::string_view text, CatalogReader& catalog) {
  text = ascii::trim_spaces(text);
  const bool is_array = text.ends_with("[]");
  const auto names = parse_identifier_list(text.substr(0, text.size() - (is_array ? 2 : 0)), '.');
  if (!names || names->empty() || names->size() > 2) return std::nullopt;
  const auto type = find_type(names->size() == 2 ? names->front() : "", names->back(), catalog);
  if (!type || !is_user_type(*type)) return std::nullopt;
  return is_array ? get_array_type(*type) : *type;
}

std::optional<std::string> find_user_type_name(TypeId type, const CallContext& context) {
  if (context.execution == nullptr) return std::nullopt;
  CatalogReader catalog(*context.execution);
  if (!catalog.find_enum(get_enum_id(type))) return std::nullopt;
  return replace_enum_references(format_type_name(type), catalog);
}

std::string replace_enum_references(std::string text, CatalogReader& catalog) {
  replace_references(text, scan_sql_references(text), catalog);
  return text;
}

void call_with_enum_names(const ExecutionContext& context, const std::function<void()>& function) {
  std::optional<SqlError> error;
  try {
    function();
    return;
  } catch (const SqlException& exception) {
    error = exception.get_error();
    if (scan_references(error->message + error->detail + error->hint).empty()) throw;
  }
  // A lookup may suspend, which an exception handler must not.
  CatalogReader catalog(context, ReadMode::kLatest);
  for (std::string* text : {&error->message, &error->detail, &error->hint}) {
    replace_references(*text, scan_references(*text), catalog);
  }
  throw SqlException(std::move(*error));
}

std::vector<EnumLabel>::const_iterator find_enum_label(const EnumDefinition& definition,
                                                       std::string_view label) {
  return std::ranges::find(definition.labels, label,
                           [](const EnumLabel& entry) { return get_enum_label(entry.value); });
}

Value parse_enum_input(TypeId type, std::string_view bytes, InputFormat format,
                       const ExecutionContext& context) {
  const EnumDefinition definition = get_latest_enum(type, context);
  const bool is_binary_array = format == InputFormat::kBinary && is_array_type(type);
  const Value labels = parse_input_value(
      context.access.get_scheduler(), get_representation_type(type),
      is_binary_array ? std::string_view(convert_to_text_array(bytes)) : bytes, format, {});
  if (is_enum_type(type)) return resolve_label(definition, labels);
  std::vector<Value> values;
  for (const Value& label : labels.get_elements()) {
    context.access.check_interrupts();
    values.push_back(resolve_label(definition, label));
  }
  return Value::from_array(std::move(values), labels.is_zero_based());
}

FunctionTable make_enum_functions() {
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
