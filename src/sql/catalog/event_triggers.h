#pragma once

#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/catalog_store.h"

namespace holdfast::sql {

inline constexpr std::string_view kCommandStartEvent = "ddl_command_start";
inline constexpr std::string_view kCommandEndEvent = "ddl_command_end";

struct EventTriggerDefinition {
  ObjectId id{};
  std::string name;
  std::string event;
  std::vector<std::string> command_tags;  // Empty: all.
  ObjectId routine_id{};
  TriggerState state = TriggerState::kEnabled;
  std::string comment;
};

// A row of pg_event_trigger_ddl_commands(). An empty or zero member is NULL.
struct ChangedObject {
  std::string_view catalog_name;
  ObjectId id = kNoObject;
  std::string type;
  std::string schema;
  std::string identity;
};

struct EventTriggerCall {
  std::string_view event;
  std::string_view command_tag;
  std::optional<ChangedObject> object;
};

inline std::string make_event_trigger_key(std::string_view name) {
  return make_catalog_key(CatalogKeyKind::kEventTrigger, name);
}

// Returns them in name order, in which they fire.
inline std::vector<EventTriggerDefinition> list_event_triggers(DataAccess& access, ReadMode mode) {
  return CatalogStore(access, mode)
      .list_entries<EventTriggerDefinition>(make_event_trigger_key(""));
}

}  // namespace holdfast::sql
