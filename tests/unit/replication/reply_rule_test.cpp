#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "engine/reply_queue.h"
#include "replication/peer_messages.h"
#include "replication/reply_permit.h"

namespace holdfast {
namespace {

constexpr Epoch kEpoch{2};
constexpr Duration kFailureTimeout = std::chrono::milliseconds(250);
constexpr TimePoint kSendTime{std::chrono::seconds(1)};
constexpr TimePoint kExpiryTime = kSendTime + kFailureTimeout;

ReplyPermit make_permit(Lsn received_lsn, TimePoint echoed_send_time = kSendTime) {
  return make_mirrored_permit(kEpoch,
                              {.received_lsn = received_lsn, .echoed_send_time = echoed_send_time},
                              kFailureTimeout);
}

TEST(ReplyPermitTest, AllowsOnlyRepliesThatEverySuccessorHas) {
  const ReplyPermit mirrored_permit = make_permit(Lsn{100});
  const ReplyPermit solo_permit = make_solo_permit(kEpoch, Lsn{100});
  EXPECT_EQ(mirrored_permit.epoch, kEpoch);
  EXPECT_EQ(solo_permit.epoch, kEpoch);

  struct TestCase {
    std::string name;
    ReplyPermit permit;
    Lsn required_lsn;
    TimePoint now;
    bool is_allowed;
  };
  const std::vector<TestCase> test_cases = {
      {"default permit", {}, Lsn{0}, TimePoint{}, false},
      {"earlier frame", mirrored_permit, Lsn{99}, kSendTime, true},
      {"received, neither applied nor synced", mirrored_permit, Lsn{100}, kSendTime, true},
      {"not yet received", mirrored_permit, Lsn{101}, kSendTime, false},
      {"just before the expiry", mirrored_permit, Lsn{100}, kExpiryTime - Duration(1), true},
      {"at the expiry", mirrored_permit, Lsn{100}, kExpiryTime, false},
      {"expired, and no frame required", mirrored_permit, Lsn{0}, kExpiryTime, false},
      {"no mirror", solo_permit, Lsn{100}, kSendTime + std::chrono::hours(1), true},
      {"frame that may follow an admission barrier", solo_permit, Lsn{101}, kSendTime, false},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    EXPECT_EQ(test_case.permit.allows_reply(test_case.required_lsn, test_case.now),
              test_case.is_allowed);
  }
}

TEST(ReplyQueueTest, ReleasesPermittedRepliesOnceAndInArrivalOrder) {
  const ReplyPermit expired_permit = make_permit(Lsn{12}, kSendTime - kFailureTimeout);

  struct TestCase {
    std::string name;
    std::vector<ReplyPermit> permits;
    std::vector<std::string> expected_replies;  // For each permit.
  };
  const std::vector<TestCase> test_cases = {
      {"not yet received", {make_permit(Lsn{9})}, {""}},
      {"frame by frame",
       {make_permit(Lsn{10}), make_permit(Lsn{11}), make_permit(Lsn{12})},
       {"ab", "", "cd"}},
      {"repeated permit", {make_permit(Lsn{10}), make_permit(Lsn{10})}, {"ab", ""}},
      {"renewal after an expiry", {expired_permit, make_permit(Lsn{12})}, {"", "abcd"}},
      {"eviction", {expired_permit, make_solo_permit(Epoch{3}, Lsn{12})}, {"", "abcd"}},
      {"deposed primary", {make_permit(Lsn{10}), ReplyPermit{}}, {"ab", ""}},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    ReplyQueue<char> queue;
    queue.hold_reply('a', Lsn{10});
    queue.hold_reply('b', Lsn{10});
    queue.hold_reply('c', Lsn{12});
    queue.hold_reply('d', Lsn{11});
    std::vector<std::string> replies;
    for (const ReplyPermit& permit : test_case.permits) {
      replies.emplace_back();
      while (const auto reply = queue.take_reply(permit, kSendTime)) replies.back() += *reply;
    }
    EXPECT_EQ(replies, test_case.expected_replies);
    EXPECT_EQ(queue.is_empty(), replies.back().ends_with('d'));
  }
}

}  // namespace
}  // namespace holdfast
