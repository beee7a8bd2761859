#pragma once

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

// Grants or revokes the USAGE of PUBLIC on the schema public.
void change_public_usage(CatalogEditor& editor, const ast::Grant& statement);

void store_schema(CatalogEditor& editor, const SchemaDefinition& schema);

void create_schema(CatalogEditor& editor, const ast::CreateSchema& statement);
void drop_schemas(CatalogEditor& editor, const ast::DropSchema& statement);
void set_schema_comment(CatalogEditor& editor, const ast::CommentOnSchema& statement);

}  // namespace holdfast::sql
