#include "sql/ddl/routine_entries.h"

#include <fmt/format.h>

#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/routines.h"

namespace holdfast::sql {
namespace {

enum class Presence : std::uint8_t { kAbsent, kPresent };

void update_overloads(CatalogEditor& editor, const RoutineDefinition& routine, Presence presence) {
  lock_overloads(editor, routine);
  const std::string key = make_routine_name_key(routine.schema, routine.name);
  auto ids = CatalogStore(editor.get_access(), ReadMode::kLatest)
                 .read_entry<std::vector<ObjectId>>(key)
                 .value_or(std::vector<ObjectId>());
  std::erase(ids, routine.id);
  if (presence == Presence::kPresent) ids.push_back(routine.id);
  RowWriter& writer = editor.get_access().get_writer();
  ids.empty() ? writer.erase_entry(kCatalogTree, key)
              : writer.put_entry(kCatalogTree, key, encode_catalog_entry(ids));
}

std::string make_dependency_key(const DependencyEntry& entry) {
  return make_catalog_key(CatalogKeyKind::kDependency, encode_value(entry));
}

}  // namespace

RoutinePtr lock_routine(CatalogEditor& editor, ObjectId id, LockMode mode) {
  editor.get_access().get_locks().lock_key(kCatalogTree, make_routine_key(id), mode);
  return editor.open_reader().find_stored_routine(id);
}

RoutinePtr lock_overloads(CatalogEditor& editor, const RoutineDefinition& routine) {
  editor.get_access().get_locks().lock_key(
      kCatalogTree, make_routine_name_key(routine.schema, routine.name), LockMode::kForUpdate);
  const std::vector<RoutinePtr> overloads =
      editor.open_reader().find_stored_routines(routine.schema, routine.name);
  const auto match = std::ranges::find(overloads, routine.list_input_types(),
                                       &RoutineDefinition::list_input_types);
  return match == overloads.end() ? nullptr : *match;
}

void store_routine(CatalogEditor& editor, const RoutineDefinition* old_routine,
                   const RoutineDefinition* routine) {
  RowWriter& writer = editor.get_access().get_writer();
  const bool keeps_name = old_routine != nullptr && routine != nullptr &&
                          old_routine->schema == routine->schema &&
                          old_routine->name == routine->name;
  if (old_routine != nullptr) {
    if (!keeps_name) update_overloads(editor, *old_routine, Presence::kAbsent);
    for (const DependencyEntry& entry : list_dependencies(*old_routine))
      writer.erase_entry(kCatalogTree, make_dependency_key(entry));
    if (routine == nullptr) writer.erase_entry(kCatalogTree, make_routine_key(old_routine->id));
  }
  if (routine == nullptr) return;
  editor.record_change(routine->id);
  if (!keeps_name) update_overloads(editor, *routine, Presence::kPresent);
  for (const DependencyEntry& entry : list_dependencies(*routine)) {
    editor.lock_referenced_object(entry);
    writer.put_entry(kCatalogTree, make_dependency_key(entry), encode_catalog_entry(entry));
  }
  writer.put_entry(kCatalogTree, make_routine_key(routine->id), encode_catalog_entry(*routine));
}

std::string describe_routine(CatalogEditor& editor, const RoutineDefinition& routine) {
  return fmt::format("{} {}", get_kind_name(routine.kind),
                     format_routine_signature(routine, editor.open_reader()));
}

}  // namespace holdfast::sql
