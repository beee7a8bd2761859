#pragma once

#include "sql/catalog/event_triggers.h"
#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

void change_event_trigger(CatalogEditor& editor, const ast::ChangeEventTrigger& statement);

// Calls the functions of the triggers on call.event, unless `statement` is about roles or event
// triggers.
void fire_event_triggers(CatalogEditor& editor, const ast::DdlStatement& statement,
                         EventTriggerCall call);

}  // namespace holdfast::sql
