#include "common/sql_error.h"

namespace holdfast {

void throw_sql_error(SqlState sqlstate, std::string message) {
  throw SqlException({.sqlstate = sqlstate, .message = std::move(message)});
}

void throw_unsupported(std::string_view feature) {
  throw_sql_error(sqlstate::kFeatureNotSupported, std::string(feature) + " is not supported");
}

}  // namespace holdfast
