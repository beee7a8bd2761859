// Converts DDL other than CREATE TABLE and ALTER TABLE.

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <set>

#include "sql/parser/converter/converter.h"
#include "sql/parser/converter/storage_options.h"
#include "sql/parser/sql_text.h"
#include "sql/temporary_schema.h"

namespace holdfast::sql::converter {

ast::RelationName make_relation_name(const std::vector<std::string>& names) {
  if (names.empty()) throw_sql_error(sqlstate::kSyntaxError, "column name must be qualified");
  reject_feature_if(names.size() > 2, "a database name in a relation name");
  return {.schema = names.size() == 2 ? names.front() : "", .name = names.back()};
}

namespace {

ast::SequenceOptions::Owner make_qualified_column(std::vector<std::string> names) {
  std::string column_name = std::move(names.back());
  names.pop_back();
  return {make_relation_name(names), std::move(column_name)};
}

// Returns nothing if the option has no argument.
std::optional<std::int64_t> get_option_integer(const DefElem& option) {
  if (option.arg == nullptr) return std::nullopt;
  const std::string text = get_option_text(option);
  std::int64_t value = 0;
  if (!absl::SimpleAtoi(text, &value)) {
    throw_sql_error(sqlstate::kNumericValueOutOfRange,
                    "value \"" + text + "\" is out of range for type bigint");
  }
  return value;
}

void check_vacuum_options(const List* options) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"analyze", "disable_page_skipping", "freeze", "full", "index_cleanup", "parallel",
       "process_toast", "skip_locked", "truncate", "verbose"});
  for (const DefElem* option : get_elements<DefElem>(options)) {
    const std::string name = option->defname;
    if (std::ranges::count(kNames, name) > 0) continue;
    throw_sql_error(sqlstate::kSyntaxError,
                    "unrecognized VACUUM or ANALYZE option \"" + name + "\"");
  }
}

}  // namespace

std::optional<ast::DdlStatement> Converter::convert_ddl(const Node& node) {
  switch (node.type) {
    case T_CreateStmt:
      return convert_create_table(cast_node<CreateStmt>(&node));
    case T_CreateTableAsStmt: {
      const auto& statement = cast_node<CreateTableAsStmt>(&node);
      ast::CreateTableAs converted = convert_create_table_as(*statement.into, *statement.query);
      converted.is_materialized_view = statement.objtype == OBJECT_MATVIEW;
      reject_feature_if(converted.is_materialized_view && has_write_or_lock_,
                        "a materialized view that writes or locks rows");
      converted.if_not_exists = statement.if_not_exists;
      return converted;
    }
    case T_RefreshMatViewStmt: {
      const auto& statement = cast_node<RefreshMatViewStmt>(&node);
      return ast::RefreshView{convert_relation_name(*statement.relation), statement.concurrent,
                              !statement.skipData};
    }
    case T_ReindexStmt: {
      const auto& statement = cast_node<ReindexStmt>(&node);
      reject_feature_if(statement.relation == nullptr, "REINDEX of a schema or a database");
      reject_feature_if(statement.params != nullptr, "REINDEX with CONCURRENTLY or another option");
      return ast::Reindex{
          statement.kind == REINDEX_OBJECT_INDEX ? RelationKind::kIndex : RelationKind::kTable,
          convert_relation_name(*statement.relation)};
    }
    case T_IndexStmt:
      return convert_create_index(cast_node<IndexStmt>(&node));
    case T_ViewStmt:
      return convert_create_view(cast_node<ViewStmt>(&node));
    case T_CreateSeqStmt: {
      const auto& statement = cast_node<CreateSeqStmt>(&node);
      return ast::CreateSequence{convert_new_relation_name(*statement.sequence),
                                 statement.if_not_exists,
                                 convert_sequence_options(statement.options)};
    }
    case T_AlterSeqStmt: {
      const auto& statement = cast_node<AlterSeqStmt>(&node);
      return ast::AlterSequence{convert_relation_name(*statement.sequence), statement.missing_ok,
                                convert_sequence_options(statement.options)};
    }
    case T_DropStmt: {
      const auto& statement = cast_node<DropStmt>(&node);
      ast::Drop drop{.kind = convert_relation_kind(statement.removeType),
                     .if_exists = statement.missing_ok,
                     .is_cascade = statement.behavior == DROP_CASCADE,
                     .is_concurrent = statement.concurrent};
      for (const List* names : get_elements<List>(statement.objects)) {
        drop.names.push_back(make_relation_name(get_strings(names)));
      }
      return drop;
    }
    case T_TruncateStmt: {
      const auto& statement = cast_node<TruncateStmt>(&node);
      return ast::Truncate{convert_relation_names(statement.relations), statement.restart_seqs,
                           statement.behavior == DROP_CASCADE};
    }
    case T_AlterTableStmt:
      if (auto change = convert_hierarchy_change(cast_node<AlterTableStmt>(&node))) return *change;
      return convert_alter_table(cast_node<AlterTableStmt>(&node));
    case T_RenameStmt:
      return convert_rename(cast_node<RenameStmt>(&node));
    case T_CommentStmt:
      return convert_comment(cast_node<CommentStmt>(&node));
    case T_SecLabelStmt: {
      const auto& statement = cast_node<SecLabelStmt>(&node);
      if (statement.objtype != OBJECT_COLUMN ||
          copy_string(statement.provider) != ast::ShardKeyLabel::kProvider ||
          copy_string(statement.label) != ast::ShardKeyLabel::kText)
        throw_unsupported("SECURITY LABEL, except for a shard key,");
      auto [table, column_name] = make_qualified_column(get_strings(statement.object));
      return ast::ShardKeyLabel{std::move(table), std::move(column_name)};
    }
    case T_LockStmt: {
      // PostgreSQL numbers the same modes from 1.
      const auto& statement = cast_node<LockStmt>(&node);
      return ast::LockTable{convert_relation_names(statement.relations),
                            static_cast<LockMode>(statement.mode - 1),
                            statement.nowait ? WaitPolicy::kNoWait : WaitPolicy::kWait};
    }
    case T_VacuumStmt: {
      const auto& statement = cast_node<VacuumStmt>(&node);
      check_vacuum_options(statement.options);
      ast::Vacuum vacuum{.is_analyze_only = !statement.is_vacuumcmd};
      for (const VacuumRelation* table : get_elements<VacuumRelation>(statement.rels)) {
        vacuum.tables.push_back(
            {convert_relation_name(*table->relation), get_strings(table->va_cols)});
      }
      return vacuum;
    }
    default:
      return std::nullopt;
  }
}

