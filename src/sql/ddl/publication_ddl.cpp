#include "sql/ddl/publication_ddl.h"

#include <absl/strings/ascii.h>

#include "sql/binder/definition_binder.h"
#include "sql/catalog/authorizer.h"
#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/publications.h"
#include "sql/ddl/replication_options.h"
#include "sql/ddl/role_ddl.h"
#include "sql/distribution/distribution_context.h"
#include "sql/parser/name_text.h"
#include "sql/resolved/dependencies.h"
#include "sql/temporary_schema.h"
#include "sql/types/value_errors.h"
#include "txn/table_lock_key.h"

namespace holdfast::sql {
namespace {

using enum ast::ReplicationChange::Action;

constexpr std::array kAllEvents = {TriggerEvent::kInsert, TriggerEvent::kUpdate,
                                   TriggerEvent::kDelete, TriggerEvent::kTruncate};

std::uint8_t parse_events(const std::string& text) {
  const auto names = parse_identifier_list(text, ',');
  if (!names)
    throw_sql_error(sqlstate::kSyntaxError, R"(invalid list syntax in parameter "publish")");
  std::uint8_t events = 0;
  for (const std::string& name : *names) {
    const auto* event = std::ranges::find(kAllEvents, absl::AsciiStrToUpper(name), get_event_name);
    if (event == kAllEvents.end()) {
      throw_formatted_error(sqlstate::kSyntaxError,
                            R"(unrecognized value for publication option "publish": "{}")", name);
    }
    events |= to_integer(*event);
  }
  return events;
}

StoredExpression define_filter(CatalogEditor& editor, const TableDefinition& table,
                               const ast::Expression& filter) {
  const ExpressionOptions options{
      .construct = "publication WHERE expressions", .table = &table, .target_type = TypeId::kBool};
  const BindingContext binding = editor.open_binding_context();
  StoredExpression expression = define_expression(filter, options, binding);
  // A lagging stream evaluates it after any other object may have been dropped.
  TreeDependencies used = collect_dependencies(expression, table.id);
  used.relation_ids.merge(used.enum_ids);
  used.relation_ids.merge(used.schema_ids);
  used.relation_ids.merge(used.routine_ids);
  if (bind_stored_expression(expression, options, binding).volatility == Volatility::kImmutable &&
      used.relation_ids.lower_bound(kFirstUserTree) == used.relation_ids.end())
    return expression;
  throw SqlException(
      {.sqlstate = sqlstate::kFeatureNotSupported,
       .message = "invalid publication WHERE expression",
       .detail = "Only built-in types and immutable built-in functions are allowed."});
}

std::vector<ColumnNumber> resolve_columns(const TableDefinition& table,
                                          const std::vector<std::string>& names) {
  std::set<ColumnNumber> numbers;
  for (const std::string& name : names) {
    if (is_system_column_name(name) || table.get_column(name).is_generated()) {
      throw_formatted_error(
          sqlstate::kInvalidColumnReference,
          R"(cannot use system or generated column "{}" in publication column list)", name);
    }
    if (!numbers.insert(table.get_column(name).number).second) {
      throw_formatted_error(sqlstate::kDuplicateObject,
                            R"(duplicate column "{}" in publication column list)", name);
    }
  }
  return {numbers.begin(), numbers.end()};
}

// Applies one statement to the content and the options of one publication.
class PublicationEditor {
 public:
  PublicationEditor(CatalogEditor& editor, PublicationDefinition& publication,
                    const ast::ChangePublication& statement)
      : editor_(editor), publication_(publication), statement_(statement) {}

  void apply_statement() {
    const auto action = statement_.action;
    const bool changes_objects = action == kAdd || action == kRemove || action == kReplace;
    if (changes_objects && publication_.has_all_tables) {
      throw_formatted_error(sqlstate::kObjectNotInPrerequisiteState,
                            "publication \"{}\" is defined as FOR ALL TABLES", publication_.name);
    }
    if ((statement_.has_all_tables || (!statement_.schemas.empty() && action != kRemove)) &&
        !is_administrator(editor_.get_context())) {
      throw_sql_error(sqlstate::kInsufficientPrivilege,
                      "must be superuser to publish all tables or a schema");
    }
    const std::vector<ObjectId> old_ids =
        action == kAdd ? list_table_ids() : std::vector<ObjectId>();
    set_options();
    if (action == kReplace) remove_all_objects();
    for (const std::string& name : statement_.schemas) change_schema(name);
    for (const ast::PublishedTable& table : statement_.tables) change_tables(table);
    if (action == kRemove) return;
    check_members();
    std::vector<ObjectId> ids = list_table_ids();
    std::erase_if(ids, [known_ids = std::set(old_ids.begin(), old_ids.end())](ObjectId id) {
      return known_ids.contains(id);
    });
    wait_for_writers(ids);
  }

