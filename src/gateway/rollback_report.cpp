#include "gateway/rollback_report.h"

#include <utility>

#include "protocol/session_errors.h"

namespace holdfast {

std::string RollbackReport::answer_request(postgres::FrontendType last_type) {
  using enum postgres::FrontendType;
  const bool is_rest_of_failed_copy =
      ready_for_query_count_ > 0 &&
      (last_type == kCopyData || last_type == kCopyDone || last_type == kCopyFail);
  std::string output;
  if (!is_rest_of_failed_copy && !std::exchange(is_skipping_to_sync_, true))
    postgres::append_error(output, make_lost_session_error());
  if (std::exchange(is_in_query_, false) || last_type == kQuery || last_type == kSync) {
    postgres::append_ready_for_query(output, status_);
    is_skipping_to_sync_ = false;
    ++ready_for_query_count_;
  }
  is_input_expected_ = is_skipping_to_sync_ || last_type == kCopyData;
  return output;
}

}  // namespace holdfast
