#pragma once

#include <map>

#include "sql/parser/ast_roles.h"

// The statements about logical replication. See ast.h for the conventions.
namespace holdfast::sql {

// Stored, and shown as pg_class.relreplident. The default is shown as 'd'.
enum class ReplicaIdentity : std::uint8_t {
  kDefault = 0,
  kFull = 'f',
  kIndex = 'i',
  kNothing = 'n'
};

namespace ast {

// What both kinds of statement have.
struct ReplicationChange {
  enum class Action : std::uint8_t {
    kCreate,
    kAdd,  // These three change the tables of a publication, or the publications of a subscription.
    kRemove,
    kReplace,
    kSetOptions,
    kRename,
    kComment,
    kSetOwner,
    kDrop,
    // The others are for subscriptions.
    kSetConnection,
    kSetEnabled,
    kRefreshTables,
    kRefreshSequences,
    kSkip,
  };

  const char* command_tag;
  Action action;
  std::vector<std::string> names;  // Only DROP PUBLICATION has several.
  std::map<std::string, std::string> options;
  std::string text;  // The new name, the comment or the connection string.
  RoleName owner;
  bool if_exists = false;
};

struct PublishedTable {
  RelationName name;
  std::vector<std::string> column_names;
  ExpressionPtr filter;  // May be null.
};

struct ChangePublication : ReplicationChange {
  bool has_all_tables = false;
  std::vector<PublishedTable> tables;
  std::vector<std::string> schemas;  // Empty stands for CURRENT_SCHEMA.
};

struct ChangeSubscription : ReplicationChange {
  std::vector<std::string> publications;
};

}  // namespace ast
}  // namespace holdfast::sql
