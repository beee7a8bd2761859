#include <gtest/gtest.h>

#include <string>

#include "distributed/routing_messages.h"
#include "request/two_phase_commands.h"

namespace holdfast {
namespace {

using namespace std::string_literals;

TEST(DecisionEvidenceTest, UnknownStatementOfADistributedConnectionEndsNoPreparedTransaction) {
  const std::string execute_message = "E\0\0\0\x09\0\0\0\0\0"s;
  EXPECT_EQ(find_decision_evidence(execute_message), DecisionEvidence::kUnknownStatement);
  std::string routing_message;
  append_routing_input(routing_message, AttachInput{.context = "context"});
  EXPECT_EQ(find_decision_evidence(routing_message + execute_message), DecisionEvidence::kNone);
}

}  // namespace
}  // namespace holdfast
