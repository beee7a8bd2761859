#include "sql/catalog/oid_input.h"

#include <algorithm>

#include "sql/parser/name_text.h"
#include "sql/types/ascii.h"

namespace holdfast::sql {

std::optional<Value> parse_oid_text(std::string_view text) {
  const auto oid = ascii::parse_number<std::uint32_t>(text == "-" ? "0" : text);
  return oid ? std::optional(Value::from_integer(*oid)) : std::nullopt;
}

ast::RelationName parse_relation_name(std::string_view text, std::string_view database_name) {
  auto names = parse_identifier_list(text, '.');
  if (names && names->size() == 3 && !database_name.empty()) {
    if (names->front() != database_name) throw_unsupported("a cross-database reference");
    names->erase(names->begin());
  }
  if (!names || names->empty() || names->size() > 2 || std::ranges::count(*names, "") > 0) {
    throw_sql_error(sqlstate::kInvalidName, "invalid name syntax");
  }
  return {.schema = names->size() == 2 ? names->front() : "", .name = names->back()};
}

ObjectId parse_regclass(std::string_view text, CatalogReader& catalog, NameOrigin origin,
                        std::string_view database_name) {
  if (const auto oid = parse_oid_text(text)) return static_cast<ObjectId>(oid->get_integer());
  ast::RelationName name = parse_relation_name(text, database_name);
  if (origin == NameOrigin::kView) {
    name = qualify_stored_name(std::move(name));
  } else {
    catalog.check_schema_usage(name.schema);
  }
  if (const auto relation = catalog.find_relation(name.schema, name.name)) return relation->id;
  catalog.check_schema_exists(name.schema);
  throw_undefined_relation(name);
}

}  // namespace holdfast::sql
