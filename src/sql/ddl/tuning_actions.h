#pragma once

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

// Only REPLICA IDENTITY has an effect.
// Throws PostgreSQL's error if `action` does not apply to `relation`, or names a missing object.
void check_tuning_action(CatalogEditor& editor, const RelationEntry& relation,
                         const ast::TuningAction& action);

}  // namespace holdfast::sql
