// Targets for the decoders of network input.

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <fmt/format.h>
#include <xxhash.h>

#include "failover/admin_messages.h"
#include "failover/heartbeat_tracker.h"
#include "failover/peer_status.h"
#include "failover/voter_format.h"
#include "failover/voter_messages.h"
#include "fleet/directory.h"
#include "fuzz/fuzz_target.h"
#include "gateway/request_splitter.h"
#include "protocol/fragment_channel.h"
#include "protocol/handshake.h"
#include "protocol/postgres_startup.h"
#include "protocol/scram.h"
#include "protocol/session_envelopes.h"
#include "replication/peer_messages.h"
#include "replication/residency_records.h"
#include "replication/site_messages.h"
#include "storage/page.h"
#include "storage/page_store.h"
#include "stream/frame.h"
#include "stream/record_writer.h"
#include "support/simulated_network.h"
#include "support/virtual_event_loop.h"
#include "txn/data_records.h"
#include "txn/lock_records.h"
#include "unit/network/recorded_connection.h"

namespace holdfast::fuzz {
namespace {

using namespace postgres;

void run_startup(std::string_view input) {
  run_allowing<SqlException>([&] {
    while (std::optional<StartupPacket> packet = take_startup_packet(input)) {
      std::string encoding;
      append_startup_packet(encoding, *packet);
      std::string_view remainder = encoding;
      std::string second_encoding;
      append_startup_packet(second_encoding, take_startup_packet(remainder).value());
      check_equal(second_encoding, encoding, "a startup packet survives a round trip");
      if (auto* message = std::get_if<StartupMessage>(&*packet)) {
        negotiate_protocol_version(encoding, *message);
      }
    }
  });
}

Strings make_startup_seeds() {
  Strings seeds(3);
  append_startup_packet(seeds[0], EncryptionRequest::kTls);
  append_startup_packet(seeds[0], StartupMessage{0, {{"user", "agent"}, {"database", "test"}}});
  append_startup_packet(seeds[1], StartupMessage{2, {{"user", "a"}, {"_pq_.option", "1"}}});
  append_startup_packet(seeds[2], BackendKeyData{1, 2});
  return seeds;
}

// The parts are the body of SASLInitialResponse and the client's final message.
void run_sasl(std::string_view input) {
  if (const std::optional<scram::Verifier> verifier = scram::parse_verifier(input)) {
    check_property(scram::parse_verifier(scram::format_verifier(*verifier)) == verifier,
                   "a verifier survives a round trip");
  }
  static const scram::Verifier kVerifier = scram::make_verifier("secret", "salt", 1);
  const std::vector<std::string_view> parts = split_parts(input);
  run_allowing<SqlException>([&] {
    scram::ServerExchange exchange(decode_sasl_initial_response(parts.front()).data);
    exchange.make_server_first_message(kVerifier.salt, 1, "xyz");
    const scram::RelayedProof proof = exchange.read_client_final_message(parts.back());
    check_property(!scram::verify_proof(kVerifier, proof.auth_message, proof.client_proof),
                   "a proof that is not derived from the password is rejected");
  });
}

Strings make_sasl_seeds() {
  std::string message;
  append_sasl_initial_response(message, {scram::kMechanismName, "n,,n=,r=abc"});
  return {join_parts({message.substr(kHeaderSize),
                      "c=biws,r=abcxyz,p=" + absl::Base64Escape(std::string(32, 'p'))}),
          scram::format_verifier(scram::make_verifier("other", "salt", 1))};
}

// Returns the requests that `input` holds when it arrives in pieces of `piece_size` bytes.
std::string split_requests(std::string_view input, std::size_t piece_size) {
  Strings requests;
  RequestSplitter splitter;
  run_allowing<SqlException>([&] {
    for (std::string_view buffer = input.substr(0, 0); buffer.end() != input.end();) {
      buffer = input.substr(buffer.begin() - input.begin(), buffer.size() + piece_size);
      while (const std::optional<RequestBatch> batch = splitter.take_batch(buffer)) {
        requests.emplace_back(batch->payload);
        if (batch->is_last) return;
      }
    }
  });
  return join_parts(requests);
}

// Gives `input` to the gateway's splitter, and as a message body to every decoder.
void run_postgres_messages(std::string_view input) {
  check_equal(split_requests(input, 3), split_requests(input, input.size()),
              "requests do not depend on packet boundaries");
  reaches_terminate(input);

  const auto decode_body = [&](auto decode) { run_allowing<SqlException>([&] { decode(input); }); };
  const auto check_round_trip = [&](auto decode, auto append) {
    decode_body([&](std::string_view body) {
      std::string message;
      append(message, decode(body));
      check_equal(message.substr(kHeaderSize), body, "a message survives a round trip");
    });
  };
  check_round_trip(decode_query, append_query);
  check_round_trip(decode_parse, append_parse);
  check_round_trip(decode_describe, append_describe);
  check_round_trip(decode_close, append_close);
  check_round_trip(decode_copy_fail, append_copy_fail);
  check_round_trip(
      [](std::string_view body) {
        Bind bind;
        decode_bind(body, bind);
        return bind;
      },
      append_bind);
  decode_body(decode_execute);
  decode_body(decode_row_description);
  decode_body(decode_command_complete);
  decode_body(decode_error);
  decode_body(decode_ready_for_query);
  decode_body(decode_parameter_status);
  decode_body(decode_backend_key_data);
  decode_body([](std::string_view body) {
    std::vector<FieldValue> fields;
    decode_data_row(body, fields);
  });
}

Strings make_postgres_message_seeds() {
  Strings messages(8);
  append_parse(messages[0], {"statement", "SELECT $1, $2", {23, 0}});
  append_bind(messages[1], {"portal", "statement", {Format::kBinary}, {"1234", std::nullopt}, {}});
  append_describe(messages[2], {ObjectKind::kPortal, "portal"});
  append_execute(messages[3], {"portal", 10});
  append_query(messages[4], "SELECT 1");
  append_message(messages[5], FrontendType::kTerminate);
  append_error(messages[6], {sqlstate::kQueryCanceled, "message"});
  append_row_description(messages[7], {{FieldDescription{.name = "id"}}});
  Strings seeds{""};
  for (const std::string& message : messages) {
    seeds.front() += message;
    seeds.push_back(message.substr(kHeaderSize));
  }
  return seeds;
}

template <typename... Types>
void check_encoding_round_trips(std::string_view input) {
  (run_allowing<DecodeError>([&] {
     const std::string encoding = encode_value(decode_value<Types>(input));
     try {
       check_equal(encode_value(decode_value<Types>(encoding)), encoding,
                   "an encoding survives a round trip");
     } catch (const DecodeError& error) {
       throw PropertyViolation(error.what());
     }
   }),
   ...);
}

Strings make_envelope_seeds() {
  const OpenRequest open_request{CallId{1}, "agent", "message", "proof", {{"TimeZone", "UTC"}}};
  Strings seeds{encode_value(ClientEnvelope{ClientHello{ClientId{1}, 2}}),
                encode_value(ClientEnvelope{ClientMessage{Request{.payload = "payload"}}}),
                encode_value(ClientEnvelope{ClientMessage{open_request}}),
                encode_value(ClientEnvelope{ClientMessage{CancelRequest{}}}),
                encode_value(NodeEnvelope{NodeStatus{ServingState::kServing, Epoch{3}}})};
  for (const EngineMessage& message : {EngineMessage{Reply{.payload = "payload"}},
                                       EngineMessage{OpenReply{.token = SessionToken{}}}}) {
    std::string& seed = seeds.emplace_back();
    seed += start_node_envelope(seed, Epoch{1}, message);
  }
  return seeds;
}

// Each part is the payload size, the offset and the bytes of one fragment.
void run_fragments(std::string_view input) {
  testing::VirtualEventLoop loop;
  testing::SimulatedNetwork fabric(loop, 1);
  const std::unique_ptr<Network> network = fabric.attach_process("host", loop);
  testing::RecordedConnection receiver;
  receiver.adopt_connection(network->connect_to("host:1"));
  FragmentChannel channel(*receiver.connection);
  std::string expected_payload;
  run_allowing<DecodeError>([&] {
    for (std::string_view part : split_parts(input)) {
      const auto payload_size = static_cast<std::uint32_t>(take_byte(part));
      const auto offset = static_cast<std::uint32_t>(take_byte(part));
      channel.handle_fragment({payload_size, offset, part});
      if (offset == 0) expected_payload.clear();
      expected_payload += part;
      check_property(
          channel.has_payload() == (payload_size > 0 && expected_payload.size() == payload_size),
          "a payload is complete at its declared size");
      if (!channel.has_payload()) continue;
      check_equal(channel.take_payload(), expected_payload, "a payload is its fragments in order");
    }
  });
}

Strings make_fragment_seeds() {
  const std::string first_part{4, 0, 'a', 'b'};
  const std::string second_part{4, 2, 'c', 'd'};
  return {join_parts({first_part, second_part, first_part, first_part, second_part})};
}

// Sends the parts to one end of a handshake. None of them is derived from the cluster secret.
void run_handshake(std::string_view input) {
  const auto role = static_cast<HandshakeRole>(take_byte(input) % 2);
  testing::VirtualEventLoop loop;
  testing::SeededRandom random(1);
  testing::SimulatedNetwork fabric(loop, 1);
  const std::unique_ptr<Network> network = fabric.attach_process("host", loop);
  testing::RecordedConnection receiver;
  const auto listener = network->listen_on("host:1", [&](std::unique_ptr<Connection> transport) {
    receiver.adopt_connection(authenticate_connection(
        std::move(transport), role, {.cluster_secret = "secret", .pair_name = "main"}, loop, random,
        {.on_authenticated = [] { check_property(false, "authentication needs the secret"); }}));
    receiver.connection->send_message("confidential");
  });
  testing::RecordedConnection sender;
  sender.adopt_connection(network->connect_to("host:1"));
  for (const std::string_view part : split_parts(input)) sender.connection->send_message(part);
  loop.run_for(std::chrono::seconds(3));
  check_property(
      receiver.messages.empty() && std::ranges::count(sender.messages, "confidential") == 0,
      "no message passes before authentication");
  check_property(receiver.close_reason.has_value(), "a failed handshake closes the connection");
}

Strings make_handshake_seeds() {
  const std::string greeting = "HOLDFAST" + encode_value(kProtocolVersion) +
                               encode_value(ConnectionPurpose::kSession) +
                               encode_value(std::string("main")) + std::string(32, 'n');
  const std::string messages = join_parts({greeting, std::string(32, 'p'), "message"});
  return {"0" + messages, "1" + messages};
}

// Decodes `input` as a frame, with and without a valid checksum, and then its records.
void run_frames(std::string_view input) {
  run_allowing<DecodeError>([&] { decode_frame(input); });
  const std::uint64_t checksum = XXH3_64bits(input.data(), input.size());
  const std::string bytes = std::string(input).append(storage::get_object_bytes(checksum));
  run_allowing<DecodeError>([&] {
    const Frame frame = decode_frame(bytes);
    for (Decoder decoder(frame.records); !decoder.is_at_end();) {
      check_encoding_round_trips<DataRecord, LockRecord, ResidencyRecord>(
          decoder.read_value<Record>().body);
    }
    const std::string durable_records = extract_durable_records(frame.records);
    check_equal(extract_durable_records(durable_records), durable_records,
                "extracting durable records is idempotent");
  });
}

Strings make_frame_seeds() {
  RecordWriter writer([] {});
  writer.append_record(RecordClass::kData, DataRecord{WriteRecord{{}, TreeId{9}, "key", "value"}});
  writer.append_record(RecordClass::kData, DataRecord{CounterRecord{TreeId{9}, -1}});
  writer.append_record(RecordClass::kLock, LockRecord{SessionId{1}, EnqueueRecord{}});
  append_residency_record(writer, ResidencyHint{.key = "key"});
  std::string frame;
  append_frame(frame, {{.position = {Epoch{1}, Lsn{2}}}, writer.get_records()});
  return {frame, frame.substr(0, frame.size() - kFrameChecksumSize)};
}

void run_peer_messages(std::string_view input) {
  check_encoding_round_trips<PeerRequest, SourceMessage, Acknowledgement, PeerStatus, VoterRequest,
                             VoterReply, Heartbeat, NoticeOrMessage<StatusMessage>, SiteOffer,
                             SiteAcknowledgement, SiteBatch>(input);
  run_allowing<std::runtime_error>([&] {
    const Configuration configuration = parse_configuration(input);
    check_property(parse_configuration(format_configuration(configuration)) == configuration,
                   "a configuration record survives a round trip");
  });
}

Strings make_peer_message_seeds() {
  const Member member{"node", Incarnation{7}};
  const Configuration configuration{.voters = {{"node1", "host:1"}},
                                    .site = SiteSettings{.addresses = {"host:2"}},
                                    .epoch = Epoch{2},
                                    .primary = member,
                                    .standby = member};
  return {encode_value(PeerRequest{PairId{1}, StreamRequest{member}}),
          encode_value(SourceMessage{FrameBatch{.frames = {"first", "second"}}}),
          encode_value(Acknowledgement{}),
          encode_value(SiteOffer{member, configuration}),
          encode_value(SiteAcknowledgement{}),
          encode_value(SiteBatch{.frames = {"first"}}),
          encode_value(NoticeOrMessage<StatusMessage>{StatusMessage{}}),
          encode_value(NoticeOrMessage<StatusMessage>{CrashNotice{}}),
          encode_value(PeerStatus{member, configuration}),
          encode_value(VoterRequest{.record = configuration, .vote_request = VoteRequest{}}),
          encode_value(VoterReply{.vote = Vote{}}),
          encode_value(Heartbeat{.times_since_heartbeat = {{Incarnation{1}, Duration{2}}}}),
          format_configuration(configuration)};
}

// The input is the text of a slot, which gets a valid checksum.
void run_voter_slot(std::string_view input) {
  std::optional<StoredVoter> voter;
  try {
    voter = parse_voter_slot(
        fmt::format("{}{:016x}\n", input, XXH3_64bits(input.data(), input.size())));
  } catch (const std::runtime_error&) {
    return;
  }
  if (!voter) return;
  const std::string slot = format_voter_slot(*voter);
  check_property(format_voter_slot(parse_voter_slot(slot).value()) == slot,
                 "a voter's state survives a round trip");
}

Strings make_voter_slot_seeds() {
  const Configuration record{.pair_id = PairId{1}, .name = "main", .voters = {{"node1", "host:1"}}};
  const std::string slot = format_voter_slot({1, {record, {1, 2}, Proposal{{1, 2}, record}}});
  return {slot.substr(0, slot.rfind('}') + 2)};
}

Strings make_admin_message_seeds() {
  return {encode_value(AdminRequest{BackupRequest{}}), encode_value(AdminReply{ReplicaStatus{}}),
          encode_value(AdminReply{SwitchoverReply{"node1", "node2"}}),
          encode_value(AdminReply{NodeInspection{}}), encode_value(AdminReply{BackupPiece{}})};
}

void run_fleet_directory(std::string_view input) {
  std::string text;
  if (!run_allowing<std::runtime_error>([&] { text = format_directory(parse_directory(input)); }))
    return;
  check_equal(format_directory(parse_directory(text)), text, "a directory survives a round trip");
}

Strings make_directory_seeds() {
  FleetDirectory directory;
  const std::string empty_text = format_directory(directory);
  directory.pairs[PairId{7}] = {.name = "main", .voters = {{"node", "host:2"}}};
  directory.nodes["node"] = {
      {"node", "host:1", "host:2", "host:3", "host", "zone"}, NodeState::kAssigned, PairId{7}};
  directory.pairs[PairId{8}] = {.name = "old", .is_deleted = true};
  return {empty_text, format_directory(directory)};
}

}  // namespace

std::vector<FuzzTarget> make_protocol_targets() {
  return {
      {"postgres_startup", run_startup, make_startup_seeds},
      {"sasl", run_sasl, make_sasl_seeds, [] { return Strings{"y,,", "p=", "a=", "m=", "=2C"}; }},
      {.name = "postgres_messages",
       .run_input = run_postgres_messages,
       .make_seeds = make_postgres_message_seeds,
       .quick_input_count = 5000},
      {"session_envelopes", check_encoding_round_trips<ClientEnvelope, NodeEnvelope>,
       make_envelope_seeds},
      {"payload_fragments", run_fragments, make_fragment_seeds},
      {"handshake", run_handshake, make_handshake_seeds},
      {"frames", run_frames, make_frame_seeds},
      {"peer_messages", run_peer_messages, make_peer_message_seeds},
      {"voter_slot", run_voter_slot, make_voter_slot_seeds},
      {"admin_messages", check_encoding_round_trips<AdminRequest, AdminReply>,
       make_admin_message_seeds},
      {"fleet_directory", run_fleet_directory, make_directory_seeds},
  };
}

}  // namespace holdfast::fuzz
