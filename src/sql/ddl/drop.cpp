#include "sql/ddl/drop.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <set>
#include <tuple>

#include "common/fiber.h"
#include "sql/catalog/event_triggers.h"
#include "sql/catalog/extensions.h"
#include "sql/catalog/partitions.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/generated_columns.h"
#include "sql/ddl/key_strategies.h"
#include "sql/ddl/object_descriptions.h"
#include "sql/ddl/object_names.h"
#include "sql/ddl/partition_ddl.h"
#include "sql/ddl/pending_checks.h"
#include "sql/ddl/routine_entries.h"
#include "sql/ddl/sequence_ddl.h"
#include "sql/ddl/table_data.h"
#include "sql/distribution/lock_polling.h"
#include "sql/parser/sql_text.h"
#include "txn/table_lock_key.h"

namespace holdfast::sql {
namespace {

template <typename Predicate>
std::vector<ObjectId> select_ids(const auto& objects, Predicate is_selected) {
  std::vector<ObjectId> ids;
  for (const auto& object : objects) {
    if (is_selected(object)) ids.push_back(object.id);
  }
  return ids;
}

// Drops the objects that one statement names, and follows their dependents.
class ObjectDropper {
 public:
  // `target` describes the named objects. `named_ids` are the relations among them.
  ObjectDropper(CatalogEditor& editor, bool is_cascade, std::string target,
                std::set<ObjectId> named_ids = {})
      : editor_(editor),
        is_cascade_(is_cascade),
        target_(std::move(target)),
        named_ids_(std::move(named_ids)) {}

  // Also drops views.
  void drop_table(ObjectId id) {
    check_stack_depth();
    if (editor_.is_removed(id)) return;
    TableDefinition& table = editor_.edit_table(id);
    if (table.kind == RelationKind::kTable) editor_.reject_if_in_use(id, "DROP TABLE", table.name);
    const std::string description = describe_relation(table.kind, table.name);
    reject_pending_checks(table, "drop " + target_, editor_.get_access());
    leave_hierarchy(table, description);
    if (editor_.is_removed(id)) return;
    editor_.remove_definition(id);
    drop_dependents(id, description);
    for (const IndexDefinition& index : table.indexes) drop_dependents(index.id, description);
    while (!table.foreign_keys.empty()) drop_foreign_key(table, table.foreign_keys.back().id);
    for (const IndexDefinition& index : table.indexes) {
      drop_referencing_keys(table, index.id, description);
      editor_.remove_name(make_relation_entry(table, index));
      if (!index.is_primary) editor_.get_access().get_writer().drop_id(index.tree_id);
    }
    for (const ObjectId sequence_id : std::vector(table.owned_sequence_ids)) {
      drop_sequence(sequence_id);
    }
    if (table.kind == RelationKind::kTable)
      editor_.get_access().get_writer().drop_id(table.tree_id);
  }

  void drop_sequence(ObjectId id) {
    if (editor_.is_removed(id)) return;
    SequenceDefinition& sequence = editor_.edit_sequence(id);
    const std::string description = describe_relation(RelationKind::kSequence, sequence.name);
    drop_dependents(id, description);
    clear_sequence_owner(editor_, sequence);
    editor_.remove_definition(id);
    editor_.get_access().get_writer().drop_id(sequence.counter_id);
    editor_.get_access().get_writer().drop_id(sequence.pending_counter_id);
    // See catalog/sequence_bounds.h.
    if (sequence.bound_counter_id != kNoObject)
      editor_.get_access().get_writer().drop_id(sequence.bound_counter_id);
    if (editor_.get_context().distribution != nullptr)
      editor_.get_access().get_writer().drop_id(id);
  }

  void drop_index(TableDefinition& table, ObjectId index_id) {
    const IndexDefinition index = *table.find_index(index_id);
    editor_.reject_if_in_use(index.tree_id, "DROP INDEX", index.name);
    drop_referencing_keys(table, index_id, describe_relation(RelationKind::kIndex, index.name));
    drop_dependents(index_id, target_);
    if (table.is_partitioned()) {
      editor_.edit_children(table, [&](const TableDefinition& partition) {
        // DROP INDEX edits the parent in a weaker mode than it holds.
        TableDefinition& child = editor_.edit_table(partition.id);
        if (const IndexDefinition* part = find_attached_index(child, index_id))
          drop_index(child, part->id);
      });
    }
    if (index.is_primary) {
      drop_dependents(table.id, target_, [](const DependencyEntry& entry) {
        return entry.referenced_kind == ReferencedKind::kPrimaryKey;
      });
    }
    const TableDefinition old_table = table;
    std::erase_if(table.indexes,
                  [&](const IndexDefinition& other) { return other.id == index_id; });
    editor_.remove_name(make_relation_entry(table, index));
    if (index.is_primary) {
      rewrite_table(editor_, old_table, table);
    } else {
      editor_.get_access().get_writer().drop_id(index.tree_id);
    }
  }

