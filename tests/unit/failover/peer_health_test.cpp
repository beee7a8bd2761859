#include "failover/peer_health.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace holdfast {
namespace {

using namespace std::chrono_literals;

constexpr FailoverTimeouts kTimeouts{250ms, 2s};

TEST(PeerHealthTest, DecidesWhetherThePartnerIsLost) {
  struct TestCase {
    std::string name;
    PeerMeasurements measurements;
    bool is_loss_expected;
  };
  const std::vector<TestCase> test_cases = {
      {"nearly silent", {.is_connected = true, .silence = 249ms}, false},
      {"silent", {.is_connected = true, .silence = 250ms}, true},
      {"refuses connections", {.has_refused_connection = true}, true},
      {"refusal of an earlier process",
       {.is_connected = true, .has_refused_connection = true},
       false},
      {"congested", {.is_connected = true, .echo_age = 1099ms}, false},
      {"lasting congestion", {.is_connected = true, .echo_age = 1100ms}, true},
      {"receives nothing",
       {.is_connected = true, .reported_silence = 125ms, .echo_age = 350ms},
       true},
      {"pause of this node", {.is_connected = true, .reported_silence = 1s}, false},
      {"stuck stream", {.is_connected = true, .reported_running_silence = 350ms}, true},
      {"echoes stop on the worse link",
       {.is_connected = true, .time_since_new_echo = 350ms, .link_reports = {{5s, 1s, true}}},
       true},
      {"echoes stop on the better link",
       {.is_connected = true, .time_since_new_echo = 350ms, .link_reports = {{1s, 5s, true}}},
       false},
  };
  for (const TestCase& test_case : test_cases) {
    EXPECT_EQ(is_partner_lost(get_peer_health(test_case.measurements, kTimeouts), kTimeouts),
              test_case.is_loss_expected)
        << test_case.name;
  }
}

TEST(PeerHealthTest, RatesTheLinkWithTheLaterDelayAsWorse) {
  EXPECT_EQ(rate_own_link({{1s, 5s}}, kTimeouts), LinkRating::kWorse);
  EXPECT_EQ(rate_own_link({{std::nullopt, 5s}}, kTimeouts), LinkRating::kWorse);
  EXPECT_EQ(rate_own_link({{1s, 1200ms}}, kTimeouts), LinkRating::kUncertain);
  EXPECT_EQ(rate_own_link({{5s, 1s}}, kTimeouts), LinkRating::kGood);
  EXPECT_EQ(rate_own_link({{100ms, 0s}}, kTimeouts), LinkRating::kGood);
  EXPECT_EQ(rate_own_link({{10s, 60s}}, kTimeouts), LinkRating::kGood);
}

}  // namespace
}  // namespace holdfast
