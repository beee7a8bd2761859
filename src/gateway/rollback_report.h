#pragma once

#include <string>

#include "protocol/postgres_messages.h"

namespace holdfast {

// Answers an application whose session was lost without a commit of its current request.
//
// Some drivers discard an error that the end of the stream follows, so the request fails as on a
// live session: with an ERROR, and then ReadyForQuery. The next two requests fail in the same way,
// because drivers send ROLLBACK and a reset at once, and let their errors replace the first one.
class RollbackReport {
 public:
  // `is_in_query`: a Query has no ReadyForQuery yet. `status` must be kFailed if the lost
  // transaction had any output, because after kIdle a driver skips COMMIT and reports success.
  RollbackReport(bool is_in_query, postgres::TransactionStatus status)
      : is_in_query_(is_in_query), status_(status) {}

  // Returns the answer to a request whose last message has `last_type`.
  [[nodiscard]] std::string answer_request(postgres::FrontendType last_type);

  // Returns whether the application may have to send more before it reads the error.
  [[nodiscard]] bool is_input_expected() const { return is_input_expected_; }
  // Returns whether the connection is to be closed now.
  [[nodiscard]] bool is_finished() const { return ready_for_query_count_ == 3; }

 private:
  bool is_in_query_;
  postgres::TransactionStatus status_;
  bool is_skipping_to_sync_ = false;
  bool is_input_expected_ = true;
  int ready_for_query_count_ = 0;
};

}  // namespace holdfast
