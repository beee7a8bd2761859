#pragma once

// Messages of the PostgreSQL protocol, version 3.0, after the startup packet.
//
// Decoders take a message body, return views into it, and throw SqlException 08P01 that names the
// defect. They do not validate UTF-8. Appenders add one whole message to `output`.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/sql_error.h"

namespace holdfast::postgres {

// The type byte and the 32-bit length.
inline constexpr std::size_t kHeaderSize = 5;

enum class FrontendType : char {
  kBind = 'B',
  kClose = 'C',
  kCopyData = 'd',  // The body is the data.
  kCopyDone = 'c',
  kCopyFail = 'f',
  kDescribe = 'D',
  kExecute = 'E',
  kFlush = 'H',
  kFunctionCall = 'F',
  kParse = 'P',
  kPassword = 'p',  // Also SASLInitialResponse and SASLResponse.
  kQuery = 'Q',
  kSync = 'S',
  kTerminate = 'X',
};

enum class BackendType : char {
  kAuthentication = 'R',
  kBackendKeyData = 'K',
  kBindComplete = '2',
  kCloseComplete = '3',
  kCommandComplete = 'C',
  kCopyBothResponse = 'W',
  kCopyData = 'd',
  kCopyDone = 'c',
  kCopyInResponse = 'G',
  kCopyOutResponse = 'H',
  kDataRow = 'D',
  kEmptyQueryResponse = 'I',
  kErrorResponse = 'E',
  kNegotiateProtocolVersion = 'v',
  kNoData = 'n',
  kNoticeResponse = 'N',
  kNotificationResponse = 'A',
  kParameterDescription = 't',
  kParameterStatus = 'S',
  kParseComplete = '1',
  kPortalSuspended = 's',
  kReadyForQuery = 'Z',
  kRowDescription = 'T',
};

enum class Format : std::uint8_t { kText = 0, kBinary = 1 };
enum class ObjectKind : char { kStatement = 'S', kPortal = 'P' };
enum class TransactionStatus : char { kIdle = 'I', kInTransaction = 'T', kFailed = 'E' };
enum class Severity : std::uint8_t { kFatal, kError, kWarning, kNotice, kInfo, kLog, kDebug };

// A parameter or column value. Absent means NULL.
using FieldValue = std::optional<std::string_view>;

// Framing.

template <typename Type>
struct Message {
  Type type;  // Not checked against the enumerators.
  std::string_view body;
};
using FrontendMessage = Message<FrontendType>;
using BackendMessage = Message<BackendType>;

// Returns the size, header included, of the message that starts `input`, or nothing if the header
// is incomplete. Throws if the length is below 4 or above kMaxPostgresMessageSize, or `max_length`.
std::optional<std::size_t> peek_message_size(std::string_view input);
std::optional<std::size_t> peek_message_size(std::string_view input, std::size_t max_length);

// Remove the first message from `input` and return it. Throw if it is incomplete.
FrontendMessage take_frontend_message(std::string_view& input);
BackendMessage take_backend_message(std::string_view& input);

// Frontend messages.

struct Parse {
  std::string_view statement_name;
  std::string_view text;
  std::vector<std::uint32_t> parameter_oids;
};

struct Bind {
  std::string_view portal_name;
  std::string_view statement_name;
  std::vector<Format> parameter_formats;  // None, one for all, or one each: see get_format().
  std::vector<FieldValue> parameters;
  std::vector<Format> result_formats;  // Likewise; the caller checks the count.
};

// The body of Describe and of Close.
struct ObjectReference {
  ObjectKind kind;
  std::string_view name;
};

struct Execute {
  std::string_view portal_name;
  std::uint32_t max_row_count = 0;  // 0 means no limit.
};

// Precondition: `formats` has at most one element, or more than `index`.
inline Format get_format(std::span<const Format> formats, std::size_t index) {
  if (formats.empty()) return Format::kText;
  return formats[formats.size() == 1 ? 0 : index];
}

std::string_view decode_query(std::string_view body);
Parse decode_parse(std::string_view body);
// Overwrites `bind` and reuses the capacity of its vectors.
void decode_bind(std::string_view body, Bind& bind);
// Returns the statement name if `messages` starts with a Bind of the unnamed portal. Validates
// nothing.
std::optional<std::string_view> peek_bound_statement_name(std::string_view messages);
ObjectReference decode_describe(std::string_view body);
ObjectReference decode_close(std::string_view body);
Execute decode_execute(std::string_view body);
// Returns the client's error message.
std::string_view decode_copy_fail(std::string_view body);
// Checks the body of Sync, Flush, CopyDone or Terminate.
void check_empty_body(const FrontendMessage& message);

// For Sync, Flush, CopyData, CopyDone and Terminate, or a body that is already encoded.
void append_message(std::string& output, FrontendType type, std::string_view body = {});
void append_query(std::string& output, std::string_view text);
void append_parse(std::string& output, const Parse& parse);
void append_bind(std::string& output, const Bind& bind);
void append_describe(std::string& output, const ObjectReference& object);
void append_close(std::string& output, const ObjectReference& object);
void append_execute(std::string& output, const Execute& execute);
void append_copy_fail(std::string& output, std::string_view message);

// Backend messages.

struct FieldDescription {
  std::string_view name;
  std::uint32_t table_oid = 0;
  std::int16_t column_number = 0;
  std::uint32_t type_oid = 0;
  std::int16_t type_size = -1;
  std::int32_t type_modifier = -1;
  Format format = Format::kText;
};

struct ParameterStatus {
  std::string_view name;
  std::string_view value;
};

struct BackendKeyData {
  std::uint32_t process_id = 0;
  std::uint32_t secret_key = 0;
};

// For CopyData and every message without a body, such as ParseComplete, NoData or CopyDone.
void append_message(std::string& output, BackendType type, std::string_view body = {});
// Appends ErrorResponse for kFatal and kError, else NoticeResponse. `error.position` is sent as it
// is; clients read it as a character index. A field is cut at its first zero byte or 32 KiB.
void append_error(std::string& output, const SqlError& error, Severity severity = Severity::kError);
void append_row_description(std::string& output, std::span<const FieldDescription> fields);
void append_parameter_description(std::string& output, std::span<const std::uint32_t> type_oids);
// Appends "<tag>" or "<tag> <row_count>".
void append_command_complete(std::string& output, std::string_view tag,
                             std::optional<std::uint64_t> row_count = std::nullopt);
void append_ready_for_query(std::string& output, TransactionStatus status);
void append_parameter_status(std::string& output, std::string_view name, std::string_view value);
void append_backend_key_data(std::string& output, const BackendKeyData& key);
void append_copy_in_response(std::string& output, Format format, std::uint16_t column_count);
void append_copy_out_response(std::string& output, Format format, std::uint16_t column_count);

// The body of ErrorResponse or NoticeResponse. A missing field is empty.
struct ErrorFields {
  std::string_view severity;
  std::string_view sqlstate;
  std::string_view message;
  std::string_view detail;
  std::string_view hint;
  std::string_view context;
  std::string_view position;
  std::string_view schema_name;
  std::string_view table_name;
  std::string_view column_name;
  std::string_view constraint_name;
  std::string_view routine;
};

// Overwrites `fields` and reuses its capacity.
void decode_data_row(std::string_view body, std::vector<FieldValue>& fields);
std::vector<FieldDescription> decode_row_description(std::string_view body);
// Returns the whole tag, such as "INSERT 0 1".
std::string_view decode_command_complete(std::string_view body);
ErrorFields decode_error(std::string_view body);
TransactionStatus decode_ready_for_query(std::string_view body);
ParameterStatus decode_parameter_status(std::string_view body);
BackendKeyData decode_backend_key_data(std::string_view body);

}  // namespace holdfast::postgres
