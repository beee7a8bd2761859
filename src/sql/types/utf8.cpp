#include "sql/types/utf8.h"

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>

#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

bool is_continuation_byte(char byte) { return (byte & 0xC0) == 0x80; }

std::size_t get_sequence_size(char first_byte) {
  return std::max(1, std::countl_one(static_cast<std::uint8_t>(first_byte)));
}

std::size_t get_encoded_size(char32_t code_point) {
  if (code_point < 0x800) return code_point < 0x80 ? 1 : 2;
  return code_point < 0x10000 ? 3 : 4;
}

// Returns whether `text` starts with 8 bytes from 1 to 127.
bool starts_with_ascii_word(std::string_view text) {
  std::uint64_t word = 0;
  if (text.size() < sizeof(word)) return false;
  std::memcpy(&word, text.data(), sizeof(word));
  return ((word | (word - 0x01010101'01010101)) & 0x80808080'80808080) == 0;
}

bool is_valid_multibyte_sequence(std::string_view sequence) {
  const std::size_t size = get_sequence_size(sequence.front());
  if (size < 2 || size > 4 || sequence.size() != size ||
      !std::ranges::all_of(sequence.substr(1), is_continuation_byte)) {
    return false;
  }
  const char32_t code_point = read_code_point(sequence);
  return get_encoded_size(code_point) == size && code_point <= 0x10FFFF &&
         (code_point < 0xD800 || code_point > 0xDFFF);
}

}  // namespace

void validate_utf8(std::string_view text) {
  for (std::size_t index = 0; index < text.size();) {
    if (starts_with_ascii_word(text.substr(index))) {
      index += sizeof(std::uint64_t);
      continue;
    }
    if (static_cast<std::int8_t>(text[index]) > 0) {
      ++index;
      continue;
    }
    const std::string_view sequence = text.substr(index, get_sequence_size(text[index]));
    if (!is_valid_multibyte_sequence(sequence)) {
      std::string bytes;
      for (const char byte : sequence) bytes += fmt::format(" 0x{:02x}", byte & 0xFF);
      throw_formatted_error(sqlstate::kCharacterNotInRepertoire,
                            "invalid byte sequence for encoding \"UTF8\":{}", bytes);
    }
    index += sequence.size();
  }
}

std::size_t count_characters(std::string_view text) {
  return text.size() - std::ranges::count_if(text, is_continuation_byte);
}

std::string_view get_character_prefix(std::string_view text, std::size_t character_count) {
  if (character_count >= text.size()) return text;
  std::size_t size = 0;
  for (; character_count > 0 && size < text.size(); --character_count) {
    size += get_sequence_size(text[size]);
  }
  return text.substr(0, size);
}

std::string_view truncate_utf8(std::string_view text, std::size_t max_size) {
  if (text.size() <= max_size) return text;
  while (max_size > 0 && is_continuation_byte(text[max_size])) --max_size;
  return text.substr(0, max_size);
}

char32_t read_code_point(std::string_view& text) {
  const std::size_t size = std::min(get_sequence_size(text.front()), text.size());
  char32_t code_point = text.front() & (size == 1 ? 0x7F : 0x7F >> size);
  for (std::size_t index = 1; index < size; ++index) {
    code_point = code_point << 6 | (text[index] & 0x3F);
  }
  text.remove_prefix(size);
  return code_point;
}

void append_code_point(std::string& output, char32_t code_point) {
  const std::size_t size = get_encoded_size(code_point);
  const unsigned marker = size == 1 ? 0 : 0xFF00U >> size;
  output.push_back(static_cast<char>(marker | code_point >> (6 * (size - 1))));
  for (std::size_t index = size - 1; index-- > 0;) {
    output.push_back(static_cast<char>(0x80 | (code_point >> (6 * index) & 0x3F)));
  }
}

}  // namespace holdfast::sql
