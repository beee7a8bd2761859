#pragma once

#include <optional>
#include <string>
#include <vector>
#include "sql/parser/ast_roles.h"
#include "sql/parser/ast_routines.h"

namespace holdfast::sql::ast {

// The statements about schemas and enum types. See ast.h for the conventions.

struct CreateSchema {
  RoleName name;  // Defaults to the role of AUTHORIZATION.
  bool if_not_exists = false;
  std::vector<RoleName> new_owners;  // AUTHORIZATION, which has no effect.
};

struct DropSchema {
  std::vector<std::string> names;
  bool if_exists = false;
  bool is_cascade = false;
};

struct CommentOnSchema {
  std::string name;
  std::string text;
};

struct CreateEnum {
  RelationName name;
  std::vector<std::string> labels;
};

struct AddEnumLabel {
  RelationName name;
  std::string label;
  bool if_not_exists = false;
  bool is_after = true;
  std::optional<std::string> neighbor;  // Absent: the last label.
};

struct RenameEnumLabel {
  RelationName name;
  std::string old_label;
  std::string new_label;
};

// CREATE CAST ... WITH INOUT, or DROP CAST.
struct ChangeCast {
  TypeName source_type;
  TypeName target_type;
  bool is_assignment = false;
  bool is_implicit = false;
  bool is_drop = false;
  bool if_exists = false;
  std::optional<RoutineName> function;
  bool is_binary = false;  // WITHOUT FUNCTION.
  bool is_cascade = false;
};

// RENAME TO, SET SCHEMA or OWNER TO.
struct AlterType {
  RelationName name;
  RelationName new_name;  // An empty part is unchanged.
  std::vector<RoleName> new_owners;
  bool is_domain = false;
};

struct DropType {
  std::vector<RelationName> names;
  bool if_exists = false;
  bool is_cascade = false;
  bool is_domain = false;
};

struct CommentOnType {
  RelationName name;
  std::string text;
};

}  // namespace holdfast::sql::ast
