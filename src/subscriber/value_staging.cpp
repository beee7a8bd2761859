#include "subscriber/value_staging.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <numeric>

#include "protocol/postgres_messages.h"

namespace holdfast::subscriber {
namespace {

using logical::pgoutput::Field;
using namespace std::string_view_literals;

// A request has at most 64 MiB, and earlier changes share it.
constexpr std::size_t kMaxParameterSize = std::size_t{60} << 20;
constexpr std::size_t kCopyDataSize = std::size_t{256} << 10;

void append_message_request(std::vector<std::string>& requests, postgres::FrontendType type,
                            std::string_view body) {
  postgres::append_message(requests.emplace_back(), type, body);
}

// The signature, the flags, an empty extension, and the start of a row of one field.
std::string format_binary_head(std::size_t field_size) {
  const auto size = boost::endian::native_to_big(static_cast<std::uint32_t>(field_size));
  return std::string("PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\0\1"sv)
      .append(reinterpret_cast<const char*>(&size), sizeof(size));
}

}  // namespace

std::set<std::size_t> select_staged_indexes(std::span<const Field> parameters) {
  std::size_t total_size = 0;
  for (const Field& field : parameters) total_size += field.bytes.size();
  if (total_size <= kMaxParameterSize) return {};
  std::vector<std::size_t> indexes(parameters.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, std::greater(),
                    [&](std::size_t index) { return parameters[index].bytes.size(); });
  auto end = indexes.begin();
  for (; total_size > kMaxParameterSize; ++end) total_size -= parameters[*end].bytes.size();
  return {indexes.begin(), end};
}

std::string format_staging_table(std::size_t parameter_index) {
  return fmt::format("pg_temp.holdfast_parameter_{}", parameter_index);
}

void append_staging_requests(std::vector<std::string>& requests, std::size_t parameter_index,
                             const std::string& type_name, const Field& field) {
  using enum postgres::FrontendType;
  const bool is_binary = field.kind == Field::Kind::kBinary;
  postgres::append_query(
      requests.emplace_back(),
      fmt::format("CREATE TABLE {0} (value {1}); COPY {0} FROM STDIN (FORMAT {2})",
                  format_staging_table(parameter_index), type_name, is_binary ? "binary" : "text"));
  if (is_binary)
    append_message_request(requests, kCopyData, format_binary_head(field.bytes.size()));
  for (std::size_t offset = 0; offset < field.bytes.size(); offset += kCopyDataSize) {
    const std::string_view piece = field.bytes.substr(offset, kCopyDataSize);
    append_message_request(
        requests, kCopyData,
        is_binary
            ? std::string(piece)
            : absl::StrReplaceAll({piece.data(), piece.size()},
                                  {{"\\", "\\\\"}, {"\n", "\\n"}, {"\r", "\\r"}, {"\t", "\\t"}}));
  }
  append_message_request(requests, kCopyData, is_binary ? "\xff\xff" : "\n");
  append_message_request(requests, kCopyDone, {});
}

}  // namespace holdfast::subscriber
