#pragma once

#include <optional>
#include <span>

#include "sql/parser/converter/raw_tree.h"
#include "sql/parser/converter/wrapped_script.h"
#include "sql/parser/parser.h"

namespace holdfast::sql::converter {

// `names` are the parts of a possibly qualified name.
ast::RelationName make_relation_name(const std::vector<std::string>& names);

CommitAction convert_commit_action(OnCommitAction action, const ast::RelationName& table);
std::optional<ast::ChangeEventTrigger> convert_event_trigger_statement(const Node& node);
// Precondition: the kind is not VAR_SET_MULTI.
SetCommand convert_assignment(const VariableSetStmt& statement);

// Converts the raw tree of one statement to the syntax tree. Every field of a raw node is either
// converted, rejected with 0A000, or dropped because it cannot change a result.
class Converter {
 public:
  // `text` is the statement, which starts at `text_offset` in the parsed script. Without an offset,
  // every location becomes kNoLocation. The raw tree has the wrappers of `wrapped_script`.
  Converter(std::string_view text, std::optional<int> text_offset,
            const WrappedScript& wrapped_script)
      : text_(text), text_offset_(text_offset), wrapped_script_(wrapped_script) {}

  ast::Statement convert_statement(const Node& node);

 private:
  // Counts one level of nesting, and throws 54001 past kMaxSyntaxDepth.
  class DepthGuard {
   public:
    explicit DepthGuard(Converter& converter);
    DepthGuard(const DepthGuard&) = delete;
    DepthGuard& operator=(const DepthGuard&) = delete;
    ~DepthGuard() { --depth_; }

   private:
    int& depth_;
  };

  using StatementNode = decltype(ast::Statement::node);

  // statements.cpp
  [[nodiscard]] ast::Location convert_location(int raw_location) const;
  [[noreturn]] static void throw_error_at(int raw_location, SqlState sqlstate, std::string message);
  [[noreturn]] void reject_statement() const;
  StatementNode convert_statement_node(const Node& node);
  ast::Explain convert_explain(const ExplainStmt& statement);

  // expressions.cpp. A null node converts to a null pointer.
  ast::ExpressionPtr convert_expression(const void* node);
  ast::ExpressionList convert_expressions(const void* list);
  ast::ExpressionPtr convert_operator(const A_Expr& expression);
  ast::ExpressionPtr convert_boolean_operation(const BoolExpr& expression);
  ast::ExpressionPtr convert_subquery(const SubLink& link);
  ast::ExpressionPtr convert_function_call(const FuncCall& call);
  ast::ExpressionPtr convert_case(const CaseExpr& expression);
  ast::ExpressionPtr convert_indirection(const A_Indirection& indirection);
  ast::Window convert_window(const WindowDef& window,
                             std::span<const WindowDef* const> named_windows);
  ast::Window convert_named_window(const std::string& name, int raw_location,
                                   std::span<const WindowDef* const> named_windows);
  [[nodiscard]] ast::TypeName convert_type_name(const TypeName& type) const;
  std::vector<ast::SortItem> convert_sort_items(const List* list);
  static ast::SortItem make_sort_item(ast::ExpressionPtr expression, SortByDir direction,
                                      SortByNulls null_order);
  static std::string convert_collation(const List* names);

  // queries.cpp
  ast::QueryPtr convert_query(const Node& node);
  void convert_with_clause(const WithClause* clause, ast::Query& query);
  void convert_select(const SelectStmt& statement, ast::Query& query);
  ast::Select convert_select_body(const SelectStmt& statement);
  ast::Insert convert_insert(const InsertStmt& statement);
  ast::Merge convert_merge(const MergeStmt& statement);
  ast::OnConflict convert_on_conflict(const OnConflictClause& clause, const RangeVar& table);
  void add_subscript_assignment(std::vector<ast::Assignment>& assignments, const ResTarget& target,
                                const RangeVar& table);
  std::vector<ast::Assignment> convert_assignments(const List* list,
                                                   const RangeVar* table = nullptr);
  ast::ExpressionPtr convert_assigned_row(const Node* source);
  std::vector<ast::SelectItem> convert_select_items(const List* list);
  std::vector<ast::FromItemPtr> convert_from_items(const List* list);
  ast::FromItemPtr convert_from_item(const Node& node);
  ast::Join convert_join(const JoinExpr& join);
  ast::SortItem convert_index_key(const IndexElem& element);
  [[nodiscard]] ast::RelationName convert_relation_name(const RangeVar& relation) const;
  [[nodiscard]] std::vector<ast::RelationName> convert_relation_names(const List* list) const;

  // grouping_sets.cpp. These append the keys that they find to `keys`.
  std::vector<ast::GroupingSet> convert_group_items(const List* items, ast::ExpressionList& keys);
  std::vector<ast::GroupingSet> convert_group_item(const Node& item, ast::ExpressionList& keys);

