#pragma once

#include <optional>

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

void create_table(CatalogEditor& editor, const ast::CreateTable& statement);
// Returns the row count if the query ran.
std::optional<std::uint64_t> create_table_as(CatalogEditor& editor,
                                             const ast::CreateTableAs& statement);
void refresh_view(CatalogEditor& editor, const ast::RefreshView& statement);
void create_view(CatalogEditor& editor, const ast::CreateView& statement);

}  // namespace holdfast::sql
