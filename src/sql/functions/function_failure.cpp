#include "sql/functions/function_failure.h"

#include "sql/types/value_errors.h"
#include "txn/unexpected_exception.h"

namespace holdfast::sql {

void rethrow_function_failure(const Function& function, const std::exception& exception) {
  if (dynamic_cast<const SqlException*>(&exception) != nullptr || is_storage_failure(exception) ||
      function.volatility == Volatility::kVolatile) {
    throw;
  }
  throw_formatted_error(sqlstate::kInternalError, "internal error in function \"{}\": {}",
                        function.name, exception.what());
}

}  // namespace holdfast::sql
