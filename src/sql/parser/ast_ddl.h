#pragma once

// DDL nodes of the syntax tree. See ast.h for the conventions.

#include <map>
#include "sql/parser/ast_query.h"
#include "sql/parser/ast_replication.h"
#include "sql/parser/ast_roles.h"
#include "sql/parser/ast_schemas.h"
#include "sql/parser/ast_triggers.h"
#include "sql/types/index_methods.h"

namespace holdfast::sql {

// The order is stored.
enum class RelationKind : std::uint8_t {
  kTable,
  kIndex,
  kSequence,
  kView,
  kVirtualTable,
  kMaterializedView,  // Only in statements. The relation is a table with a query.
  kCompositeType,
  kDomain,  // Its one column, "value", has the base type, the default and the constraints.
};
// ON COMMIT of a temporary table. The order is stored.
enum class CommitAction : std::uint8_t { kNone, kDeleteRows, kDrop };

enum class IdentityKind : std::uint8_t { kNone, kByDefault, kAlways };
enum class PartitionStrategy : std::uint8_t { kNone, kRange, kList, kHash };
enum class ReferentialAction : std::uint8_t {
  kNoAction,
  kRestrict,
  kCascade,
  kSetNull,
  kSetDefault,
};

// The values of WITH (...) by name. They have no effect, and are kept for dumps.
using StorageParameters = std::map<std::string, std::string>;

namespace ast {

// For each optional field, absent means "not given". An inner absent value means NO MINVALUE,
// NO MAXVALUE, RESTART without a value or OWNED BY NONE.
struct SequenceOptions {
  struct Owner {
    RelationName table;
    std::string column_name;
  };
  std::optional<TypeName> type;
  std::optional<std::int64_t> increment;
  std::optional<std::optional<std::int64_t>> minimum;
  std::optional<std::optional<std::int64_t>> maximum;
  std::optional<std::int64_t> start;
  std::optional<std::optional<std::int64_t>> restart;
  std::optional<std::int64_t> cache_size;
  std::optional<bool> is_cyclic;
  std::optional<std::optional<Owner>> owner;
  std::optional<RelationName> sequence_name;  // Identity columns only.
};

struct Identity {
  IdentityKind kind;
  SequenceOptions options;
};

struct ColumnDeclaration {
  std::string name;
  TypeName type;
  bool is_not_null = false;
  ExpressionPtr default_value;  // May be null.
  std::optional<Identity> identity;
  std::string collation;      // Empty without COLLATE.
  ExpressionPtr generation;   // GENERATED ALWAYS AS (...) STORED. May be null.
  std::string not_null_name;  // Empty unless NOT NULL follows CONSTRAINT.
};

struct CreateIndex {
  std::string name;  // Empty: generate one.
  RelationName table;
  bool if_not_exists = false;
  bool is_unique = false;
  bool is_concurrent = false;
  std::vector<SortItem> keys;  // A plain column is a ColumnReference.
  std::vector<std::string> included_column_names;
  ExpressionPtr predicate;  // May be null.
  IndexMethod method = IndexMethod::kBtree;
  bool has_equal_nulls = false;  // NULLS NOT DISTINCT.
  std::vector<std::string>
      key_clauses;  // Parallel to `keys`: the text of COLLATE and the operator class.
  StorageParameters storage_parameters;
};

struct ExclusionConstraint {
  CreateIndex index;                        // Without a name or a table.
  std::vector<std::string> operator_names;  // Parallel to its keys.
};

// PRIMARY KEY or UNIQUE.
struct KeyConstraint {
  bool is_primary = false;
  std::vector<std::string> column_names;
  std::vector<std::string> included_column_names;
  bool has_equal_nulls = false;  // NULLS NOT DISTINCT.
  std::string index_name;        // USING INDEX, which replaces the members above but the first.
};

struct CheckConstraint {
  ExpressionPtr condition;
  bool is_no_inherit = false;
};

struct ForeignKeyConstraint {
  std::vector<std::string> column_names;
  RelationName referenced_table;
  std::vector<std::string> referenced_column_names;  // Empty: the primary key.
  bool is_match_full = false;
  ReferentialAction on_update = ReferentialAction::kNoAction;
  ReferentialAction on_delete = ReferentialAction::kNoAction;
};

// Column constraints other than NOT NULL and DEFAULT become table constraints.
struct Constraint {
  std::string name;  // Empty: generate one.
  std::variant<KeyConstraint, CheckConstraint, ForeignKeyConstraint, ExclusionConstraint> node;
  bool is_validated = true;  // False for NOT VALID.
  bool is_deferrable = false;
  bool is_initially_deferred = false;
  Location location = kNoLocation;
};

// FOR VALUES, or DEFAULT with kNone. MINVALUE and MAXVALUE are column references.
struct PartitionBound {
  PartitionStrategy strategy = PartitionStrategy::kNone;
  std::vector<ExpressionPtr> list_values;
  std::vector<ExpressionPtr> lower_values;
  std::vector<ExpressionPtr> upper_values;
  std::int32_t modulus = 0;
  std::int32_t remainder = 0;
};

struct LikeClause {
  RelationName table;
  std::size_t column_index = 0;  // Of the element of CreateTable::columns that follows the clause.
  bool has_checks = false;
  bool has_comments = false;
  bool has_defaults = false;
  bool has_generations = false;
  bool has_identities = false;
  bool has_indexes = false;
};

struct CreateTable {
  RelationName name;
  bool if_not_exists = false;
  std::vector<ColumnDeclaration> columns;
  std::vector<Constraint> constraints;
  StorageParameters storage_parameters;
  std::vector<LikeClause> like_clauses;
  std::vector<RelationName> parents;  // INHERITS, or with a bound PARTITION OF.
  std::optional<PartitionBound> partition_bound;
  PartitionStrategy partition_strategy = PartitionStrategy::kNone;
  std::vector<ExpressionPtr> partition_keys;
  RelationKind kind = RelationKind::kTable;  // Or that of CREATE TYPE AS or CREATE DOMAIN.
  CommitAction commit_action = CommitAction::kNone;
};

// Also SELECT INTO.
struct CreateTableAs {
  RelationName name;
  bool if_not_exists = false;
  std::vector<std::string> column_names;
  QueryPtr query;
  bool has_data = true;
  bool is_materialized_view = false;
  CommitAction commit_action = CommitAction::kNone;
};

struct RefreshView {
  RelationName name;
  bool is_concurrent = false;
  bool has_data = true;
};

struct Reindex {
  RelationKind kind;  // A table or an index.
  RelationName name;
};

struct CreateView {
  RelationName name;
  bool is_replace = false;
  std::vector<std::string> column_names;
  QueryPtr query;
  StorageParameters options;
};

struct CreateSequence {
  RelationName name;
  bool if_not_exists = false;
  SequenceOptions options;
};

struct AlterSequence {
  RelationName name;
  bool if_exists = false;
  SequenceOptions options;
};

struct Drop {
  RelationKind kind;
  std::vector<RelationName> names;
  bool if_exists = false;
  bool is_cascade = false;
  bool is_concurrent = false;
};

struct Truncate {
  std::vector<RelationName> tables;
  bool is_restart_identity = false;
  bool is_cascade = false;
};

struct AddColumn {
  ColumnDeclaration column;
  std::vector<Constraint> constraints;
  bool if_not_exists = false;
};
struct DropColumn {
  std::string column_name;
  bool if_exists = false;
  bool is_cascade = false;
};
struct SetColumnType {
  std::string column_name;
  TypeName type;
  ExpressionPtr conversion;  // USING. May be null.
  std::string collation;     // Empty without COLLATE.
};
struct SetColumnDefault {
  std::string column_name;
  ExpressionPtr default_value;  // Null for DROP DEFAULT.
};
struct SetColumnNullability {
  std::string column_name;
  bool is_not_null = false;
};
struct AddIdentity {
  std::string column_name;
  Identity identity;
};
struct SetIdentity {
  std::string column_name;
  std::optional<IdentityKind> kind;
  SequenceOptions options;
};
struct DropIdentity {
  std::string column_name;
  bool if_exists = false;
};
struct DropExpression {
  std::string column_name;
  bool if_exists = false;
};

struct AddConstraint {
  Constraint constraint;
};
struct DropConstraint {
  std::string constraint_name;
  bool if_exists = false;
  bool is_cascade = false;
};
struct ValidateConstraint {
  std::string constraint_name;
};

using AlterTableAction =
    std::variant<AddColumn, DropColumn, SetColumnType, SetColumnDefault, SetColumnNullability,
                 AddIdentity, SetIdentity, DropIdentity, DropExpression, AddConstraint,
                 DropConstraint, ValidateConstraint>;

// An action that only tunes PostgreSQL's storage or planner. It is checked, and has no effect.
struct TuningAction {
  enum class Kind : std::uint8_t {
    kRelation,       // SET WITHOUT CLUSTER, and the like.
    kLogging,        // SET LOGGED or UNLOGGED.
    kColumn,         // A setting that any column can have.
    kToastedColumn,  // A storage mode or compression method for values of variable length.
    kStatistics,
    kClusterIndex,
    kReplicaIdentity,  // This one has an effect.
  };
  Kind kind;
  std::string name;       // Of the column or the index.
  int column_number = 0;  // Replaces `name` in ALTER INDEX.
  ReplicaIdentity replica_identity{};
};

struct AlterTable {
  RelationKind kind;  // ALTER TABLE, INDEX, SEQUENCE or VIEW.
  RelationName name;
  bool if_exists = false;
  std::vector<AlterTableAction> actions;
  std::vector<TuningAction> tuning_actions;
  std::vector<RoleName> new_owners;      // OWNER TO, which has no effect.
  StorageParameters storage_parameters;  // An empty value stands for RESET.
};

struct ChangeHierarchy {
  enum class Action : std::uint8_t { kAttach, kDetach, kInherit, kDisinherit };
  Action action;
  RelationKind kind;  // ALTER TABLE or INDEX.
  RelationName relation;
  bool if_exists = false;
  RelationName other_relation;
  std::optional<PartitionBound> bound;
  bool is_concurrent = false;
};

// Also SET SCHEMA.
struct Rename {
  enum class Target : std::uint8_t { kRelation, kColumn, kConstraint, kSchema };
  Target target;
  RelationKind kind;
  RelationName relation;
  bool if_exists = false;
  std::string old_name;  // For kColumn and kConstraint.
  std::string new_name;
};

struct Comment {
  RelationKind kind = RelationKind::kTable;
  RelationName relation;
  std::string column_name;      // Empty for a comment on the relation.
  std::string text;             // Empty removes the comment.
  std::string constraint_name;  // For COMMENT ON CONSTRAINT.
};

// SECURITY LABEL FOR holdfast ON COLUMN ... IS 'shard key'.
struct ShardKeyLabel {
  static constexpr const char* kProvider = "holdfast";
  static constexpr const char* kText = "shard key";