CommitAction convert_commit_action(OnCommitAction action, const ast::RelationName& table) {
  if (action != ONCOMMIT_NOOP && !is_temporary_schema(table.schema))
    throw_sql_error(sqlstate::kInvalidTableDefinition,
                    "ON COMMIT can only be used on temporary tables");
  if (action == ONCOMMIT_DROP) return CommitAction::kDrop;
  return action == ONCOMMIT_DELETE_ROWS ? CommitAction::kDeleteRows : CommitAction::kNone;
}

ast::CreateTableAs Converter::convert_create_table_as(const IntoClause& target, const Node& query) {
  const ast::RelationName name = convert_new_relation_name(*target.rel);
  convert_storage_parameters(target.options);
  check_tablespace(target.tableSpaceName);
  check_table_access_method(target.accessMethod);
  return {.name = name,
          .column_names = get_strings(target.colNames),
          .query = convert_query(query),
          .has_data = !target.skipData,
          .commit_action = convert_commit_action(target.onCommit, name)};
}

void Converter::add_index_key(const IndexElem& key, ast::CreateIndex& index) {
  index.keys.push_back(convert_index_key(key));
  std::string& clauses = index.key_clauses.emplace_back();
  if (key.collation != nullptr)
    clauses += " COLLATE " + format_identifier(convert_collation(key.collation));
  if (key.opclass != nullptr) clauses += " " + format_identifier(get_strings(key.opclass).back());
}

ast::CreateIndex Converter::convert_create_index(const IndexStmt& statement) {
  const std::string method_name = statement.accessMethod;
  const auto* method = std::ranges::find(kIndexMethodNames, method_name);
  if (method == kIndexMethodNames.end()) {
    throw_sql_error(sqlstate::kUndefinedObject,
                    "access method \"" + method_name + "\" does not exist");
  }
  check_tablespace(statement.tableSpace);
  ast::CreateIndex index{.name = copy_string(statement.idxname),
                         .table = statement.relation != nullptr
                                      ? convert_relation_name(*statement.relation)
                                      : ast::RelationName(),
                         .if_not_exists = statement.if_not_exists,
                         .is_unique = statement.unique,
                         .is_concurrent = statement.concurrent,
                         .predicate = convert_expression(statement.whereClause),
                         .method = static_cast<IndexMethod>(method - kIndexMethodNames.begin()),
                         .has_equal_nulls = statement.nulls_not_distinct,
                         .storage_parameters = convert_storage_parameters(statement.options)};
  for (const IndexElem* key : get_elements<IndexElem>(statement.indexParams)) {
    add_index_key(*key, index);
  }
  for (const IndexElem* column : get_elements<IndexElem>(statement.indexIncludingParams)) {
    reject_feature_if(column->name == nullptr, "an expression in INCLUDE");
    index.included_column_names.emplace_back(column->name);
  }
  return index;
}

