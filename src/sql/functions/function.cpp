#include "sql/functions/function.h"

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

}  // namespace holdfast::sql
