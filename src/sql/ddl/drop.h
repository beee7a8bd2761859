#pragma once

// Drops objects. What depends on them is dropped too with CASCADE, and is otherwise error 2BP01.

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

// Takes ACCESS EXCLUSIVE without making other statements queue behind its wait for long.
std::optional<RelationEntry> lock_relation_with_backoff(CatalogEditor& editor,
                                                        const ast::RelationName& name);

void drop_relations(CatalogEditor& editor, const ast::Drop& statement);
void drop_column(CatalogEditor& editor, TableDefinition& table, const ast::DropColumn& action);
void drop_constraint(CatalogEditor& editor, TableDefinition& table,
                     const ast::DropConstraint& action);
// Precondition: no default calls the sequence on behalf of its own column.
void drop_sequence(CatalogEditor& editor, ObjectId sequence_id);

// Precondition of both: the catalog entry of the type or the schema is locked.
void drop_enum(CatalogEditor& editor, const EnumDefinition& definition, bool is_cascade);
void drop_schema_contents(CatalogEditor& editor, const SchemaDefinition& schema, bool is_cascade);

void drop_extension(CatalogEditor& editor, std::string_view name, bool is_cascade);
// Precondition: the catalog entry of `routine` is locked.
void drop_routine(CatalogEditor& editor, const RoutineDefinition& routine, bool is_cascade);

}  // namespace holdfast::sql
