// Targets for the input of logical replication, in both directions.

#include "fuzz/fuzz_target.h"
#include "logical/replication_command.h"
#include "logical/stream_messages.h"
#include "sql/parser/parser.h"
#include "subscriber/change_applier.h"

namespace holdfast::fuzz {
namespace {

using namespace std::string_literals;

subscriber::LocalTable make_table(const sql::QualifiedName& name) {
  return {.name = {"public", "seats"},
          .is_partitioned = name.first.size() % 2 == 1,
          .columns = {{.name = "id", .type_name = "integer", .is_key = name.second.size() % 2 == 1},
                      {.name = "plan", .type_name = "json", .has_equality = false},
                      {.name = "twice", .type_name = "integer", .is_generated = true}},
          .progress = sql::kUncopiedTablePosition};
}

// The parts are the bodies of a publisher's CopyData messages.
void run_pgoutput(std::string_view input) {
  subscriber::ChangeApplier applier(
      {.advance_statement = "SELECT $1, $2", .read_table = make_table});
  run_allowing<SqlException>([&] {
    for (const std::string_view body : split_parts(input)) {
      const auto message = logical::decode_sender_message(body);
      if (const auto* data = std::get_if<logical::LogData>(&message)) {
        applier.apply_message(logical::pgoutput::decode_message(data->payload));
      } else {
        applier.apply_keepalive(std::get<logical::Keepalive>(message).position);
      }
      if (!applier.find_remote_transaction()) applier.append_commit();
    }
  });
  const std::string request = applier.take_requests().back();
  for (std::string_view messages = request; !messages.empty();) {
    const auto [type, body] = postgres::take_frontend_message(messages);
    if (type != postgres::FrontendType::kParse) continue;
    check_property(sql::parse_statements(postgres::decode_parse(body).text).size() == 1,
                   "a change becomes valid SQL");
  }
}

Strings make_pgoutput_seeds() {
  const std::string position = "\0\0\0\0\0\0\1\0"s;
  const std::string id = "\0\0\0\1"s;
  const std::string tuple = "\0\2t"s + id + "7b" + id + "1";
  const std::string old_tuple = "\0\2t"s + id + "8n";
  const Strings payloads = {
      "B" + position + position + id,
      "R" + id + "public\0seats\0f\0\2\1id\0"s + position + "\1plan\0"s + position,
      "I" + id + "N" + tuple,
      "U" + id + "O" + old_tuple + "N" + tuple,
      "U" + id + "O" + tuple + "N\0\2t"s + id + "7u",
      "D" + id + "K" + old_tuple,
      "T" + id + "\3" + id,
      "C\0"s + position + position + position};
  Strings parts;
  for (const std::string& payload : payloads)
    logical::append_log_data(parts.emplace_back(), {.payload = payload});
  logical::append_keepalive(parts.emplace_back(), {LogPosition{512}});
  return {join_parts(parts)};
}

void run_replication_command(std::string_view input) {
  run_allowing<SqlException>([&] { logical::parse_replication_command(input); });
  run_allowing<SqlException>([&] { logical::decode_receiver_message(input); });
}

Strings make_replication_command_seeds() {
  Strings seeds = {
      "IDENTIFY_SYSTEM;", R"(DROP_REPLICATION_SLOT "feed" WAIT)",
      "CREATE_REPLICATION_SLOT feed TEMPORARY LOGICAL pgoutput (SNAPSHOT 'use', FAILOVER)",
      R"(START_REPLICATION SLOT feed LOGICAL 1/A0 ("proto_version" '3', publication_names '"a''s",b'))"};
  logical::append_status_update(seeds.emplace_back(), {});
  return seeds;
}

}  // namespace

std::vector<FuzzTarget> make_logical_targets() {
  return {{.name = "pgoutput", .run_input = run_pgoutput, .make_seeds = make_pgoutput_seeds},
          {"replication_command", run_replication_command, make_replication_command_seeds}};
}

}  // namespace holdfast::fuzz