  RelationName table;
  std::string column_name;
};

struct LockTable {
  std::vector<RelationName> tables;
  LockMode mode;
  WaitPolicy wait_policy = WaitPolicy::kWait;
};

// VACUUM or ANALYZE.
struct Vacuum {
  struct Table {
    RelationName name;
    std::vector<std::string> column_names;
  };
  bool is_analyze_only = false;
  std::vector<Table> tables;
};

// CREATE EXTENSION, DROP EXTENSION or COMMENT ON EXTENSION, whose text is not kept.
struct ChangeExtensions {
  enum class Action : std::uint8_t { kCreate, kDrop, kComment };
  Action action;
  std::vector<std::string> names;
  bool is_conditional = false;  // IF NOT EXISTS or IF EXISTS.
  std::string schema;           // For kCreate. May be empty.
  bool is_cascade = false;
};

// The statements that ddl/ddl_statement.h runs.
using DdlStatement =
    std::variant<CreateTable, CreateTableAs, ShardKeyLabel, CreateIndex, CreateView, CreateSequence,
                 AlterSequence, Drop, Truncate, AlterTable, Rename, Comment, LockTable, Vacuum,
                 ChangeExtensions, CreateRoutine, AlterRoutine, DropRoutine, ChangeEventTrigger,
                 CreateTrigger, DefinePolicy, ChangeTableRule, EnableTableRules, CreateRole,
                 AlterRole, DropRole, Grant, GrantRole, CreateSchema, DropSchema, CommentOnSchema,
                 CreateEnum, AddEnumLabel, RenameEnumLabel, ChangeCast, AlterType, DropType,
                 CommentOnType, SetSchemaOwner, SetSessionDefault, AlterDefaultPrivileges,
                 ChangeHierarchy, RefreshView, ChangePublication, ChangeSubscription, Reindex>;

}  // namespace ast
}  // namespace holdfast::sql
