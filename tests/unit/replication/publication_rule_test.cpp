#include "replication/publication_rule.h"

#include <gtest/gtest.h>

#include <string>
#include <variant>
#include <vector>

#include "common/overloaded.h"
#include "replication/peer_messages.h"

namespace holdfast {
namespace {

struct Enable {};
struct Disable {};
struct Marker {
  std::uint64_t frame_lsn;
  std::uint64_t flushed_lsn;
};
struct Ack {
  std::uint64_t received_lsn;
  std::uint64_t durable_lsn;
};
using Event = std::variant<Enable, Disable, Marker, Ack>;

void apply_event(PublicationRule& rule, const Event& event) {
  std::visit(Overloaded{
                 [&](Enable) { rule.enable_commits(); },
                 [&](Disable) { rule.disable_commits(); },
                 [&](Marker marker) {
                   rule.record_flush_marker(Lsn{marker.frame_lsn}, Lsn{marker.flushed_lsn});
                 },
                 [&](Ack ack) {
                   rule.apply_acknowledgement({.received_lsn = Lsn{ack.received_lsn},
                                               .durable_lsn = Lsn{ack.durable_lsn}});
                 },
             },
             event);
}

TEST(PublicationRuleTest, PublishesOnlyWhatTheStandbyKnowsToBeInBothLogs) {
  struct TestCase {
    std::string name;
    std::vector<Event> events;
    Lsn expected_lsn;
  };
  const std::vector<TestCase> test_cases = {
      {"only the standby has synced", {Enable{}, Ack{10, 10}}, Lsn{0}},
      {"marker not yet received", {Enable{}, Marker{11, 10}, Ack{10, 10}}, Lsn{0}},
      {"only the primary has synced", {Enable{}, Marker{11, 10}, Ack{11, 9}}, Lsn{9}},
      {"both have synced", {Enable{}, Marker{11, 10}, Ack{11, 10}}, Lsn{10}},
      {"the standby syncs last", {Enable{}, Marker{11, 10}, Ack{11, 9}, Ack{11, 11}}, Lsn{10}},
      {"first of two markers", {Enable{}, Marker{11, 10}, Marker{13, 12}, Ack{12, 12}}, Lsn{10}},
      {"two markers at once", {Enable{}, Marker{11, 10}, Marker{13, 12}, Ack{13, 13}}, Lsn{12}},
      {"repeated marker", {Enable{}, Marker{11, 10}, Marker{12, 10}, Ack{11, 10}}, Lsn{10}},
      {"during the admission", {Marker{11, 10}, Ack{11, 10}}, Lsn{0}},
      {"after the admission", {Marker{11, 10}, Ack{11, 10}, Enable{}}, Lsn{10}},
      {"during an eviction", {Enable{}, Marker{11, 10}, Disable{}, Ack{11, 10}}, Lsn{0}},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    PublicationRule rule;
    for (const Event& event : test_case.events) apply_event(rule, event);
    EXPECT_EQ(rule.get_publishable_lsn(), test_case.expected_lsn);
  }
}

}  // namespace
}  // namespace holdfast