  // tables.cpp
  ast::CreateTable convert_create_table(const CreateStmt& statement);
  ast::AlterTable convert_alter_table(const AlterTableStmt& statement);
  ast::AlterTableAction convert_alter_action(const AlterTableCmd& command);
  ast::ColumnDeclaration convert_column(const ColumnDef& column,
                                        std::vector<ast::Constraint>& constraints);
  ast::Constraint convert_constraint(const Constraint& constraint, const char* column_name);
  [[nodiscard]] ast::Identity convert_identity(const Constraint& constraint) const;

  // ddl.cpp
  std::optional<ast::DdlStatement> convert_ddl(const Node& node);
  ast::CreateTableAs convert_create_table_as(const IntoClause& target, const Node& query);
  ast::PartitionBound convert_partition_bound(const PartitionBoundSpec& bound);
  void convert_hierarchy_clauses(const CreateStmt& statement, ast::CreateTable& table);
  [[nodiscard]] ast::LikeClause convert_like_clause(const TableLikeClause& clause,
                                                    std::size_t column_index) const;
  std::optional<ast::ChangeHierarchy> convert_hierarchy_change(const AlterTableStmt& statement);
  ast::CreateTable convert_create_domain(const CreateDomainStmt& statement);
  ast::AlterTableAction convert_domain_action(const AlterDomainStmt& statement);
  ast::ExclusionConstraint convert_exclusion_constraint(const Constraint& constraint);
  void add_index_key(const IndexElem& key, ast::CreateIndex& index);
  ast::CreateIndex convert_create_index(const IndexStmt& statement);
  ast::CreateView convert_create_view(const ViewStmt& statement);
  [[nodiscard]] ast::Rename convert_rename(const RenameStmt& statement) const;
  [[nodiscard]] ast::Comment convert_comment(const CommentStmt& statement) const;
  [[nodiscard]] ast::SequenceOptions convert_sequence_options(const List* list) const;
  [[nodiscard]] ast::RelationName convert_new_relation_name(const RangeVar& relation) const;
  [[nodiscard]] RelationKind convert_relation_kind(ObjectType type) const;

  // extensions.cpp
  static std::optional<ast::DdlStatement> convert_extension_statement(const Node& node);
  // replication.cpp
  std::optional<ast::DdlStatement> convert_replication_statement(const Node& node);
  static std::optional<ast::DdlStatement> convert_replication_object_change(const Node& node);
  void convert_published_objects(const List* objects, ast::ChangePublication& change);

  // routines.cpp
  std::optional<StatementNode> convert_routine_statement(const Node& node);
  std::optional<ast::AlterRoutine> convert_alter_routine(const Node& node) const;
  ast::CreateRoutine convert_create_routine(const CreateFunctionStmt& statement);
  void convert_stored_body(const Node& body, ast::CreateRoutine& routine);
  void convert_parameters(const List* parameters, ast::CreateRoutine& routine);
  ast::CreateRoutine convert_aggregate_or_operator(const DefineStmt& statement);
  ast::CallProcedure convert_call(const CallStmt& statement);
  [[nodiscard]] ast::RoutineType convert_routine_type(const TypeName& type) const;
  [[nodiscard]] ast::RoutineName convert_routine_name(const void* node, ObjectType type) const;
  // Returns false unless `statement` is about routines.
  bool convert_routine_grant(const GrantStmt& statement, ast::Grant& grant) const;

  // triggers.cpp
  std::optional<ast::DdlStatement> convert_trigger_statement(const Node& node);
  ast::CreateTrigger convert_create_trigger(const CreateTrigStmt& statement);
  [[nodiscard]] std::optional<ast::DdlStatement> convert_rule_change(const Node& node) const;

  // schemas.cpp
  [[nodiscard]] std::optional<ast::DdlStatement> convert_schema_statement(const Node& node) const;
  std::optional<ast::DdlStatement> convert_type_statement(const Node& node);

  // roles.cpp
  [[nodiscard]] std::optional<ast::DdlStatement> convert_role_statement(const Node& node) const;
  [[nodiscard]] ast::Grant convert_grant(const GrantStmt& statement) const;
  [[nodiscard]] ast::AlterDefaultPrivileges convert_default_privileges(
      const AlterDefaultPrivilegesStmt& statement) const;
  static ast::RoleName convert_role_name(const RoleSpec& role);
  static std::vector<ast::RoleName> convert_role_names(const List* list);

  // session_statements.cpp
  std::optional<ast::SessionStatement> convert_session_statement(const Node& node);

  // copy.cpp
  StatementNode convert_copy(const CopyStmt& statement);

  std::string_view text_;
  std::optional<int> text_offset_;
  const WrappedScript& wrapped_script_;
  int depth_ = 0;
  int parameter_count_ = 0;
  bool has_write_or_lock_ = false;
  std::vector<const WindowDef*> named_windows_;  // Of the innermost SELECT.
  const IntoClause* select_into_target_ = nullptr;
};

}  // namespace holdfast::sql::converter
