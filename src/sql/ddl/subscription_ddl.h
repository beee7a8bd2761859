#pragma once

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

// CREATE, ALTER and DROP SUBSCRIPTION. Suspends while it uses the publisher.
void change_subscription(CatalogEditor& editor, const ast::ChangeSubscription& statement);

}  // namespace holdfast::sql
