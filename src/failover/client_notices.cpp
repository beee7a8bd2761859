#include "failover/client_notices.h"

#include <algorithm>

#include "replication/notice_signature.h"

namespace holdfast {
namespace {

constexpr std::size_t kMaxPendingCount = 1024;
constexpr Duration kUncheckedDuration = std::chrono::minutes(10);

}  // namespace

void ClientNotices::add_notice(const Notice& notice) {
  if (std::ranges::count(pending_notices_, notice) == 0) pending_notices_.push_back(notice);
  if (pending_notices_.size() > kMaxPendingCount) {
    // The earliest commit is the weakest evidence.
    pending_notices_.erase(std::ranges::min_element(pending_notices_, {}, [](const Notice& other) {
      const auto* commit = std::get_if<CommitNotice>(&other);
      return std::pair(commit == nullptr, commit != nullptr ? commit->position : Position{});
    }));
  }
  verify_pending_notices();
}

void ClientNotices::verify_pending_notices() {
  if (!tracker_.get_latest()) return;
  if (context_.notice_key.empty())
    unchecked_end_time_ = context_.loop.get_time() + kUncheckedDuration;
  for (; !pending_notices_.empty(); pending_notices_.pop_front()) {
    std::visit([this](const auto& notice) { this->verify_notice(notice); },
               pending_notices_.front());
  }
}

bool ClientNotices::is_accepted(std::uint64_t signature, std::uint64_t expected_signature) const {
  return context_.loop.get_time() < unchecked_end_time_
             ? is_same_pair(signature, expected_signature)
             : signature == expected_signature;
}

void ClientNotices::verify_notice(const CommitNotice& notice) {
  const DataId data_id = tracker_.get_data_id();
  if (is_accepted(notice.signature,
                  sign_commit_notice(context_.notice_key, data_id, notice.position).signature)) {
    commits_.add_commit({data_id, notice.position, "a client"});
  }
}

void ClientNotices::verify_notice(const PromotionNotice& notice) {
  const DataId data_id = tracker_.get_data_id();
  if (is_accepted(
          notice.signature,
          sign_promotion_notice(context_.notice_key, data_id, notice.forced_epoch).signature)) {
    tracker_.learn_promotion(data_id, notice.forced_epoch);
  }
}

}  // namespace holdfast
