// Pins the wire format of docs/session-protocol.md. A change here needs a new protocol version.

#include "protocol/session_envelopes.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

namespace holdfast {
namespace {

constexpr SessionToken kToken{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
constexpr CallId kCallId{5};

// Compares with `hex`, in which T stands for kToken, and checks that decoding loses nothing.
template <typename Envelope>
void expect_encoding(const std::string& bytes, const std::string& hex) {
  EXPECT_EQ(absl::BytesToHexString(bytes),
            absl::StrReplaceAll(hex, {{" ", ""}, {"T", "000102030405060708090a0b0c0d0e0f"}}));
  EXPECT_EQ(encode_value(decode_value<Envelope>(bytes)), bytes);
}

TEST(SessionEnvelopesTest, ClientMessagesHaveTheDocumentedEncoding) {
  const std::pair<ClientMessageView, std::string> test_cases[] = {
      {RequestView{kToken, SequenceNumber{300}, SequenceNumber{299}, Duration{1000}, Lsn{7}, "ab"},
       "00 00 T ac02 ab02 d00f 07 026162"},
      {SaltRequest{kCallId, "u"}, "00 01 05 0175"},
      {OpenRequest{kCallId, "u", "m", "p", {{"k", "v"}}}, "00 02 05 0175 016d 0170 01 016b 0176"},
      {CancelRequest{kCallId, SessionId{6}, 128, {SequenceNumber{7}}}, "00 03 05 06 8001 07 00"},
      {CancelRequest{kCallId, SessionId{6}, 128, {SequenceNumber{7}, WallTime(Duration{1000})}},
       "00 03 05 06 8001 07 01d00f"},
      {RequestNumberReport{{ClientId{42}, kCallId}, SequenceNumber{7}}, "00 06 2a 05 07"},
      {CloseRequest{kCallId, kToken}, "00 04 05 T"},
      {CancelTargetRequest{kCallId, SessionId{6}, 128}, "00 05 05 06 8001"},
  };
  for (const auto& [message, hex] : test_cases) {
    std::string bytes;
    append_client_envelope(bytes, message);
    expect_encoding<ClientEnvelope>(bytes, hex);
  }
  expect_encoding<ClientEnvelope>(encode_value(ClientEnvelope{ClientHello{ClientId{42}, 1}}),
                                  "01 2a 01");
  expect_encoding<ClientEnvelope>(encode_value(ClientEnvelope{ClientHeartbeat{}}), "02");
}

TEST(SessionEnvelopesTest, NodeMessagesHaveTheDocumentedEncoding) {
  const auto make_reply = [](ReplyStatus status) {
    return Reply{kToken, SequenceNumber{1}, status, "ab"};
  };
  const std::pair<EngineMessage, std::string> test_cases[] = {
      {make_reply(ReplyStatus::kComplete), "00 T 01 00 026162"},
      {CancelTargetReply{kCallId, CancelTarget{SequenceNumber{7}}}, "05 05 01 07 00"},
      {RequestNumberQuery{kToken, {ClientId{42}, kCallId}}, "06 T 2a 05"},
      {make_reply(ReplyStatus::kPartial), "00 T 01 01 026162"},
      {make_reply(ReplyStatus::kSessionEnded), "00 T 01 02 026162"},
      {make_reply(ReplyStatus::kRejected), "00 T 01 03 026162"},
      {SaltReply{kCallId, "s", 4096}, "01 05 0173 8020"},
      {OpenReply{kCallId, kToken, "s", "p"}, "02 05 01 T 0173 0170"},
      {OpenReply{kCallId, std::nullopt, "", "p"}, "02 05 00 00 0170"},
      {CallCompletion{kCallId}, "03 05"},
      {SessionEndNotice{kToken, "p"}, "04 T 0170"},
  };
  for (const auto& [message, hex] : test_cases) {
    std::string bytes;
    bytes += start_node_envelope(bytes, Epoch{9}, message);
    expect_encoding<NodeEnvelope>(bytes, "00 09 " + hex);
  }
  const std::pair<ServingState, std::string> states[] = {{ServingState::kNotPrimary, "01 00 09"},
                                                         {ServingState::kServing, "01 01 09"},
                                                         {ServingState::kStalled, "01 02 09"}};
  for (const auto& [state, hex] : states) {
    expect_encoding<NodeEnvelope>(encode_value(NodeEnvelope{NodeStatus{state, Epoch{9}}}), hex);
  }
}

}  // namespace
}  // namespace holdfast
