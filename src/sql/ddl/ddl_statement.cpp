#include "sql/ddl/ddl_statement.h"

#include <fmt/format.h>

#include <array>
#include <set>

#include <ranges>

#include "common/overloaded.h"
#include "sql/catalog/authorizer.h"
#include "sql/catalog/user_types.h"
#include "sql/catalog/view_options.h"
#include "sql/ddl/alter_table.h"
#include "sql/ddl/create_table.h"
#include "sql/ddl/defaults_ddl.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/enum_ddl.h"
#include "sql/ddl/event_trigger_ddl.h"
#include "sql/ddl/extension_ddl.h"
#include "sql/ddl/indexes.h"
#include "sql/ddl/partition_ddl.h"
#include "sql/ddl/privilege_ddl.h"
#include "sql/ddl/publication_ddl.h"
#include "sql/ddl/role_ddl.h"
#include "sql/ddl/routine_ddl.h"
#include "sql/ddl/schema_ddl.h"
#include "sql/ddl/sequence_ddl.h"
#include "sql/ddl/subscription_ddl.h"
#include "sql/ddl/trigger_ddl.h"
#include "sql/ddl/truncate.h"
#include "sql/distribution/distributed_tables.h"
#include "sql/migration/catalog_migration.h"
#include "sql/parser/parser.h"
#include "sql/resolved/tree_encoding.h"
#include "sql/resolved/tree_walk.h"
#include "sql/types/range.h"
#include "sql/types/type_info.h"
#include "sql/types/value_errors.h"
#include "txn/provisional_lock.h"

