#include "sql/system_catalog/acl_text.h"
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <algorithm>
#include <array>
#include "common/sql_error.h"

namespace holdfast::sql {
namespace {

struct DefaultAcl {
  std::string_view kind_code;
  std::string_view owner_letters;
  std::string_view public_letters;
};

constexpr auto kDefaultAcls = std::to_array<DefaultAcl>({{"r", "arwdDxt"},
                                                         {"s", "rwU"},
                                                         {"n", "UC"},
                                                         {"d", "CTc", "Tc"},
                                                         {"T", "U", "U"},
                                                         {"f", "X", "X"},
                                                         {"l", "U", "U"},
                                                         {"L", "rw"},
                                                         {"F", "U"},
                                                         {"S", "U"},
                                                         {"t", "C"},
                                                         {"c", ""}});

constexpr auto kPrivilegeLetters =
    std::to_array<std::pair<PrivilegeSet, char>>({{kInsertPrivilege, 'a'},
                                                  {kSelectPrivilege, 'r'},
                                                  {kUpdatePrivilege, 'w'},
                                                  {kDeletePrivilege, 'd'},
                                                  {kTruncatePrivilege, 'D'},
                                                  {kReferencesPrivilege, 'x'},
                                                  {kTriggerPrivilege, 't'},
                                                  {kExecutePrivilege, 'X'},
                                                  {kUsagePrivilege, 'U'},
                                                  {kMaintainPrivilege, 'm'}});

std::string format_privileges(PrivilegeSet privileges, PrivilegeSet grant_options = 0) {
  std::string letters;
  for (const auto& [privilege, letter] : kPrivilegeLetters) {
    if ((privileges & privilege) != 0) letters += letter;
    if ((grant_options & privilege) != 0) letters += '*';
  }
  return letters;
}

std::string quote_role_name(std::string_view name) {
  const bool is_plain = std::ranges::all_of(
      name, [](unsigned char byte) { return absl::ascii_isalnum(byte) || byte == '_'; });
  if (is_plain) return std::string(name);
  return '"' + absl::StrReplaceAll(std::string(name), {{"\"", "\"\""}}) + '"';
}

Value make_acl_item(std::string_view grantee_name, std::string_view letters,
                    std::string_view owner_name) {
  return Value::from_string(
      fmt::format("{}={}/{}", grantee_name == kPublicRoleName ? "" : quote_role_name(grantee_name),
                  letters, quote_role_name(owner_name)));
}

std::vector<Value> list_default_items(std::string_view kind_code, std::string_view owner_name) {
  const auto* acl = std::ranges::find(kDefaultAcls, kind_code, &DefaultAcl::kind_code);
  if (acl == kDefaultAcls.end()) {
    throw_sql_error(sqlstate::kInvalidParameterValue,
                    fmt::format("unrecognized object type abbreviation \"{}\"", kind_code));
  }
  std::vector<Value> items;
  if (!acl->public_letters.empty())
    items.push_back(make_acl_item(kPublicRoleName, acl->public_letters, owner_name));
  if (!acl->owner_letters.empty())
    items.push_back(make_acl_item(owner_name, acl->owner_letters, owner_name));
  return items;
}

}  // namespace

Value make_default_acl(std::string_view kind_code, std::string_view owner_name) {
  return Value::from_array(list_default_items(kind_code, owner_name));
}

Value make_acl(std::string_view kind_code, std::string_view owner_name, ObjectPart part,
               std::span<const RoleDefinition> grantees) {
  std::vector<Value> items;
  // pg_dump restores the items in order, so each follows the grant option of its grantor.
  std::vector<std::pair<RoleId, std::string_view>> grantors = {{kOwnerGrantor, owner_name}};
  // An option on the relation covers its columns.
  for (const RoleDefinition& grantee : grantees) {
    if (part.second != 0 &&
        std::ranges::any_of(std::ranges::equal_range(grantee.grants, ObjectPart(part.first, 0), {},
                                                     &PrivilegeGrant::get_part),
                            &PrivilegeGrant::grant_options))
      grantors.emplace_back(grantee.id, grantee.name);
  }
  for (std::size_t index = 0; index < grantors.size(); ++index) {
    for (const RoleDefinition& grantee : grantees) {
      for (const PrivilegeGrant& grant :
           std::ranges::equal_range(grantee.grants, part, {}, &PrivilegeGrant::get_part)) {
        if (grant.grantor_id != grantors[index].first || grantee.name == owner_name) continue;
        if (items.empty()) items = list_default_items(kind_code, owner_name);
        items.push_back(make_acl_item(grantee.name,
                                      format_privileges(grant.privileges, grant.grant_options),
                                      grantors[index].second));
        const std::pair<RoleId, std::string_view> grantor(grantee.id, grantee.name);
        if (grant.grant_options != 0 && std::ranges::count(grantors, grantor) == 0)
          grantors.push_back(grantor);
      }
    }
  }
  return items.empty() ? Value() : Value::from_array(std::move(items));
}

Value make_acl(const DefaultPrivileges& defaults, std::string_view creator_name) {
  std::vector<Value> items;
  // An entry for all schemas replaces the built-in ACL, and one for a schema adds to that.
  if (defaults.schema_id == kNoObject) {
    const char kind_code = absl::ascii_tolower(static_cast<unsigned char>(defaults.kind));
    items = list_default_items({&kind_code, 1}, creator_name);
  }
  for (const auto& [grantee_name, privileges] : defaults.privileges_by_grantee) {
    items.push_back(make_acl_item(grantee_name, format_privileges(privileges), creator_name));
  }
  return Value::from_array(std::move(items));
}

}  // namespace holdfast::sql
