#pragma once

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

// Replaces a value of the enum type `type` in all rows, and in the defaults that are constants. The
// type has `new_value` already. Throws 0A000 if another part of a definition has `old_value`.
void replace_enum_value(CatalogEditor& editor, TypeId type, const std::string& old_value,
                        const std::string& new_value);

}  // namespace holdfast::sql