  void drop_foreign_key(TableDefinition& table, ObjectId key_id) {
    editor_.edit_children(table, [&](TableDefinition& child) {
      const auto part =
          std::ranges::find(child.foreign_keys, key_id, &ForeignKeyDefinition::parent_id);
      if (part != child.foreign_keys.end()) drop_foreign_key(child, part->id);
    });
    if (!editor_.is_removed(table.id)) {
      reject_pending_checks(*table.find_foreign_key(key_id), "drop " + target_,
                            editor_.get_access());
    }
    TableDefinition& referenced_table =
        editor_.edit_table(table.find_foreign_key(key_id)->referenced_table_id);
    std::erase_if(referenced_table.referencing_foreign_keys,
                  [&](const ForeignKeyReference& other) { return other.constraint_id == key_id; });
    std::erase_if(table.foreign_keys,
                  [&](const ForeignKeyDefinition& other) { return other.id == key_id; });
  }

  void drop_column(TableDefinition& table, ColumnNumber number) {
    const auto has_column = [&](const std::vector<ColumnNumber>& numbers) {
      return std::ranges::count(numbers, number) != 0;
    };
    for (const ColumnNumber dependent : find_dependent_columns(table, number)) {
      require_cascade(describe_column(table, table.get_column(dependent).name), target_);
      drop_column(table, dependent);
    }
    drop_dependents(table.id, target_, [&](const DependencyEntry& entry) {
      return entry.referenced_column == number;
    });
    table.get_column(number).generation_expression = {};
    std::erase_if(table.checks, [&](const CheckDefinition& check) {
      return has_column(check.referenced_columns);
    });
    for (const ObjectId key_id :
         select_ids(table.foreign_keys, [&](const auto& key) { return has_column(key.columns); })) {
      drop_foreign_key(table, key_id);
    }
    // The primary key goes last, so that its rewrite rebuilds no index that is to be dropped.
    std::vector<ObjectId> index_ids = select_ids(table.indexes, [&](const auto& index) {
      return has_column(index.referenced_columns) || has_column(index.included_columns);
    });
    std::ranges::reverse(index_ids);
    for (const ObjectId index_id : index_ids) drop_index(table, index_id);

    ColumnDefinition& column = table.get_column(number);
    column = {.number = number, .type_id = column.type_id, .is_dropped = true};
    for (const ObjectId sequence_id : std::vector(table.owned_sequence_ids)) {
      if (editor_.edit_sequence(sequence_id).owner_column_number == number) {
        drop_sequence(sequence_id);
      }
    }
  }

  void drop_enum(const EnumDefinition& definition) {
    drop_dependents(definition.id, target_);
    editor_.get_access().get_writer().erase_entry(
        kCatalogTree, make_type_name_key(definition.schema, definition.name));
    editor_.get_access().get_writer().erase_entry(kCatalogTree, make_enum_key(definition.id));
  }

  void drop_extension(std::string_view name) {
    DataAccess& access = editor_.get_access();
    access.get_writer().erase_entry(kCatalogTree, make_extension_key(name));
    access.get_writer().erase_entry(kCatalogTree, make_extension_schema_key(name));
    for (const TablePtr& table : editor_.open_reader().list_tables()) {
      for (const DependencyEntry& entry : list_dependencies(*table, name)) {
        require_cascade(describe_dependent(*table, entry), target_);
        if (editor_.is_removed(table->id)) break;
        TableDefinition& edited_table = editor_.edit_table(table->id);
        if (list_dependencies(edited_table, name).contains(entry))
          drop_dependent(edited_table, entry);
      }
      for (const IndexDefinition& index : table->indexes) {
        const auto is_member = [&](const IndexKey& key) {
          return get_class_extension(index, key) == name;
        };
        if (std::ranges::none_of(index.keys, is_member)) continue;
        require_cascade(describe_relation(RelationKind::kIndex, index.name), target_);
        TableDefinition& edited_table = editor_.edit_table(table->id);
        if (edited_table.find_index(index.id) != nullptr) drop_index(edited_table, index.id);
      }
    }
  }

