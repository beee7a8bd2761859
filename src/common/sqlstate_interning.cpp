#include <mutex>
#include <set>
#include <string>

#include "common/sql_error.h"

namespace holdfast {

SqlState intern_sqlstate(std::string_view code) {
  constexpr std::size_t kMaxCodeCount = 65536;
  static std::mutex mutex;
  static std::set<std::string, std::less<>> codes;
  const std::scoped_lock lock(mutex);
  if (codes.size() == kMaxCodeCount && !codes.contains(code)) {
    throw_sql_error(sqlstate::kProgramLimitExceeded,
                    "routines have raised more than 65536 different SQLSTATE codes");
  }
  return {*codes.emplace(code).first};
}

}  // namespace holdfast
