#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string_view>

#include "common/ids.h"

namespace holdfast::sql {

// The OID of a role. It is never reused.
using RoleId = TreeId;
// The user of the node's options. It is an administrator, and has no catalog entry.
inline constexpr RoleId kInitialRoleId{10};
// Its members see the statements of all sessions. It has a catalog entry only once it has a
// privilege.
inline constexpr RoleId kMonitorRoleId{3373};
inline constexpr std::string_view kMonitorRoleName = "pg_monitor";

// A union of the constants below. Their values are part of the data format.
using PrivilegeSet = std::uint32_t;

inline constexpr PrivilegeSet kSelectPrivilege = 1;
inline constexpr PrivilegeSet kInsertPrivilege = 2;
inline constexpr PrivilegeSet kUpdatePrivilege = 4;
inline constexpr PrivilegeSet kDeletePrivilege = 8;
inline constexpr PrivilegeSet kTruncatePrivilege = 16;
inline constexpr PrivilegeSet kUsagePrivilege = 32;
// These three permit nothing, because only the owner runs DDL. They are stored for dumps.
inline constexpr PrivilegeSet kReferencesPrivilege = 64;
inline constexpr PrivilegeSet kTriggerPrivilege = 128;
inline constexpr PrivilegeSet kMaintainPrivilege = 256;
inline constexpr PrivilegeSet kExecutePrivilege = 512;

inline constexpr PrivilegeSet kTablePrivileges =
    kSelectPrivilege | kInsertPrivilege | kUpdatePrivilege | kDeletePrivilege | kTruncatePrivilege;
inline constexpr PrivilegeSet kGrantableTablePrivileges =
    kTablePrivileges | kReferencesPrivilege | kTriggerPrivilege | kMaintainPrivilege;
inline constexpr PrivilegeSet kSequencePrivileges =
    kSelectPrivilege | kUpdatePrivilege | kUsagePrivilege;

// The key is the OID of a table, a view, a sequence or a schema.
using PrivilegesByRelation = std::map<TreeId, PrivilegeSet>;

inline constexpr PrivilegeSet kColumnPrivileges =
    kSelectPrivilege | kInsertPrivilege | kUpdatePrivilege | kReferencesPrivilege;

// The key is the OID of an object, and the number of a column or 0 for the whole object.
using ObjectPart = std::pair<TreeId, std::int16_t>;
using PrivilegesByPart = std::map<ObjectPart, PrivilegeSet>;

// A privilege on each used column of a relation replaces that on the relation.
struct RequiredPrivileges {
  PrivilegesByRelation relations;
  PrivilegesByPart used_columns;  // Column 0 stands for all.
};

// `name` is in lowercase.
inline std::optional<PrivilegeSet> find_privilege(std::string_view name) {
  if (name == "select") return kSelectPrivilege;
  if (name == "insert") return kInsertPrivilege;
  if (name == "update") return kUpdatePrivilege;
  if (name == "delete") return kDeletePrivilege;
  if (name == "truncate") return kTruncatePrivilege;
  if (name == "execute") return kExecutePrivilege;
  if (name == "usage") return kUsagePrivilege;
  if (name == "references") return kReferencesPrivilege;
  if (name == "trigger") return kTriggerPrivilege;
  if (name == "maintain") return kMaintainPrivilege;
  return std::nullopt;
}

}  // namespace holdfast::sql
