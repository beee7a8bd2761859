#pragma once

#include <optional>

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

void create_table(CatalogEditor& editor, const ast::CreateTable& creation);
// Returns the row count if the query ran.
std::optional<std::uint64_t> create_table_as(CatalogEditor& editor,
                                             const ast::CreateTableAs& statement);
void refresh_view(CatalogEditor& editor, const ast::RefreshView& statement);
// Throws 22023 unless the options of `relation` suit its kind, and 0A000 for a CHECK OPTION of a
// view that is not updatable.
void check_relation_options(const TableDefinition& relation);
void create_view(CatalogEditor& editor, const ast::CreateView& statement);

}  // namespace holdfast::sql
