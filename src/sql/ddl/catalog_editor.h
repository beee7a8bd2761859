#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "sql/binder/table_expressions.h"
#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/catalog_reader.h"
#include "sql/catalog/standard_functions.h"
#include "sql/ddl/used_objects.h"
#include "sql/executor/object_use_scope.h"
#include "sql/resolved/dependencies.h"

namespace holdfast::sql {

// One DDL statement's access to the latest catalog. Definitions are edited in memory, through
// references that stay valid as long as the editor, and flush_changes() stores them.
//
// Editing a definition locks its catalog entry, so two transactions never edit the same one, even
// under table locks that do not conflict. Under a transaction snapshot, editing a definition that
// changed after the snapshot throws 40001.
//
// Storing a definition throws 55006 if the change would invalidate an unfinished statement of the
// session, or a deferred trigger event. The edited tables are in use for the DDL of the routines
// that this statement calls.
class CatalogEditor {
 public:
  // Promises that no reference which the editor returns during its lifetime is written through
  // afterwards. Otherwise each flush encodes every edited definition to find the changed ones, so a
  // loop over many tables has one in each iteration.
  class ReferenceScope {
   public:
    explicit ReferenceScope(CatalogEditor& editor)
        : editor_(editor), outer_count_(editor.referenced_ids_.size()) {}
    ReferenceScope(const ReferenceScope&) = delete;
    ReferenceScope& operator=(const ReferenceScope&) = delete;
    ~ReferenceScope();

   private:
    CatalogEditor& editor_;
    std::size_t outer_count_;
  };

  // Only bind_under_locks() passes `parameters` on.
  explicit CatalogEditor(ExecutionContext& context, ParameterValues parameters = {})
      : context_(context), parameters_(parameters) {}

  [[nodiscard]] ExecutionContext& get_context() const { return context_; }
  [[nodiscard]] DataAccess& get_access() const { return context_.access; }
  // Both flush the changes so far. The result is valid until the next call of either.
  CatalogReader& open_reader();
  BindingContext open_binding_context() {
    return {get_function_registry(), open_reader(), context_};
  }
  // Flushes the changes, then calls read_catalog_under_locks().
  void bind_under_locks(const std::function<void(const BindingContext&)>& bind_and_lock);
  // Calls `resolve`, and locks the relations and enum types that it returns against DDL. Repeats
  // that if the catalog has changed meanwhile.
  void resolve_under_locks(absl::FunctionRef<TreeDependencies(const BindingContext&)> resolve);
  // define_expression() through resolve_under_locks().
  StoredExpression define_locked_expression(const ast::Expression& expression,
                                            const ExpressionOptions& options);
  void lock_dependencies(const TreeDependencies& dependencies) const;

  // From now on, lock_relation() throws 42501 unless the role has one of `privileges`.
  void require_any_privilege(std::optional<PrivilegeSet> privileges) {
    required_privileges_ = privileges;
  }
  // From now on, a change outside the session's temporary schema throws `denial`.
  void restrict_to_temporary_objects(SqlError denial) { denial_ = std::move(denial); }
  void disable_notices() { sends_notices_ = false; }
  // Locks the relation that `name` refers to once the lock is granted; for an index, its table.
  // Returns nothing if there is none. Throws 42501 for a virtual table and 55P03 with kNoWait.
  std::optional<RelationEntry> lock_relation(const ast::RelationName& name, LockMode mode,
                                             WaitPolicy policy = WaitPolicy::kWait);
  // Like lock_relation, but a missing relation is 42P01, or a notice with `if_exists`.
  std::optional<RelationEntry> lock_existing_relation(const ast::RelationName& name, LockMode mode,
                                                      bool if_exists = false);

  // Like list_hierarchy(), but locks each table in `mode` before it reads its children.
  std::vector<TablePtr> lock_hierarchy(ObjectId root_id, LockMode mode);

  // Reports what flush_changes() would, before the statement's other errors and its work.
  void reject_if_in_use(TreeId id, std::string_view command_name, std::string_view name) const {
    used_objects_.reject_if_in_use(id, command_name, name);
  }

  // These lock the object in `mode`. They throw 40001 if it was dropped during the wait.
  TableDefinition& edit_table(ObjectId id, LockMode mode = LockMode::kAccessExclusive);
  // Uses the strongest mode in which `parent` has been edited.
  TableDefinition& edit_child(const TableDefinition& parent, ObjectId id) {
    return edit_table(id, definitions_by_id_.at(parent.id).lock_mode);
  }
  // Passes each such child to `edit`, under a ReferenceScope. `edit` must not write through an
  // earlier reference to `parent`, whose encoding is long, and which no flush encodes meanwhile.
  void edit_children(const TableDefinition& parent, absl::FunctionRef<void(TableDefinition&)> edit);
  SequenceDefinition& edit_sequence(ObjectId id, LockMode mode = LockMode::kAccessExclusive);
  // These throw 42P01 or 42809 unless `name` is a stored table. The second also accepts a
  // materialized view.
  TableDefinition& edit_table(const ast::RelationName& name, LockMode mode);
  TableDefinition& edit_stored_relation(const ast::RelationName& name, LockMode mode);

