#include "sql/catalog/standard_functions.h"

#include "sql/catalog/catalog_functions.h"
#include "sql/catalog/enums.h"
#include "sql/catalog/name_functions.h"
#include "sql/catalog/role_functions.h"
#include "sql/catalog/size_functions.h"
#include "sql/executor/index_check.h"

namespace holdfast::sql {

const FunctionRegistry& get_function_registry() {
  static const FunctionRegistry kRegistry({make_catalog_functions(), make_enum_functions(),
                                           make_name_functions(), make_role_functions(),
                                           make_size_functions(), make_index_check_functions()});
  return kRegistry;
}

}  // namespace holdfast::sql
