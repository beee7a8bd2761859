#include "sql/ddl/event_trigger_ddl.h"

#include "common/overloaded.h"
#include "common/scoped_assignment.h"
#include "sql/catalog/routines.h"
#include "sql/catalog/user_types.h"
#include "sql/ddl/routine_entries.h"
#include "sql/distribution/distribution_context.h"
#include "sql/parser/sql_text.h"
#include "sql/routine_runner.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using Action = ast::ChangeEventTrigger::Action;

bool fires_event_triggers(std::string_view tag) {
  if (tag.ends_with(" ROLE") || tag.ends_with(" DATABASE") || tag.ends_with(" EVENT TRIGGER"))
    return false;
  return std::ranges::any_of(std::array{"ALTER ", "COMMENT", "CREATE ", "DROP ", "GRANT",
                                        "REFRESH ", "REVOKE", "SELECT INTO"},
                             [&](const char* prefix) { return tag.starts_with(prefix); });
}

EventTriggerDefinition define_event_trigger(CatalogEditor& editor,
                                            const ast::ChangeEventTrigger& statement) {
  if (editor.get_context().distribution != nullptr) throw_not_distributable("an event trigger");
  const std::string& event = statement.event;
  if (event == "sql_drop" || event == "table_rewrite" || event == "login")
    throw_unsupported("an event trigger on " + event);
  if (event != kCommandStartEvent && event != kCommandEndEvent)
    throw_formatted_error(sqlstate::kSyntaxError, "unrecognized event name \"{}\"", event);
  for (const std::string& tag : statement.command_tags) {
    if (!fires_event_triggers(tag)) throw_unsupported("an event trigger for " + tag);
  }
  for (const RoutinePtr& routine :
       find_routines(statement.function.schema, statement.function.name, editor.open_reader())) {
    if (!routine->parameters.empty()) continue;
    if (routine->result_type != TypeId::kEventTrigger)
      throw_formatted_error(sqlstate::kInvalidObjectDefinition,
                            "function {} must return type event_trigger", routine->name);
    if (!lock_routine(editor, routine->id, LockMode::kForKeyShare)) break;
    return {editor.get_access().get_writer().allocate_id(), statement.name, event,
            statement.command_tags, routine->id};
  }
  throw_formatted_error(sqlstate::kUndefinedFunction, "function {}() does not exist",
                        statement.function.name);
}

void insert_event_trigger(CatalogEditor& editor, const EventTriggerDefinition& trigger) {
  if (editor.get_access().get_writer().insert_entry(
          kCatalogTree, make_event_trigger_key(trigger.name), encode_catalog_entry(trigger)))
    return;
  throw_formatted_error(sqlstate::kDuplicateObject, "event trigger \"{}\" already exists",
                        trigger.name);
}

// Describes the object that a statement has created or altered.
class ObjectFinder {
 public:
  ObjectFinder(CatalogEditor& editor, std::string_view command_tag)
      : editor_(editor),
        catalog_(editor.open_reader()),
        type_(ascii::convert_to_lower(command_tag.substr(command_tag.find(' ') + 1))) {}

  template <typename Node>
  std::optional<ChangedObject> operator()(const Node& node) {
    if constexpr (requires {
                    node.table.schema;
                    node.name.size();
                  } && !std::is_same_v<Node, ast::CreateIndex>) {
      // A trigger or a policy.
      const auto table =
          describe_relation(catalog_.find_relation(node.table.schema, node.table.name));
      return table ? std::optional(ChangedObject{
                         .type = type_,
                         .identity = format_identifier(node.name) + " on " + table->identity})
                   : std::nullopt;
    } else if constexpr (std::is_same_v<Node, ast::CreateEnum>) {
      const EnumDefinition type = catalog_.find_enum(node.name.schema, node.name.name).value();
      return ChangedObject{"pg_type", ObjectId{to_integer(make_enum_type(type.id))}, type_,
                           type.schema, format_qualified_name(type.schema, type.name)};
    } else if constexpr (std::is_same_v<Node, ast::CreateSchema>) {
      const SchemaDefinition schema =
          catalog_.find_schema(node.name.value_or(std::string(editor_.get_context().user_name)))
              .value();
      return ChangedObject{"pg_namespace", schema.id, type_, {}, format_identifier(schema.name)};
    } else if constexpr (std::is_same_v<Node, ast::Grant>) {
      return ChangedObject{.type =
                               std::array{"TABLE", "SEQUENCE", "SCHEMA", "DATABASE", "FUNCTION"}.at(
                                   to_integer(node.target))};
    } else {
      const ObjectId id = editor_.get_first_changed_id();
      if (const RoutinePtr routine = catalog_.find_stored_routine(id))
        return describe_routine(*routine);
      if constexpr (std::is_same_v<Node, ast::CreateIndex>)
        return describe_relation(catalog_.find_relation(editor_.get_first_named_id()));
      return describe_relation(catalog_.find_relation(id));
    }
  }