  void remove_all_objects() {
    publication_.member_ids_by_schema_id.clear();
    for (const TablePtr& table : editor_.open_reader().list_tables()) {
      if (find_member(*table) != nullptr) remove_member(edit_table(table->id));
    }
  }

 private:
  std::vector<ObjectId> list_table_ids() {
    return list_published_table_ids({&publication_, 1}, editor_.open_reader());
  }

  TableDefinition& edit_table(ObjectId id) {
    return editor_.edit_table(id, LockMode::kShareUpdateExclusive);
  }

  [[nodiscard]] const PublicationMember* find_member(const TableDefinition& table) const {
    return find_publication_member(table, publication_.id);
  }

  bool remove_member(TableDefinition& table) const {
    return std::erase_if(table.publications, [&](const PublicationMember& member) {
             return member.publication_id == publication_.id;
           }) > 0;
  }

  void set_options() {
    ReplicationOptions options(statement_.options);
    if (const auto events = options.take_text("publish"))
      publication_.events = parse_events(*events);
    publication_.is_via_root =
        options.take_flag("publish_via_partition_root").value_or(publication_.is_via_root);
    if (options.take_text("publish_generated_columns").value_or("none") != "none")
      throw_unsupported("publish_generated_columns");
    options.check_all_taken("publication parameter");
  }

  void change_schema(const std::string& name) {
    const std::string schema_name = editor_.qualify_new_name({name, ""}).schema;
    if (is_temporary_schema(schema_name))
      throw_sql_error(sqlstate::kInvalidParameterValue,
                      "cannot add a temporary schema to a publication");
    const ObjectId id = editor_.open_reader().find_schema(schema_name).value().id;
    if (statement_.action == kRemove && publication_.member_ids_by_schema_id.erase(id) == 0) {
      throw_formatted_error(sqlstate::kUndefinedObject,
                            "tables from schema \"{}\" are not part of the publication",
                            schema_name);
    }
    if (statement_.action != kRemove && named_ids_.insert(id).second &&
        !publication_.member_ids_by_schema_id
             .emplace(id, editor_.get_access().get_writer().allocate_id())
             .second)
      throw_existing_member("schema", schema_name);
  }

  // A partitioned table stands for its partitions, whereas inheriting tables become members.
  void change_tables(const ast::PublishedTable& entry) {
    const RelationEntry relation =
        *editor_.lock_existing_relation(entry.name, LockMode::kShareUpdateExclusive);
    const TablePtr root = editor_.open_reader().find_table(relation.id);
    if (!root || !is_publishable(*root)) {
      throw_formatted_error(
          sqlstate::kInvalidParameterValue,
          "cannot add relation \"{}\" to publication, because it is not a permanent table",
          relation.name);
    }
    const bool has_descendants = !entry.name.is_only && !root->is_partitioned();
    for (const TablePtr& table :
         has_descendants ? editor_.lock_hierarchy(root->id, LockMode::kShareUpdateExclusive)
                         : std::vector{root}) {
      statement_.action == kRemove ? remove_table(edit_table(table->id), entry)
                                   : add_table(edit_table(table->id), entry);
    }
  }

  void remove_table(TableDefinition& table, const ast::PublishedTable& entry) {
    if (entry.filter || !entry.column_names.empty()) {
      throw_sql_error(sqlstate::kSyntaxError,
                      "cannot use a WHERE clause or a column list when removing a table");
    }
    if (!named_ids_.insert(table.id).second || remove_member(table)) return;
    throw_formatted_error(sqlstate::kUndefinedObject,
                          "relation \"{}\" is not part of the publication", table.name);
  }

  void add_table(TableDefinition& table, const ast::PublishedTable& entry) {
    PublicationMember member{
        .publication_id = publication_.id,
        .columns = resolve_columns(table, entry.column_names),
        .filter = entry.filter ? define_filter(editor_, table, *entry.filter) : StoredExpression()};
    const bool is_repeated = !named_ids_.insert(table.id).second;
    if (const PublicationMember* old_member = find_member(table)) {
      if (is_repeated && !is_partial(member) && !is_partial(*old_member)) return;
      throw_existing_member("relation", table.name);
    }
    member.id = editor_.get_access().get_writer().allocate_id();
    table.publications.push_back(std::move(member));
  }

