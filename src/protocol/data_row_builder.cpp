#include "protocol/data_row_builder.h"

#include <fmt/format.h>

namespace holdfast::postgres {

void DataRowBuilder::throw_row_too_long(std::size_t length) {
  throw_sql_error(sqlstate::kProgramLimitExceeded,
                  fmt::format("result row of {} bytes exceeds the limit of {} bytes", length,
                              kMaxBackendMessageSize));
}

}  // namespace holdfast::postgres