ast::CreateView Converter::convert_create_view(const ViewStmt& statement) {
  ast::CreateView view{.name = convert_new_relation_name(*statement.view),
                       .is_replace = statement.replace,
                       .column_names = get_strings(statement.aliases),
                       .query = convert_query(*statement.query),
                       .options = convert_storage_parameters(statement.options)};
  if (statement.withCheckOption != NO_CHECK_OPTION)
    view.options["check_option"] =
        statement.withCheckOption == LOCAL_CHECK_OPTION ? "local" : "cascaded";
  reject_feature_if(has_write_or_lock_, "a view that writes or locks rows");
  return view;
}

ast::Rename Converter::convert_rename(const RenameStmt& statement) const {
  using Target = ast::Rename::Target;
  ast::Rename rename{.if_exists = statement.missing_ok,
                     .old_name = copy_string(statement.subname),
                     .new_name = statement.newname};
  if (statement.renameType == OBJECT_COLUMN || statement.renameType == OBJECT_ATTRIBUTE) {
    rename.target = Target::kColumn;
    rename.kind = convert_relation_kind(statement.relationType);
  } else if (statement.renameType == OBJECT_TABCONSTRAINT) {
    rename.target = Target::kConstraint;
    rename.kind = RelationKind::kTable;
  } else {
    rename.target = Target::kRelation;
    rename.kind = convert_relation_kind(statement.renameType);
  }
  rename.relation = convert_relation_name(*statement.relation);
  return rename;
}

ast::Comment Converter::convert_comment(const CommentStmt& statement) const {
  ast::Comment comment{.text = copy_string(statement.comment)};
  if (statement.objtype == OBJECT_COLUMN) {
    auto [table, column_name] = make_qualified_column(get_strings(statement.object));
    comment.relation = std::move(table);
    comment.column_name = std::move(column_name);
  } else if (statement.objtype == OBJECT_TABCONSTRAINT) {
    auto [table, constraint_name] = make_qualified_column(get_strings(statement.object));
    comment.relation = std::move(table);
    comment.constraint_name = std::move(constraint_name);
  } else {
    comment.kind = convert_relation_kind(statement.objtype);
    comment.relation = make_relation_name(get_strings(statement.object));
  }
  return comment;
}

ast::SequenceOptions Converter::convert_sequence_options(const List* list) const {
  ast::SequenceOptions options;
  std::set<std::string_view> seen_names;
  for (const DefElem* option : get_elements<DefElem>(list)) {
    const std::string_view name = option->defname;
    if (!seen_names.insert(name).second) {
      throw_error_at(option->location, sqlstate::kSyntaxError, "conflicting or redundant options");
    }
    if (name == "as") {
      options.type = convert_type_name(cast_node<TypeName>(option->arg));
    } else if (name == "increment") {
      options.increment = get_option_integer(*option);
    } else if (name == "minvalue") {
      options.minimum.emplace(get_option_integer(*option));
    } else if (name == "maxvalue") {
      options.maximum.emplace(get_option_integer(*option));
    } else if (name == "start") {
      options.start = get_option_integer(*option);
    } else if (name == "restart") {
      options.restart.emplace(get_option_integer(*option));
    } else if (name == "cache") {
      options.cache_size = get_option_integer(*option);
    } else if (name == "cycle") {
      options.is_cyclic = get_option_flag(*option);
    } else if (name == "sequence_name") {
      options.sequence_name = make_relation_name(get_strings(option->arg));
    } else if (name == "owned_by") {
      std::vector<std::string> names = get_strings(option->arg);
      options.owner.emplace();
      if (names != std::vector<std::string>{"none"}) {
        *options.owner = make_qualified_column(std::move(names));
      }
    } else {
      // convert_alter_action() reads SET GENERATED.
      reject_feature_if(name != "generated", "sequence option \"" + std::string(name) + "\"");
    }
  }
  return options;
}

// An UNLOGGED relation is created as an ordinary one, which only adds durability.
ast::RelationName Converter::convert_new_relation_name(const RangeVar& relation) const {
  ast::RelationName name = convert_relation_name(relation);
  if (relation.relpersistence != 't' || is_temporary_schema(name.schema)) return name;
  if (!name.schema.empty())
    throw_sql_error(sqlstate::kInvalidTableDefinition,
                    "cannot create temporary relation in non-temporary schema");
  name.schema = kTemporarySchemaAlias;
  return name;
}

RelationKind Converter::convert_relation_kind(ObjectType type) const {
  switch (type) {
    case OBJECT_TABLE:
      return RelationKind::kTable;
    case OBJECT_INDEX:
      return RelationKind::kIndex;
    case OBJECT_SEQUENCE:
      return RelationKind::kSequence;
    case OBJECT_MATVIEW:
      return RelationKind::kMaterializedView;
    case OBJECT_TYPE:
      return RelationKind::kCompositeType;
    case OBJECT_VIEW:
      return RelationKind::kView;
    default:
      reject_statement();
  }
}

}  // namespace holdfast::sql::converter
