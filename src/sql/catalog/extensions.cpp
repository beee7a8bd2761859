#include "sql/catalog/extensions.h"

#include "sql/parser/sql_text.h"

namespace holdfast::sql {

std::string format_extension_qualifier(std::string_view extension, CatalogReader& catalog) {
  const auto installed = extension.empty() ? std::nullopt : catalog.find_extension(extension);
  if (!installed || installed->schema.name == kCatalogSchema ||
      std::ranges::count(catalog.get_search_path(), installed->schema.name) > 0)
    return "";
  return format_identifier(installed->schema.name) + ".";
}

}  // namespace holdfast::sql
