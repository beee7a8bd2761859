#pragma once

#include <string>
#include <string_view>
#include <variant>

#include "common/event_loop.h"
#include "protocol/postgres_fields.h"
#include "txn/log_position.h"

// The bodies of the CopyData messages of PostgreSQL's streaming replication protocol. Decoders
// throw 08P01.
namespace holdfast::logical {

// The protocol counts microseconds from 2000.
std::int64_t encode_time(WallTime time);
WallTime decode_time(std::int64_t microseconds);

LogPosition read_position(postgres::FieldReader& reader);

struct LogData {
  LogPosition position{};
  WallTime send_time;
  std::string_view payload;  // One pgoutput message.
};

struct Keepalive {
  LogPosition position{};  // The sender has sent all commits before it.
  WallTime send_time;
  bool requests_reply = false;
};

struct StatusUpdate {
  LogPosition written_position{};
  LogPosition flushed_position{};
  LogPosition applied_position{};
  WallTime send_time;
  bool requests_reply = false;

  void merge_earlier(const StatusUpdate& earlier) {
    flushed_position = std::max(flushed_position, earlier.flushed_position);
    requests_reply |= earlier.requests_reply;
  }
};

// The caller may append the payload itself.
void append_log_data(std::string& output, const LogData& data);
void append_keepalive(std::string& output, const Keepalive& keepalive);
void append_status_update(std::string& output, const StatusUpdate& update);

std::variant<LogData, Keepalive> decode_sender_message(std::string_view body);
// Returns nothing for hot standby feedback, which concerns no logical slot.
std::optional<StatusUpdate> decode_receiver_message(std::string_view body);

}  // namespace holdfast::logical
