#pragma once

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

void create_enum(CatalogEditor& editor, const ast::CreateEnum& statement);
void add_enum_label(CatalogEditor& editor, const ast::AddEnumLabel& statement);
void alter_type(CatalogEditor& editor, const ast::AlterType& statement);
// Rewrites the tables that have a column of the type, because each value contains its label.
void rename_enum_label(CatalogEditor& editor, const ast::RenameEnumLabel& statement);
void change_cast(CatalogEditor& editor, const ast::ChangeCast& statement);
void drop_types(CatalogEditor& editor, const ast::DropType& statement);
void set_type_comment(CatalogEditor& editor, const ast::CommentOnType& statement);

}  // namespace holdfast::sql
