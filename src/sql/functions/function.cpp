#include "sql/functions/function.h"

#include <fmt/format.h>
#include <xxhash.h>

#include "sql/execution_context.h"
#include "sql/types/format_settings.h"

namespace holdfast::sql {

const FormatSettings& CallContext::get_format_settings() const {
  static const FormatSettings kDefaultSettings;
  return execution == nullptr ? kDefaultSettings : execution->format_settings;
}

void CallContext::check_interrupts() const {
  if (execution != nullptr) execution->access.check_interrupts();
  if (is_abandoned != nullptr && *is_abandoned) {
    throw_sql_error(sqlstate::kQueryCanceled, "the statement has ended");
  }
}

FunctionId make_function_id(std::string_view signature) {
  const std::uint32_t hash = XXH32(signature.data(), signature.size(), /*seed=*/0);
  return FunctionId{kFirstBuiltinId + hash % kFirstBuiltinId};
}

Function make_internal_function(std::string_view unique_name, Function function) {
  function.id = make_function_id(fmt::format("internal {}", unique_name));
  return function;
}

}  // namespace holdfast::sql
