#include "sql/catalog/range_types.h"

#include <fmt/format.h>

#include "sql/catalog/user_types.h"
#include "sql/types/range.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {

void reject_shared_range_subtype(TypeId type, CatalogReader& catalog, std::string_view new_name) {
  if (is_array_type(type)) type = get_element_type(type);
  if (!is_anonymous_range_type(type)) return;
  std::vector<std::string> names;
  for (const TablePtr& domain : catalog.list_type_relations(RelationKind::kDomain)) {
    if (!domain->columns.empty() && get_declared_type(domain->columns[0]) == type)
      names.push_back(domain->name);
  }
  if (!new_name.empty()) names.emplace_back(new_name);
  if (names.size() < 2) return;
  throw SqlException(
      {.sqlstate = sqlstate::kFeatureNotSupported,
       .message = "two user-defined range types with the same subtype are not supported",
       .detail = fmt::format(R"(The types are "{}" and "{}".)", names[0], names[1]),
       .hint = "Keep one of them, and replace the other with a domain over it."});
}

}  // namespace holdfast::sql
