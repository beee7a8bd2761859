#include "sql/types/search_order.h"

#include <array>
#include <cstdint>

#include "sql/types/binary_io.h"

namespace holdfast::sql {
namespace {

// PostgreSQL first compares the sizes of its own representations.
constexpr std::size_t kWordEntrySize = 4;
constexpr int kWeightShift = 14;
constexpr std::uint8_t kLexemeTag = 1;
constexpr std::uint8_t kNotOperator = 1;
constexpr std::uint8_t kPhraseOperator = 4;

void append_descending(std::string& key, std::uint32_t number, int byte_count) {
  append_big_endian(key, ~number, byte_count);
}

// The table is that of the reflected CRC-32, but the register shifts to the left.
std::uint32_t compute_lexeme_checksum(std::string_view lexeme) {
  static constexpr auto kTable = [] {
    std::array<std::uint32_t, 256> table{};
    for (std::uint32_t index = 0; index < table.size(); ++index) {
      std::uint32_t remainder = index;
      for (int bit = 0; bit < 8; ++bit) remainder = remainder >> 1 ^ (remainder & 1) * 0xEDB88320;
      table[index] = remainder;
    }
    return table;
  }();
  std::uint32_t checksum = UINT32_MAX;
  for (const char byte : lexeme)
    checksum = kTable[checksum >> 24 ^ static_cast<std::uint8_t>(byte)] ^ checksum << 8;
  return ~checksum;
}

std::string make_document_key(BinaryInput& input) {
  const auto lexeme_count = input.read_number<std::uint32_t>();
  std::size_t data_size = 0;
  std::string entries;
  for (std::uint32_t index = 0; index < lexeme_count; ++index) {
    const std::string_view lexeme = input.read_terminated_text();
    const std::size_t position_count = input.read_number<std::uint16_t>();
    data_size += lexeme.size();
    if (position_count > 0) data_size += data_size % 2 + 2 * (position_count + 1);
    append_descending(entries, position_count > 0 ? 1 : 0, 1);
    entries.append(lexeme).push_back('\0');
    append_descending(entries, position_count, 2);
    for (std::size_t position = 0; position < position_count; ++position) {
      const std::uint32_t bits = input.read_number<std::uint16_t>();
      append_descending(entries, bits << 2 | bits >> kWeightShift, 2);
    }
  }
  std::string key;
  append_big_endian(key, static_cast<std::int64_t>(lexeme_count * kWordEntrySize + data_size), 4);
  append_big_endian(key, lexeme_count, 4);
  return key + entries;
}

// Returns the total size of the node's lexemes, each with a terminator.
std::int64_t append_query_node(std::string& key, BinaryInput& input) {
  const auto tag = input.read_number<std::uint8_t>();
  append_descending(key, tag, 1);
  if (tag == kLexemeTag) {
    input.read_number<std::uint16_t>();  // The weights and the prefix mark.
    const std::string_view lexeme = input.read_terminated_text();
    append_descending(key, compute_lexeme_checksum(lexeme) ^ 0x80000000, 4);  // It is signed.
    key.append(lexeme).push_back('\0');
    return std::ssize(lexeme) + 1;
  }
  const auto operation = input.read_number<std::uint8_t>();
  const std::uint32_t distance =
      operation == kPhraseOperator ? input.read_number<std::uint16_t>() : 0;
  append_descending(key, operation, 1);
  std::int64_t size = append_query_node(key, input);
  if (operation != kNotOperator) size += append_query_node(key, input);
  append_descending(key, distance, 2);
  return size;
}

std::string make_query_key(BinaryInput& input) {
  const auto node_count = input.read_number<std::uint32_t>();
  std::string key;
  std::string nodes;
  append_big_endian(key, node_count, 4);
  if (node_count > 0) append_big_endian(key, append_query_node(nodes, input), 4);
  return key + nodes;
}

}  // namespace

std::string make_search_sort_key(TypeId type, std::string_view bytes) {
  BinaryInput input(type, bytes);
  return type == TypeId::kTsVector ? make_document_key(input) : make_query_key(input).append(bytes);
}

}  // namespace holdfast::sql
