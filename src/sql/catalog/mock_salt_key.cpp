#include "sql/catalog/mock_salt_key.h"

#include <span>

#include "sql/catalog/catalog_keys.h"

namespace holdfast::sql {
namespace {

constexpr std::size_t kKeySize = 32;

// Pairs neither copy nor compare the entries of this kind.
std::string make_entry_key() { return make_catalog_key(CatalogKeyKind::kMembership, "salt"); }

}  // namespace

std::optional<std::string> read_mock_salt_key(DataAccess& access) {
  const std::optional<Entry> entry =
      access.get_reader().read_entry(kCatalogTree, make_entry_key(), ReadMode::kLatest);
  return entry ? std::optional(std::string(entry->value)) : std::nullopt;
}

void create_mock_salt_key(DataAccess& access, Random& random) {
  if (read_mock_salt_key(access)) return;
  std::string key(kKeySize, '\0');
  random.fill_bytes(std::as_writable_bytes(std::span(key)));
  access.get_writer().put_entry(kCatalogTree, make_entry_key(), key);
}

}  // namespace holdfast::sql