  void drop_routine(const RoutineDefinition& routine) {
    check_stack_depth();
    const std::string description = describe_routine(editor_, routine);
    store_routine(editor_, &routine, nullptr);
    drop_dependents(routine.id, description);
    for (const EventTriggerDefinition& trigger :
         list_event_triggers(editor_.get_access(), ReadMode::kLatest)) {
      if (trigger.routine_id != routine.id) continue;
      require_cascade("event trigger " + trigger.name, description);
      editor_.get_access().get_writer().erase_entry(kCatalogTree,
                                                    make_event_trigger_key(trigger.name));
    }
  }

  // An object may have been renamed, moved or dropped by the time that its lock is granted.
  void drop_schema_contents(const SchemaDefinition& schema) {
    drop_dependents(schema.id, target_);
    for (const KnownExtension& extension : kKnownExtensions) {
      const auto installed = editor_.open_reader().find_extension(extension.name);
      if (!installed || installed->schema.id != schema.id) continue;
      require_cascade("extension " + std::string(extension.name), target_);
      drop_extension(extension.name);
    }
    for (const RoutinePtr& routine : editor_.open_reader().list_stored_routines()) {
      if (routine->schema == schema.name) drop_dependent_routine(routine->id, target_);
    }
    std::vector<RelationEntry> relations = editor_.open_reader().list_relations();
    // A type's drop removes columns, which a table whose row type is in use cannot lose.
    std::ranges::stable_partition(relations, [](const RelationEntry& relation) {
      return relation.kind < RelationKind::kCompositeType;
    });
    for (const RelationEntry& listed : relations) {
      if (listed.schema != schema.name || listed.kind == RelationKind::kIndex) continue;
      lock_table(editor_.get_access(), listed.id, LockMode::kAccessExclusive);
      const std::optional<RelationEntry> entry = editor_.open_reader().find_relation(listed.id);
      if (!entry || entry->schema != schema.name) continue;
      require_cascade(describe_relation(entry->kind, entry->name), target_);
      if (entry->kind == RelationKind::kSequence) {
        drop_sequence(entry->id);
      } else {
        drop_table(entry->id);
      }
    }
    for (const EnumDefinition& listed : editor_.open_reader().list_enums()) {
      if (listed.schema != schema.name) continue;
      editor_.get_access().get_locks().lock_key(kCatalogTree, make_enum_key(listed.id),
                                                LockMode::kForUpdate);
      const std::optional<EnumDefinition> definition = editor_.open_reader().find_enum(listed.id);
      if (!definition || definition->schema != schema.name) continue;
      require_cascade("type " + format_identifier(definition->name), target_);
      drop_enum(*definition);
    }
  }

 private:
  void leave_hierarchy(TableDefinition& table, const std::string& description) {
    for (const ObjectId parent_id : std::exchange(table.parent_ids, {})) {
      TableDefinition& parent = editor_.edit_table(parent_id);
      const auto count = std::erase_if(parent.children,
                                       [&](const ChildTable& link) { return link.id == table.id; });
      if (!std::exchange(table.is_partition, false) || count == 0) continue;
      for (const ForeignKeyReference& reference :
           list_row_references(parent, editor_.open_reader())) {
        TableDefinition& owner = editor_.edit_table(reference.table_id);
        const ForeignKeyDefinition* key = owner.find_foreign_key(reference.constraint_id);
        if (key == nullptr || key->parent_id != kNoObject) continue;
        if (!named_ids_.contains(owner.id))
          require_cascade(describe_constraint(owner, key->name), description);
        drop_foreign_key(owner, key->id);
      }
    }
    for (const ChildTable& link : std::exchange(table.children, {})) {
      if (editor_.is_removed(link.id)) continue;
      if (!table.is_partitioned() && !named_ids_.contains(link.id)) {
        require_cascade(describe_relation(table.kind, editor_.edit_table(link.id).name),
                        description);
      }
      drop_table(link.id);
    }
  }