  static bool is_partial(const PublicationMember& member) {
    return !member.columns.empty() || !member.filter.is_empty();
  }

  [[noreturn]] void throw_existing_member(std::string_view kind, std::string_view name) const {
    throw_formatted_error(sqlstate::kDuplicateObject,
                          R"({} "{}" is already member of publication "{}")", kind, name,
                          publication_.name);
  }

  void check_members() {
    for (const TablePtr& table : editor_.open_reader().list_tables()) {
      const PublicationMember* member = find_member(*table);
      if (member == nullptr) continue;
      if (is_partial(*member) && table->is_partitioned() && !publication_.is_via_root) {
        throw_formatted_error(sqlstate::kInvalidParameterValue,
                              "a WHERE clause or a column list for partitioned table \"{}\" needs "
                              "publish_via_partition_root",
                              table->name);
      }
      if (!member->columns.empty() && !publication_.member_ids_by_schema_id.empty()) {
        throw_formatted_error(
            sqlstate::kInvalidParameterValue,
            "cannot use column list for relation \"{}\" in a publication that has a schema",
            table->name);
      }
    }
  }

  // The earlier writes of an open transaction are not logged. A new slot waits for those itself, so
  // new writers need to be blocked only if a slot may be streaming the publication already, or
  // has begun that wait.
  void wait_for_writers(std::span<const ObjectId> table_ids) const {
    DataAccess& access = editor_.get_access();
    access.assert_write_thread();
    const auto& slots = access.get_manager().versions.get_slot_table().get_slots();
    if (slots.empty()) return;
    const bool blocks_writers =
        statement_.action != kCreate || std::ranges::any_of(slots, [](const auto& entry) {
          return entry.second.state == SlotState::kCreating;
        });
    for (const ObjectId id : table_ids) {
      lock_table(access, id, blocks_writers ? LockMode::kShare : LockMode::kAccessShare);
      if (blocks_writers) continue;
      access.get_locks().wait_for_current_holders(kTableLockSpace, make_table_lock_key(id),
                                                  LockMode::kShare, [] {});
      access.get_locks().release_provisional_lock();
    }
  }

  CatalogEditor& editor_;
  PublicationDefinition& publication_;
  const ast::ChangePublication& statement_;
  std::set<ObjectId> named_ids_;
};

}  // namespace

void change_publication(CatalogEditor& editor, const ast::ChangePublication& statement) {
  if (editor.get_context().distribution != nullptr) throw_not_distributable(statement.command_tag);
  DataAccess& access = editor.get_access();
  const std::string key = make_catalog_key(CatalogKeyKind::kPublications);
  access.get_locks().lock_key(kCatalogTree, key, LockMode::kForUpdate);
  Publications publications = read_publications(editor.open_reader());
  const auto find_publication = [&](const std::string& name) {
    return std::ranges::find(publications, name, &PublicationDefinition::name);
  };
  if (statement.action == kCreate || statement.action == kRename) {
    const std::string& name = statement.action == kCreate ? statement.names[0] : statement.text;
    if (find_publication(name) != publications.end())
      throw_formatted_error(sqlstate::kDuplicateObject, "publication \"{}\" already exists", name);
  }
  if (statement.action == kCreate) {
    publications.push_back({.id = access.get_writer().allocate_id(),
                            .name = statement.names[0],
                            .has_all_tables = statement.has_all_tables,
                            .events = parse_events("insert, update, delete, truncate")});
  }
  for (const std::string& name : statement.names) {
    const auto publication = find_publication(name);
    if (publication == publications.end()) {
      const std::string message = fmt::format("publication \"{}\" does not exist", name);
      if (!statement.if_exists) throw_sql_error(sqlstate::kUndefinedObject, message);
      editor.send_notice(message + ", skipping");
    } else if (statement.action == kDrop) {
      PublicationEditor(editor, *publication, statement).remove_all_objects();
      publications.erase(publication);
    } else if (statement.action == kRename || statement.action == kComment) {
      (statement.action == kRename ? publication->name : publication->comment) = statement.text;
    } else if (statement.action == kSetOwner) {
      return warn_about_new_owners(editor, {statement.owner});
    } else {
      PublicationEditor(editor, *publication, statement).apply_statement();
    }
  }
  access.get_writer().put_entry(kCatalogTree, key, encode_catalog_entry(publications));
}

}  // namespace holdfast::sql
