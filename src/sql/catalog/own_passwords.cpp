#include "sql/catalog/own_passwords.h"

#include "sql/catalog/catalog_keys.h"
#include "txn/system_trees.h"

namespace holdfast::sql {
namespace {

std::string make_password_key(std::string_view role_name) {
  return make_catalog_key(CatalogKeyKind::kOwnPassword, role_name);
}

}  // namespace

std::string read_verifier(const RoleDefinition& role, DataAccess& access, ReadMode mode) {
  const std::optional<Entry> entry =
      access.get_reader().read_entry(kCatalogTree, make_password_key(role.name), mode);
  return entry ? std::string(entry->value) : role.verifier;
}

void lock_own_password(std::string_view role_name, DataAccess& access) {
  access.get_locks().lock_key(kCatalogTree, make_password_key(role_name), LockMode::kForUpdate);
}

void write_own_password(std::string_view role_name, std::string_view verifier, DataAccess& access) {
  access.get_writer().put_entry(kCatalogTree, make_password_key(role_name), verifier);
}

void erase_own_password(std::string_view role_name, DataAccess& access) {
  const std::string key = make_password_key(role_name);
  if (access.get_reader().read_entry(kCatalogTree, key, ReadMode::kCurrent))
    access.get_writer().erase_entry(kCatalogTree, key);
}

}  // namespace holdfast::sql