  // Drops what uses the object `id`, which `description` names.
  void drop_dependents(ObjectId id, const std::string& description,
                       const std::function<bool(const DependencyEntry&)>& is_selected = nullptr) {
    std::vector<DependencyEntry> entries = editor_.open_reader().list_dependents(id);
    std::ranges::sort(entries, {}, [](const DependencyEntry& entry) {
      return std::tuple(entry.table_id, entry.dependent_kind, entry.dependent_id,
                        entry.dependent_column);
    });
    for (const DependencyEntry& entry : entries) {
      if ((is_selected && !is_selected(entry)) || editor_.is_removed(entry.table_id)) continue;
      if (entry.dependent_kind == DependentKind::kRoutine) {
        drop_dependent_routine(entry.table_id, description);
        continue;
      }
      if (entry.dependent_kind != DependentKind::kView && named_ids_.contains(entry.table_id))
        continue;
      // Without CASCADE the statement is about to fail, so it need not wait for a lock.
      if (is_cascade_) lock_table(editor_.get_access(), entry.table_id, LockMode::kAccessExclusive);
      // An earlier iteration or another transaction may have removed the use.
      const TablePtr table = editor_.open_reader().find_table(entry.table_id);
      if (!table || !list_dependencies(*table).contains(entry)) continue;
      if (!named_ids_.contains(entry.table_id) && !named_ids_.contains(entry.dependent_id)) {
        require_cascade(describe_dependent(*table, entry), description);
      }
      const CatalogEditor::ReferenceScope references(editor_);
      drop_dependent(editor_.edit_table(entry.table_id), entry);
    }
  }

  void drop_dependent_routine(ObjectId id, const std::string& dependency) {
    const RoutinePtr routine = lock_routine(editor_, id, LockMode::kForUpdate);
    if (!routine) return;
    require_cascade(describe_routine(editor_, *routine), dependency);
    drop_routine(*routine);
  }

  void drop_dependent(TableDefinition& table, const DependencyEntry& entry) {
    switch (entry.dependent_kind) {
      case DependentKind::kRoutine:
        HOLDFAST_UNREACHABLE();
      case DependentKind::kView:
        return drop_table(table.id);
      case DependentKind::kTrigger:
        table.triggers.erase(
            std::ranges::find(table.triggers, entry.dependent_id, &TriggerDefinition::id));
        return;
      case DependentKind::kPolicy:
        table.policies.erase(
            std::ranges::find(table.policies, entry.dependent_id, &PolicyDefinition::id));
        return;
      case DependentKind::kPublicationMember:
        table.publications.erase(
            std::ranges::find(table.publications, entry.dependent_id, &PublicationMember::id));
        return;
      case DependentKind::kIndex:
        return drop_index(table, entry.dependent_id);
      case DependentKind::kCheck:
        table.checks.erase(
            std::ranges::find(table.checks, entry.dependent_id, &CheckDefinition::id));
        return;
      case DependentKind::kDefault:
        table.get_column(entry.dependent_column).default_expression = {};
        return;
      case DependentKind::kColumn:
        if (table.kind == RelationKind::kDomain || table.is_materialized_view() ||
            is_in_partition_key(table, entry.dependent_column))
          return drop_table(table.id);
        return drop_column(table, entry.dependent_column);
    }
  }

  void require_cascade(const std::string& dependent, const std::string& dependency) const {
    if (is_cascade_) {
      editor_.send_notice("drop cascades to " + dependent);
      return;
    }
    throw SqlException(
        {.sqlstate = sqlstate::kDependentObjectsStillExist,
         .message = named_ids_.size() > 1
                        ? "cannot drop desired object(s) because other objects depend on them"
                        : fmt::format("cannot drop {} because other objects depend on it", target_),
         .detail = fmt::format("{} depends on {}", dependent, dependency),
         .hint = "Use DROP ... CASCADE to drop the dependent objects too."});
  }

  void drop_referencing_keys(TableDefinition& table, ObjectId index_id,
                             const std::string& dependency) {
    for (const ForeignKeyReference& reference : std::vector(table.referencing_foreign_keys)) {
      // The lock on `table` keeps the key unchanged, and one on another index needs no other lock.
      const TablePtr stored_owner = editor_.open_reader().find_table(reference.table_id);
      const ForeignKeyDefinition* stored_key =
          stored_owner ? stored_owner->find_foreign_key(reference.constraint_id) : nullptr;
      if (stored_key != nullptr && stored_key->referenced_index_id != index_id) continue;
      TableDefinition& owner = editor_.edit_table(reference.table_id);
      // The key of a partition is dropped with that of its parent.
      if (owner.find_foreign_key(reference.constraint_id) == nullptr) continue;
      const ForeignKeyDefinition& key = *owner.find_foreign_key(reference.constraint_id);
      if (key.referenced_index_id != index_id) continue;
      if (!named_ids_.contains(owner.id)) {
        require_cascade(describe_constraint(owner, key.name), dependency);
      }
      drop_foreign_key(owner, key.id);
    }
  }

