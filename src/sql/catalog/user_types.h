#pragma once

#include "sql/catalog/catalog_reader.h"
#include "sql/functions/large_values.h"
#include "sql/resolved/resolved_expression.h"
#include "sql/types/enum_type.h"

namespace holdfast::sql {

// The parts of user types that need the catalog. See also types/user_type.h.

// Looks up a built-in type, a user type or its array type, or a reference.
std::optional<TypeId> find_type(std::string_view schema, std::string_view name,
                                CatalogReader& catalog);
// Like find_type, but throws 42704, 3F000 or 0A000.
TypeId get_type(std::string_view schema, std::string_view name, CatalogReader& catalog);
// Accepts regtype input such as `sales."State"[]`. Returns only a user or an extension type.
std::optional<TypeId> parse_user_type_name(std::string_view text, CatalogReader& catalog);

// The inverse. Returns nothing if the user type does not exist.
std::optional<std::string> find_user_type_name(TypeId type, const CallContext& context);
// Returns the schema and the name of the definition of a user type, if it exists.
std::optional<ast::RelationName> find_definition_name(TypeId type, CatalogReader& catalog);

inline TypeId get_declared_type(const ColumnDefinition& column) {
  return get_declared_type(column.type_id, column.domain_id);
}

// Replaces each reference with the type's name, which is qualified unless the search path finds it.
std::string replace_type_references(std::string text, CatalogReader& catalog);
// Applies that to the texts of `error`.
void name_error_types(SqlError& error, const ExecutionContext& context);
// Calls `function`, and applies name_error_types() to its error.
void call_with_type_names(const ExecutionContext& context, const std::function<void()>& function);

// Returns definition.labels.end() if there is no such label.
std::vector<EnumLabel>::const_iterator find_enum_label(const EnumDefinition& definition,
                                                       std::string_view label);

// Reads a value of a user type. As in PostgreSQL, the latest labels of an enum type apply under any
// snapshot. Throws 22P02 for an unknown label.
Value parse_user_type_input(TypeId type, std::string_view bytes, InputFormat format,
                            const ExecutionContext& context);

// Makes the read set of `catalog` cover the labels and constraints that the input of `type` obeys.
void record_input_dependencies(TypeId type, CatalogReader& catalog);

// These throw 23502 or 23514 if a value violates a constraint of its domain. kNoObject passes.
void check_domain_value(ObjectId domain_id, const Value& value, const ExecutionContext& context);
void check_field_domains(std::span<const RecordField> fields, std::span<const Value> values,
                         const ExecutionContext& context);

FunctionTable make_user_type_functions();

}  // namespace holdfast::sql
