#pragma once

// The text input of regclass and the other OID alias types.

#include "sql/catalog/catalog_reader.h"

namespace holdfast::sql {

// Accepts a number, or "-" for zero.
std::optional<Value> parse_oid_text(std::string_view text);

// Parses the text input of regclass: a name that may be quoted and qualified. Throws 42602, or
// 0A000 if it names a database other than `database_name`.
ast::RelationName parse_relation_name(std::string_view text, std::string_view database_name = {});

enum class NameOrigin : std::uint8_t { kSession, kView };

// Accepts a name or a number. Throws 42P01, 3F000 or 42501.
ObjectId parse_regclass(std::string_view text, CatalogReader& catalog, NameOrigin origin,
                        std::string_view database_name);

}  // namespace holdfast::sql
