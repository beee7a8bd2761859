#include "gateway/cancel_tracker.h"

#include <algorithm>

#include "protocol/cancel_marker.h"
#include "protocol/postgres_messages.h"

namespace holdfast {
namespace {

constexpr std::size_t kMaxMarkCount = 64;

// A driver may leave other messages, such as Close, unsynchronized while it is idle.
std::optional<std::size_t> find_statement_offset(std::string_view messages) {
  using enum postgres::FrontendType;
  for (std::string_view rest = messages; !rest.empty();) {
    const std::size_t offset = messages.size() - rest.size();
    const postgres::FrontendType type = postgres::take_frontend_message(rest).type;
    if (type == kQuery || type == kExecute || type == kSync) return offset;
  }
  return std::nullopt;
}

}  // namespace

void CancelTracker::mark_input(SequenceNumber number) {
  if (!marks_.empty() && marks_.back().end_offset == end_offset_) return;
  if (marks_.size() == kMaxMarkCount) marks_.erase(marks_.begin());
  marks_.push_back({number, end_offset_});
}

bool CancelTracker::start_request(SequenceNumber number, std::string_view messages,
                                  std::size_t rest_size, bool has_more_input) {
  const std::uint64_t start_offset = end_offset_ - rest_size;
  request_number_ = number;
  statement_offset_ = UINT64_MAX;
  std::erase_if(marks_, [&](const Mark& mark) { return mark.end_offset <= start_offset; });
  if (!marks_.empty() || start_offset < cancel_end_offset_) {
    if (const auto offset = find_statement_offset(messages))
      statement_offset_ = start_offset + *offset;
  } else {
    cancel_end_offset_ = 0;
  }
  if (has_more_input) mark_input(number);
  return statement_offset_ < cancel_end_offset_;
}

void CancelTracker::record_reply(std::string_view payload) {
  if ((marks_.empty() && cancel_end_offset_ == 0) || !ends_cancel(payload)) return;
  marks_.clear();
  cancel_end_offset_ = 0;
}

bool CancelTracker::extend_cancel(SequenceNumber target) {
  const std::uint64_t former_offset = cancel_end_offset_;
  for (const Mark& mark : marks_) {
    if (mark.number <= target) cancel_end_offset_ = std::max(cancel_end_offset_, mark.end_offset);
  }
  return request_number_ > target && statement_offset_ >= former_offset &&
         statement_offset_ < cancel_end_offset_;
}

std::uint32_t CancelTracker::get_cancelled_size(std::size_t rest_size) const {
  return cancel_end_offset_ - std::min(cancel_end_offset_, end_offset_ - rest_size);
}

}  // namespace holdfast