 private:
  std::optional<ChangedObject> describe_relation(const std::optional<RelationEntry>& relation) {
    if (!relation) return std::nullopt;
    ChangedObject object{"pg_class", relation->id,
                         std::string(get_kind_name(catalog_.get_declared_kind(*relation))),
                         relation->schema, format_qualified_name(relation->schema, relation->name)};
    if (relation->kind < RelationKind::kCompositeType) return object;
    return ChangedObject{"pg_type", ObjectId{to_integer(make_row_type(relation->id))}, "type",
                         object.schema, object.identity};
  }

  ChangedObject describe_routine(const RoutineDefinition& routine) {
    ExecutionContext context = editor_.get_context().make_nested_context();
    context.search_path = {};
    CatalogReader catalog(context, ReadMode::kLatest);
    return {get_catalog_name(routine.kind), routine.id,
            routine.kind == RoutineKind::kAggregate ? "aggregate"
                                                    : std::string(get_kind_name(routine.kind)),
            routine.schema, format_routine_signature(routine, catalog)};
  }

  CatalogEditor& editor_;
  CatalogReader& catalog_;
  std::string type_;
};

}  // namespace

void change_event_trigger(CatalogEditor& editor, const ast::ChangeEventTrigger& statement) {
  if (statement.action == Action::kCreate)
    return insert_event_trigger(editor, define_event_trigger(editor, statement));
  DataAccess& access = editor.get_access();
  const std::string key = make_event_trigger_key(statement.name);
  access.get_locks().lock_key(kCatalogTree, key, LockMode::kForUpdate);
  auto trigger = CatalogStore(access, ReadMode::kLatest).read_entry<EventTriggerDefinition>(key);
  if (!trigger) {
    const std::string message = fmt::format("event trigger \"{}\" does not exist", statement.name);
    if (!statement.if_exists) throw_sql_error(sqlstate::kUndefinedObject, message);
    return editor.send_notice(message + ", skipping");
  }
  access.get_writer().erase_entry(kCatalogTree, key);
  if (statement.action == Action::kDrop) return;
  access.advance_command();
  trigger->state = statement.state.value_or(trigger->state);
  if (statement.action == Action::kComment) {
    trigger->comment = statement.text;
  } else if (!statement.text.empty()) {
    trigger->name = statement.text;
  }
  insert_event_trigger(editor, *trigger);
}

void fire_event_triggers(CatalogEditor& editor, const ast::DdlStatement& statement,
                         EventTriggerCall call) {
  if (!fires_event_triggers(call.command_tag)) return;
  ExecutionContext& context = editor.get_context();
  std::vector<EventTriggerDefinition> triggers =
      list_event_triggers(context.access, ReadMode::kLatest);
  std::erase_if(triggers, [&](const EventTriggerDefinition& trigger) {
    const TriggerState firing_state =
        context.session.get_setting("session_replication_role") == "replica"
            ? TriggerState::kReplica
            : TriggerState::kEnabled;
    return trigger.event != call.event ||
           (trigger.state != firing_state && trigger.state != TriggerState::kAlways) ||
           (!trigger.command_tags.empty() &&
            std::ranges::count(trigger.command_tags, call.command_tag) == 0);
  });
  if (triggers.empty()) return;
  if (call.event == kCommandEndEvent && !call.command_tag.starts_with("DROP"))
    call.object = std::visit(ObjectFinder(editor, call.command_tag), statement);
  const ScopedAssignment<const EventTriggerCall*> enter_trigger(context.event_trigger, &call);
  for (const EventTriggerDefinition& trigger : triggers)
    context.get_routines().call_event_trigger(trigger.routine_id, context);
}

}  // namespace holdfast::sql