  // Adds the first schema of the search path unless `name` has one, and locks the schema against
  // DROP SCHEMA. Throws 3F000 or 42501. The following functions need a name with a schema.
  ast::RelationName qualify_new_name(ast::RelationName name);
  // Returns true, after a notice, if CREATE with `if_not_exists` has nothing to do.
  bool is_creation_skipped(const ast::RelationName& name, bool if_not_exists);
  // These allocate the id and register the name. They throw 42P07 if it is taken.
  TableDefinition& create_table(const ast::RelationName& name, RelationKind kind);
  SequenceDefinition& create_sequence(const ast::RelationName& name);
  // Returns the tables, views and sequences that the statement has created.
  [[nodiscard]] const std::vector<RelationEntry>& get_created_relations() const {
    return created_relations_;
  }
  // For event triggers: the first relation or routine that the statement has created or edited, and
  // the first relation that it has named. Each may be kNoObject.
  [[nodiscard]] ObjectId get_first_changed_id() const { return first_changed_id_; }
  [[nodiscard]] ObjectId get_first_named_id() const { return first_named_id_; }
  void record_change(ObjectId id) {
    if (first_changed_id_ == kNoObject) first_changed_id_ = id;
  }

  void add_name(const RelationEntry& entry);
  // The caller changes the name in the definition.
  void rename_relation(RelationEntry entry, const ast::RelationName& new_name);

  void remove_name(const RelationEntry& entry);
  // Precondition: the object has been edited.
  void remove_definition(ObjectId id);
  [[nodiscard]] bool is_removed(ObjectId id) const;

  // Stores the edited definitions and their dependencies, and makes all writes so far visible to
  // the statement. Locks each object that a definition newly references.
  void flush_changes();
  // Flushes the changes, and applies check_distribution_rules() to each edited table.
  void check_edited_tables();
  // Adopts the changes that routines have made to the edited tables since the last flush.
  void reload_edited_tables();
  // Calls `run`, whose routines see `old_table` instead of the flushed definition of that table.
  // Precondition: `run` does not use the editor.
  void run_with_old_definition(const TableDefinition& old_table, absl::FunctionRef<void()> run);
  // Lets routines change the edited tables. Precondition: the last change has been flushed.
  void release_edited_tables() { edited_tables_.release_objects(); }

  // Blocks DDL on the referenced object, which could not see the uncommitted `dependency`.
  void lock_referenced_object(const DependencyEntry& dependency) const;

  void send_notice(std::string message, SqlState sqlstate = sqlstate::kSuccessfulCompletion) const;

 private:
  struct EditedDefinition {
    StoredDefinition definition;
    std::string stored_value;
    CatalogValues derived_entries;  // Those of `stored_value`.
    bool is_removed = false;
    bool is_referenced = false;  // It is in `referenced_ids_`.
    LockMode lock_mode = LockMode::kAccessExclusive;
  };

  void update_derived_entries(EditedDefinition& edited, CatalogValues entries) const;
  void check_table_change(const EditedDefinition& edited, CatalogReader& catalog) const;
  StoredDefinition& reference_definition(ObjectId id);
  void store_definition(ObjectId id, EditedDefinition& edited);
  StoredDefinition& edit_definition(ObjectId id, LockMode mode);
  ObjectId register_relation(const ast::RelationName& name, RelationKind kind);
  void check_restriction(std::string_view schema) const;

  ExecutionContext& context_;
  ParameterValues parameters_;
  const UsedObjects used_objects_{context_};
  ObjectUseScope edited_tables_{context_};
  std::optional<PrivilegeSet> required_privileges_;
  std::optional<SqlError> denial_;
  bool sends_notices_ = true;
  std::optional<CatalogReader> reader_;
  std::map<ObjectId, EditedDefinition> definitions_by_id_;
  std::vector<ObjectId> referenced_ids_;  // Those of the innermost ReferenceScope are last.
  std::set<ObjectId> unflushed_ids_;  // Of the definitions that may differ from the stored ones.
  std::vector<RelationEntry> created_relations_;
  ObjectId first_changed_id_ = kNoObject;
  ObjectId first_named_id_ = kNoObject;
};

}  // namespace holdfast::sql
