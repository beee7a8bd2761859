#pragma once

#include <deque>
#include <optional>
#include <utility>

#include "engine/reply_permit.h"

namespace holdfast {

// Replies that wait for a permit, in arrival order.
//
// Thread safety: one thread owns a queue.
template <typename Reply>
class ReplyQueue {
 public:
  void hold_reply(Reply reply, Lsn required_lsn) {
    entries_.push_back({required_lsn, std::move(reply)});
  }

  // Removes and returns the oldest reply, if `permit` allows it at `now`.
  [[nodiscard]] std::optional<Reply> take_reply(const ReplyPermit& permit, TimePoint now) {
    if (is_empty() || !permit.allows_reply(entries_.front().required_lsn, now)) return std::nullopt;
    std::optional<Reply> reply = std::move(entries_.front().reply);
    entries_.pop_front();
    return reply;
  }

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }

 private:
  struct Entry {
    Lsn required_lsn;
    Reply reply;
  };

  std::deque<Entry> entries_;
};

}  // namespace holdfast