namespace holdfast::sql {
namespace {

std::string_view get_command_tag(const ast::DdlStatement& statement) {
  // Indexed by RelationKind.
  static constexpr std::array kDropTags = {"DROP TABLE", "DROP INDEX", "DROP SEQUENCE",
                                           "DROP VIEW",  "",           "DROP MATERIALIZED VIEW"};
  static constexpr std::array kAlterTags = {
      "ALTER TABLE", "ALTER INDEX", "ALTER SEQUENCE", "ALTER VIEW", "", "ALTER MATERIALIZED VIEW",
      "ALTER TYPE",  "ALTER DOMAIN"};
  static constexpr std::array kEventTriggerTags = {"CREATE EVENT TRIGGER", "ALTER EVENT TRIGGER",
                                                   "DROP EVENT TRIGGER", "COMMENT"};
  static constexpr std::array kExtensionTags = {"CREATE EXTENSION", "DROP EXTENSION", "COMMENT"};
  return std::visit(
      Overloaded{
          [](const ast::CreateTable& create) {
            if (create.kind == RelationKind::kTable) return "CREATE TABLE";
            if (create.kind != RelationKind::kDomain) return "CREATE TYPE";
            const auto type = find_type_by_name(create.columns[0].type.name);
            return type && is_anonymous_range_type(*type) ? "CREATE TYPE" : "CREATE DOMAIN";
          },
          [](const ast::RefreshView&) { return "REFRESH MATERIALIZED VIEW"; },
          [](const ast::Reindex&) { return "REINDEX"; },
          [](const ast::CreateTableAs& create) {
            return create.is_materialized_view ? "CREATE MATERIALIZED VIEW" : "CREATE TABLE AS";
          },
          [](const ast::CreateIndex&) { return "CREATE INDEX"; },
          [](const ast::CreateView&) { return "CREATE VIEW"; },
          [](const ast::CreateSequence&) { return "CREATE SEQUENCE"; },
          [](const ast::AlterSequence&) { return "ALTER SEQUENCE"; },
          [](const ast::Drop& drop) { return kDropTags[to_integer(drop.kind)]; },
          [](const ast::Truncate&) { return "TRUNCATE TABLE"; },
          [](const ast::AlterTable& alter) { return kAlterTags[to_integer(alter.kind)]; },
          [](const ast::ChangeHierarchy& change) { return kAlterTags[to_integer(change.kind)]; },
          [](const ast::Rename& rename) { return kAlterTags[to_integer(rename.kind)]; },
          [](const ast::ShardKeyLabel&) { return "SECURITY LABEL"; },
          [](const ast::Comment&) { return "COMMENT"; },
          [](const ast::CreateRole&) { return "CREATE ROLE"; },
          [](const ast::AlterRole&) { return "ALTER ROLE"; },
          [](const ast::DropRole&) { return "DROP ROLE"; },
          [](const ast::GrantRole& grant) {
            return grant.is_revoke ? "REVOKE ROLE" : "GRANT ROLE";
          },
          [](const ast::Grant& grant) { return grant.is_revoke ? "REVOKE" : "GRANT"; },
          [](const ast::SetSessionDefault& set) {
            return set.is_alter_database ? "ALTER DATABASE" : "ALTER ROLE";
          },
          [](const ast::AlterDefaultPrivileges&) { return "ALTER DEFAULT PRIVILEGES"; },
          [](const ast::CreateSchema&) { return "CREATE SCHEMA"; },
          [](const ast::DropSchema&) { return "DROP SCHEMA"; },
          [](const ast::CommentOnSchema&) { return "COMMENT"; },
          [](const ast::CreateEnum&) { return "CREATE TYPE"; },
          [](const ast::RenameEnumLabel&) { return "ALTER TYPE"; },
          [](const ast::ChangeCast& cast) { return cast.is_drop ? "DROP CAST" : "CREATE CAST"; },
          [](const ast::AddEnumLabel&) { return "ALTER TYPE"; },
          [](const ast::AlterType& alter) {
            return alter.is_domain ? "ALTER DOMAIN" : "ALTER TYPE";
          },
          [](const ast::DropType& drop) { return drop.is_domain ? "DROP DOMAIN" : "DROP TYPE"; },
          [](const ast::CommentOnType&) { return "COMMENT"; },
          [](const ast::SetSchemaOwner&) { return "ALTER SCHEMA"; },
          [](const ast::ChangeExtensions& change) {
            return kExtensionTags[to_integer(change.action)];
          },
          [](const ast::CreateTrigger&) { return "CREATE TRIGGER"; },
          [](const ast::ChangeEventTrigger& change) {
            return kEventTriggerTags[to_integer(change.action)];
          },
          [](const ast::DefinePolicy& node) {
            return node.is_alter ? "ALTER POLICY" : "CREATE POLICY";
          },
          [](const ast::ChangeTableRule& node) { return node.command_tag; },
          [](const ast::EnableTableRules&) { return "ALTER TABLE"; },
          [](const ast::CreateRoutine& node) { return node.command_tag; },
          [](const ast::AlterRoutine& node) { return node.command_tag; },
          [](const ast::DropRoutine& node) { return node.command_tag; },
          [](const ast::ReplicationChange& node) { return node.command_tag; },
          [](const ast::LockTable&) { return "LOCK TABLE"; },
          [](const ast::Vacuum& vacuum) { return vacuum.is_analyze_only ? "ANALYZE" : "VACUUM"; }},
      statement);
}

// Returns the privileges of which LOCK TABLE needs one.
PrivilegeSet get_locking_privileges(LockMode mode) {
  constexpr PrivilegeSet kWritePrivileges =
      kUpdatePrivilege | kDeletePrivilege | kTruncatePrivilege;
  if (mode == LockMode::kAccessShare) return kSelectPrivilege;
  return mode == LockMode::kRowExclusive ? kWritePrivileges | kInsertPrivilege : kWritePrivileges;
}

template <typename... Nodes>
bool is_any_of(const ast::DdlStatement& statement) {
  return (std::holds_alternative<Nodes>(statement) || ...);
}

// Runs before any lock is taken, so that a refused statement blocks nobody.
void authorize_statement(CatalogEditor& editor, const ast::DdlStatement& statement) {
  const ExecutionContext& context = editor.get_context();
  const auto make_denial = [&](std::string detail) {
    return SqlError{
        .sqlstate = sqlstate::kInsufficientPrivilege,
        .message = fmt::format("permission denied to execute {}", get_command_tag(statement)),
        .detail = std::move(detail)};
  };
  const auto throw_denied = [&](std::string detail) {
    throw SqlException(make_denial(std::move(detail)));
  };
  if (const auto* alter = std::get_if<ast::AlterRole>(&statement);
      alter != nullptr && is_own_password_change(*alter, context))
    return;
  // These two check each role or object themselves.
  if (std::holds_alternative<ast::GrantRole>(statement) ||
      (std::holds_alternative<ast::Grant>(statement) &&
       !context.authorizer.get_authorization(context)->grant_options.empty()))
    return;
  const auto* set_owner = std::get_if<ast::SetSchemaOwner>(&statement);
  const auto* truncate = std::get_if<ast::Truncate>(&statement);
  if (std::holds_alternative<ast::CreateRole>(statement) ||
      std::holds_alternative<ast::AlterRole>(statement) ||
      std::holds_alternative<ast::DropRole>(statement) ||
      std::holds_alternative<ast::ChangeEventTrigger>(statement) ||
      (set_owner != nullptr && set_owner->schema == kPublicSchema)) {
    if (!is_administrator(context)) throw_denied("Only a role with SUPERUSER may do that.");
  } else if (truncate != nullptr && !truncate->is_cascade && !truncate->is_restart_identity) {
    editor.require_any_privilege(kTruncatePrivilege);
  } else if (!std::holds_alternative<ast::Vacuum>(statement) &&
             !std::holds_alternative<ast::LockTable>(statement) &&
             !std::holds_alternative<ast::SetSessionDefault>(statement) && !is_owner(context)) {
    const std::string detail =
        "Only the owner of schema public or a role with SUPERUSER may do that.";
    if (!is_any_of<ast::CreateTable, ast::CreateTableAs, ast::CreateIndex, ast::CreateView,
                   ast::CreateSequence, ast::AlterSequence, ast::Drop, ast::Truncate,
                   ast::AlterTable, ast::Rename, ast::Comment>(statement))
      throw_denied(detail);
    editor.restrict_to_temporary_objects(make_denial(detail));
  }
}

// Returns the relations in the FROM clauses of a view.
std::vector<ObjectId> list_read_relations(const TableDefinition& view) {
  std::vector<ObjectId> ids;
  if (view.view_query.bytes.empty()) return ids;
  const auto add_relations = [&](const ResolvedQuery& query) {
    for (const resolved::Relation& relation : query.relations) {
      if (const auto* table = std::get_if<resolved::Table>(&relation.source))
        ids.push_back(table->id);
    }
  };
  visit_nodes(*decode_query(view.view_query), {.visit_query = add_relations});
  return ids;
}

// Locking a view also locks what it reads.
void lock_tables(CatalogEditor& editor, const ast::LockTable& statement) {
  struct PendingRelation {
    ast::RelationName name;
    bool needs_privilege = true;
  };
  std::vector<PendingRelation> pending_relations;
  for (const ast::RelationName& name : std::views::reverse(statement.tables))
    pending_relations.push_back({name});
  std::set<ObjectId> locked_ids;
  while (!pending_relations.empty()) {
    auto [name, needs_privilege] = std::move(pending_relations.back());
    pending_relations.pop_back();
    editor.require_any_privilege(
        needs_privilege ? std::optional(get_locking_privileges(statement.mode)) : std::nullopt);
    name.location = ast::kNoLocation;
    editor.lock_relation(name, statement.mode, statement.wait_policy);
    CatalogReader& catalog = editor.open_reader();
    const TablePtr table = catalog.get_table(name);
    if (!locked_ids.insert(table->id).second) continue;
    std::vector<ObjectId> ids = list_read_relations(*table);
    if (!name.is_only)
      std::ranges::transform(table->children, std::back_inserter(ids), &ChildTable::id);
    for (const ObjectId id : ids) {
      const std::optional<RelationEntry> relation = catalog.find_relation(id);
      if (relation &&
          (relation->kind == RelationKind::kTable || relation->kind == RelationKind::kView)) {
        pending_relations.push_back(
            {{relation->schema, relation->name},
             table->kind == RelationKind::kView && is_security_invoker(*table)});
      }
    }
  }
}

// Old versions are purged continuously, and the planner reads live entry counts. So VACUUM and
// ANALYZE only check their arguments.
void check_vacuum_tables(CatalogEditor& editor, const ast::Vacuum& statement) {
  for (const auto& [name, column_names] : statement.tables) {
    const TablePtr table = editor.open_reader().get_table({name.schema, name.name});
    std::set<ColumnNumber> column_numbers;
    for (const std::string& column_name : column_names) {
      if (column_numbers.insert(table->get_column(column_name).number).second) continue;
      throw_sql_error(sqlstate::kDuplicateColumn,
                      fmt::format(R"(column "{}" of relation "{}" appears more than once)",
                                  column_name, table->name));
    }
  }
}

bool takes_provisional_lock(const ast::DdlStatement& statement) {
  return std::visit(Overloaded{[](const ast::CreateIndex& node) { return node.is_concurrent; },
                               [](const ast::Drop& node) { return node.is_concurrent; },
                               [](const ast::ChangeHierarchy& node) { return node.is_concurrent; },
                               [](const ast::ChangePublication& node) {
                                 return node.action == decltype(node.action)::kCreate;
                               },
                               [](const auto&) { return false; }},
                    statement);
}

// Calls `run`, and releases the provisional lock that a failure of `statement` leaves.
void run_with_provisional_lock(const ast::DdlStatement& statement, ExecutionContext& context,
                               absl::FunctionRef<void()> run) {
  if (!takes_provisional_lock(statement)) return run();
  LockClient& locks = context.access.get_locks();
  // The statement would release the lock of the one that has fired the trigger.
  if (context.event_trigger != nullptr &&
      has_provisional_lock(locks.get_lock_state(), context.access.get_session_id())) {
    throw_formatted_error(sqlstate::kActiveSqlTransaction,
                          "this {} cannot run in an event trigger of concurrent DDL",
                          get_command_tag(statement));
  }
  try {
    run();
  } catch (const SqlException&) {
    locks.release_provisional_lock();
    throw;
  }
}

}  // namespace

ExecutionResult execute_ddl_statement(const ast::DdlStatement& statement,
                                      ParameterValues parameters, ExecutionContext& context) {
  ExecutionResult result{.command_tag = get_command_tag(statement)};
  const bool writes_catalog = !std::holds_alternative<ast::LockTable>(statement) &&
                              !std::holds_alternative<ast::Vacuum>(statement);
  if (context.is_read_only && writes_catalog) {
    throw_sql_error(
        sqlstate::kReadOnlySqlTransaction,
        fmt::format("cannot execute {} in a read-only transaction", result.command_tag));
  }
  // No query of the transaction needs its snapshot, and the build must see later commits.
  const auto* index = std::get_if<ast::CreateIndex>(&statement);
  if (index != nullptr && index->is_concurrent && context.is_sole_ddl &&
      context.concurrency_mode == ConcurrencyMode::kTransactionSnapshot) {
    context.concurrency_mode = ConcurrencyMode::kStatementSnapshot;
  }
  CatalogEditor editor(context, parameters);
  authorize_statement(editor, statement);
  if (writes_catalog) store_migrated_catalog(context.access);
  const auto run_node = Overloaded{
      [&](const ast::CreateTable& node) { create_table(editor, node); },
      [&](const ast::CreateTableAs& node) {
        result.row_count = create_table_as(editor, node);
        if (result.row_count) result.command_tag = "SELECT";
      },
      [&](const ast::CreateIndex& node) { create_index(editor, node); },
      [&](const ast::CreateView& node) { create_view(editor, node); },
      [&](const ast::CreateSequence& node) { create_sequence(editor, node); },
      [&](const ast::AlterSequence& node) { alter_sequence(editor, node); },
      [&](const ast::Drop& node) { drop_relations(editor, node); },
      [&](const ast::Truncate& node) { truncate_tables(editor, node); },
      [&](const ast::AlterTable& node) {
        alter_table(editor, node);
        warn_about_new_owners(editor, node.new_owners);
      },
      [&](const ast::ChangeHierarchy& node) { change_hierarchy(editor, node); },
      [&](const ast::RefreshView& node) { refresh_view(editor, node); },
      [&](const ast::Reindex& node) { rebuild_indexes(editor, node); },
      [&](const ast::Rename& node) { rename_object(editor, node); },
      [&](const ast::ShardKeyLabel& node) { label_shard_key(editor, node); },
      [&](const ast::Comment& node) { set_comment(editor, node); },
      [&](const ast::CreateRole& node) { create_role(editor, node); },
      [&](const ast::AlterRole& node) { alter_role(editor, node); },
      [&](const ast::DropRole& node) { drop_roles(editor, node); },
      [&](const ast::Grant& node) { change_privileges(editor, node); },
      [&](const ast::GrantRole& node) { change_memberships(editor, node); },
      [&](const ast::SetSessionDefault& node) { set_session_default(editor, node); },
      [&](const ast::AlterDefaultPrivileges& node) { alter_default_privileges(editor, node); },
      [&](const ast::CreateSchema& node) { create_schema(editor, node); },
      [&](const ast::DropSchema& node) { drop_schemas(editor, node); },
      [&](const ast::CommentOnSchema& node) { set_schema_comment(editor, node); },
      [&](const ast::CreateEnum& node) { create_enum(editor, node); },
      [&](const ast::RenameEnumLabel& node) { rename_enum_label(editor, node); },
      [&](const ast::ChangeCast& node) { change_cast(editor, node); },
      [&](const ast::AddEnumLabel& node) { add_enum_label(editor, node); },
      [&](const ast::AlterType& node) { alter_type(editor, node); },
      [&](const ast::DropType& node) { drop_types(editor, node); },
      [&](const ast::CommentOnType& node) { set_type_comment(editor, node); },
      [&](const ast::SetSchemaOwner& node) { set_schema_owner(editor, node); },
      [&](const ast::ChangeExtensions& node) { change_extensions(editor, node); },
      [&](const ast::CreateTrigger& node) { create_trigger(editor, node); },
      [&](const ast::ChangeEventTrigger& node) { change_event_trigger(editor, node); },
      [&](const ast::DefinePolicy& node) { define_policy(editor, node); },
      [&](const ast::ChangeTableRule& node) { change_table_rule(editor, node); },
      [&](const ast::EnableTableRules& node) { enable_table_rules(editor, node); },
      [&](const ast::CreateRoutine& node) { create_routine(editor, node); },
      [&](const ast::AlterRoutine& node) { alter_routine(editor, node); },
      [&](const ast::DropRoutine& node) { drop_routines(editor, node); },
      [&](const ast::ChangePublication& node) { change_publication(editor, node); },
      [&](const ast::ChangeSubscription& node) { change_subscription(editor, node); },
      [&](const ast::LockTable& node) { lock_tables(editor, node); },
      [&](const ast::Vacuum& node) { check_vacuum_tables(editor, node); }};
  fire_event_triggers(editor, statement, {kCommandStartEvent, result.command_tag});
  run_with_provisional_lock(statement, context, [&] {
    call_with_type_names(context, [&] { std::visit(run_node, statement); });
  });
  grant_on_created_relations(editor);
  editor.flush_changes();
  if (context.distribution != nullptr) editor.check_edited_tables();
  editor.release_edited_tables();
  fire_event_triggers(editor, statement, {kCommandEndEvent, get_command_tag(statement)});
  return result;
}

}  // namespace holdfast::sql
