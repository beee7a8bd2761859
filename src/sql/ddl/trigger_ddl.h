#pragma once

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

// Triggers and policies, which are both parts of their table's definition.

void create_trigger(CatalogEditor& editor, const ast::CreateTrigger& statement);
void define_policy(CatalogEditor& editor, const ast::DefinePolicy& statement);
void change_table_rule(CatalogEditor& editor, const ast::ChangeTableRule& statement);
void enable_table_rules(CatalogEditor& editor, const ast::EnableTableRules& statement);

// Gives `partition` and its descendants a copy of each row trigger of `parent`, and no other
// copies.
void copy_row_triggers(CatalogEditor& editor, const TableDefinition& parent,
                       TableDefinition& partition);

// Throws 0A000 if the parents or partitions of `table` rule out `trigger`.
void check_hierarchy_trigger(const TableDefinition& table, const TriggerDefinition& trigger);

}  // namespace holdfast::sql