  CatalogEditor& editor_;
  bool is_cascade_;
  std::string target_;
  std::set<ObjectId> named_ids_;
};

[[noreturn]] void throw_required_object(const RelationEntry& entry, const std::string& owner) {
  throw SqlException({.sqlstate = sqlstate::kDependentObjectsStillExist,
                      .message = fmt::format("cannot drop {} because {} requires it",
                                             describe_relation(entry.kind, entry.name), owner),
                      .hint = fmt::format("You can drop {} instead.", owner)});
}

// Returns whether statements that maintain the index can continue after it is dropped.
bool can_drop_beside_writers(CatalogEditor& editor, const RelationEntry& entry) {
  const TablePtr table = editor.open_reader().find_table(entry.table_id);
  const IndexDefinition* index = table ? table->find_index(entry.id) : nullptr;
  return editor.get_context().is_sole_ddl && index != nullptr && !index->is_unique &&
         !table->is_partitioned();
}

// Waits for the serializable readers of the index. The provisional lock lasts until the commit,
// which follows at once.
void lock_dropped_index(CatalogEditor& editor, ObjectId index_id) {
  const std::string key = make_table_lock_key(index_id);
  editor.get_access().get_locks().lock_key_with_backoff(
      kTableLockSpace, key, LockMode::kAccessExclusive,
      make_deadlock_probe(key, LockMode::kAccessExclusive, editor.get_context()));
}

void drop_named_relation(CatalogEditor& editor, ObjectDropper& dropper,
                         const RelationEntry& entry) {
  if (entry.kind == RelationKind::kIndex) {
    // The caller has taken the stronger lock that the drop needs, if any.
    TableDefinition& table = editor.edit_table(entry.table_id, LockMode::kShareUpdateExclusive);
    if (table.find_index(entry.id) == nullptr) return;  // It depended on another named index.
    if (table.find_index(entry.id)->constraint_id != kNoObject) {
      throw_required_object(entry, describe_constraint(table, entry.name));
    }
    if (table.find_index(entry.id)->parent_index_id != kNoObject)
      throw_required_object(entry, "the index of the partitioned table");
    dropper.drop_index(table, entry.id);
  } else if (entry.kind == RelationKind::kSequence) {
    const SequenceDefinition& sequence = editor.edit_sequence(entry.id);
    if (sequence.is_identity) {
      const TableDefinition& table = editor.edit_table(sequence.owner_table_id);
      throw_required_object(
          entry, describe_column(table, table.get_column(sequence.owner_column_number).name));
    }
    dropper.drop_sequence(entry.id);
  } else {
    dropper.drop_table(entry.id);
  }
}

}  // namespace

std::optional<RelationEntry> lock_relation_with_backoff(CatalogEditor& editor,
                                                        const ast::RelationName& name) {
  std::optional<RelationEntry> entry = editor.lock_relation(name, LockMode::kShareUpdateExclusive);
  if (!entry) return entry;
  LockClient& locks = editor.get_access().get_locks();
  locks.release_provisional_lock();
  const std::string table_key = make_table_lock_key(entry->table_id);
  const auto probe_deadlock =
      make_deadlock_probe(table_key, LockMode::kAccessExclusive, editor.get_context());
  if (can_drop_beside_writers(editor, *entry)) {
    const bool has_table_lock = locks.wait_for_current_holders(
        kTableLockSpace, table_key, LockMode::kAccessExclusive, probe_deadlock);
    // The table lock would block this pair's writers while another pair waits for them.
    if (!has_table_lock || editor.get_context().distribution != nullptr) {
      locks.release_provisional_lock();
      lock_dropped_index(editor, entry->id);
    }
    return editor.lock_relation(name, LockMode::kShareUpdateExclusive);
  }
  locks.lock_key_with_backoff(kTableLockSpace, table_key, LockMode::kAccessExclusive,
                              probe_deadlock);
  entry = editor.lock_relation(name, LockMode::kAccessExclusive);
  locks.release_provisional_lock();
  return entry;
}

void drop_relations(CatalogEditor& editor, const ast::Drop& statement) {
  std::vector<RelationEntry> entries;
  std::set<ObjectId> ids;
  // The wait for a later name must not block the users of an earlier one, so the indexes are locked
  // again after the last wait.
  const bool locks_indexes_last = statement.is_concurrent && statement.names.size() > 1;
  for (const ast::RelationName& name : statement.names) {
    const auto entry = statement.is_concurrent
                           ? lock_relation_with_backoff(editor, name)
                           : editor.lock_relation(name, LockMode::kAccessExclusive);
    if (locks_indexes_last) editor.get_access().get_locks().release_provisional_lock();
    if (entry) {
      if (editor.open_reader().get_declared_kind(*entry) != statement.kind)
        throw_wrong_kind(name.name, statement.kind);
      if (ids.insert(entry->id).second) entries.push_back(*entry);
      continue;
    }
    const std::string message =
        fmt::format("{} \"{}\" does not exist", get_kind_name(statement.kind), name.name);
    if (!statement.if_exists) {
      editor.open_reader().check_schema_exists(name.schema);
      throw_sql_error(statement.kind == RelationKind::kIndex ? sqlstate::kUndefinedObject
                                                             : sqlstate::kUndefinedTable,
                      message);
    }
    editor.send_notice(message + ", skipping");
  }
  for (const RelationEntry& entry : entries) {
    if (locks_indexes_last && can_drop_beside_writers(editor, entry))
      lock_dropped_index(editor, entry.id);
  }
  for (const RelationEntry& entry : entries) {
    const CatalogEditor::ReferenceScope references(editor);
    ObjectDropper dropper(editor, statement.is_cascade, describe_relation(entry.kind, entry.name),
                          ids);
    drop_named_relation(editor, dropper, entry);
  }
}

void drop_column(CatalogEditor& editor, TableDefinition& table, const ast::DropColumn& action) {
  if (action.if_exists && table.find_column(action.column_name) == nullptr) {
    editor.send_notice(fmt::format("column \"{}\" of relation \"{}\" does not exist, skipping",
                                   action.column_name, table.name));
    return;
  }
  ObjectDropper(editor, action.is_cascade, describe_column(table, action.column_name))
      .drop_column(table, table.get_column(action.column_name).number);
}

void drop_constraint(CatalogEditor& editor, TableDefinition& table,
                     const ast::DropConstraint& action) {
  const std::string& name = action.constraint_name;
  if (ColumnDefinition* column = table.find_not_null_column(name))
    return drop_not_null(table, *column);
  if (!has_constraint(table, name)) {
    if (!action.if_exists) throw_undefined_constraint(table, name);
    editor.send_notice(fmt::format("constraint \"{}\" of relation \"{}\" does not exist, skipping",
                                   name, table.name));
    return;
  }
  const auto has_name = [&](const auto& object) { return object.name == name; };
  if (std::erase_if(table.checks, has_name) != 0) return;
  for (const TriggerDefinition& trigger : table.triggers) {
    if (trigger.constraint_id == kNoObject || trigger.name != name) continue;
    throw_sql_error(sqlstate::kDependentObjectsStillExist,
                    fmt::format("cannot drop {} because its trigger requires it",
                                describe_constraint(table, name)));
  }
  ObjectDropper dropper(editor, action.is_cascade, describe_constraint(table, name));
  if (const auto key_ids = select_ids(table.foreign_keys, has_name); !key_ids.empty()) {
    dropper.drop_foreign_key(table, key_ids.front());
  } else {
    dropper.drop_index(table, select_ids(table.indexes, has_name).front());
  }
}

void drop_sequence(CatalogEditor& editor, ObjectId sequence_id) {
  const std::string target =
      describe_relation(RelationKind::kSequence, editor.edit_sequence(sequence_id).name);
  ObjectDropper(editor, /*is_cascade=*/false, target).drop_sequence(sequence_id);
}

void drop_enum(CatalogEditor& editor, const EnumDefinition& definition, bool is_cascade) {
  ObjectDropper(editor, is_cascade, "type " + format_identifier(definition.name))
      .drop_enum(definition);
}

void drop_schema_contents(CatalogEditor& editor, const SchemaDefinition& schema, bool is_cascade) {
  ObjectDropper(editor, is_cascade, "schema " + format_identifier(schema.name))
      .drop_schema_contents(schema);
}

void drop_extension(CatalogEditor& editor, std::string_view name, bool is_cascade) {
  ObjectDropper(editor, is_cascade, "extension " + std::string(name)).drop_extension(name);
}

void drop_routine(CatalogEditor& editor, const RoutineDefinition& routine, bool is_cascade) {
  ObjectDropper(editor, is_cascade, describe_routine(editor, routine)).drop_routine(routine);
}

}  // namespace holdfast::sql
