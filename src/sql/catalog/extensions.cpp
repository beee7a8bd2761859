#include "sql/catalog/extensions.h"

#include <map>
#include <ranges>
#include "sql/parser/sql_text.h"

namespace holdfast::sql {

std::string_view get_owning_extension(const Function& function) {
  static const auto kExtensionsByFunction = [] {
    std::map<std::string, std::string_view, std::less<>> extensions;
    for (const KnownExtension& extension : kKnownExtensions) {
      for (const auto name : std::views::split(extension.function_names, ' '))
        extensions[{name.begin(), name.end()}] = extension.name;
    }
    return extensions;
  }();
  const std::vector<TypeId>& types = function.parameter_types;
  if (std::ranges::count(types, TypeId::kCitext) > 0) return get_owning_extension(TypeId::kCitext);
  const auto entry = kExtensionsByFunction.find(function.name);
  // Other types have operators with the names of those of pg_trgm.
  return entry == kExtensionsByFunction.end() ||
                 (entry->second == "pg_trgm" && types[0] != TypeId::kText)
             ? ""
             : entry->second;
}

std::string format_extension_qualifier(std::string_view extension, CatalogReader& catalog) {
  const auto installed = extension.empty() ? std::nullopt : catalog.find_extension(extension);
  if (!installed || installed->schema.name == kCatalogSchema ||
      std::ranges::count(catalog.get_search_path(), installed->schema.name) > 0)
    return "";
  return format_identifier(installed->schema.name) + ".";
}

}  // namespace holdfast::sql
