#include "sql/copy/copy_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <charconv>
#include <cstring>

#include "common/large_strings.h"
#include "common/sql_error.h"
#include "sql/types/utf8.h"

namespace holdfast::sql {
namespace {

using Format = ast::CopyOptions::Format;

constexpr std::string_view kEndMarker = "\\.";
// Bounds the memory of the fields of one line. No table has this many columns.
constexpr std::size_t kMaxFieldCount = 2048;

[[noreturn]] void throw_format_error(std::string message, std::string detail = "",
                                     std::string hint = "") {
  throw SqlException({.sqlstate = sqlstate::kBadCopyFileFormat,
                      .message = std::move(message),
                      .detail = std::move(detail),
                      .hint = std::move(hint)});
}

std::string_view get_line_ending_name(std::string_view ending) {
  if (ending.size() == 2) return "CRLF";
  return ending == "\n" ? "LF" : "CR";
}

// Returns the first index from `index` of a byte that satisfies `predicate`, or one that is at
// least text.size(). `predicate` takes a byte or a vector of bytes.
template <typename Predicate>
std::size_t find_byte(std::string_view text, std::size_t index, const Predicate& predicate) {
  static_assert(std::endian::native == std::endian::little);
  using ByteVector = char __attribute__((vector_size(8)));
  for (; index + sizeof(ByteVector) <= text.size(); index += sizeof(ByteVector)) {
    ByteVector bytes;
    std::memcpy(&bytes, text.data() + index, sizeof(bytes));
    const auto matches = std::bit_cast<std::uint64_t>(predicate(bytes));
    if (matches != 0) return index + std::countr_zero(matches) / 8;
  }
  while (index < text.size() && !predicate(text[index])) ++index;
  return index;
}

// Removes a big-endian integer from the front of `input`, unless that is too short.
template <typename Integer>
std::optional<Integer> read_integer(std::string_view& input) {
  if (input.size() < sizeof(Integer)) return std::nullopt;
  const auto value =
      boost::endian::endian_load<Integer, sizeof(Integer), boost::endian::order::big>(
          reinterpret_cast<const unsigned char*>(input.data()));
  input.remove_prefix(sizeof(Integer));
  return value;
}

// Removes at most `max_digit_count` digits from the front of `text`, if it starts with one.
std::optional<char> read_character_code(std::string_view& text, std::size_t max_digit_count,
                                        int base) {
  const std::string_view digits = text.substr(0, max_digit_count);
  unsigned code = 0;
  const auto [end, error] =
      std::from_chars(digits.data(), digits.data() + digits.size(), code, base);
  if (error != std::errc{}) return std::nullopt;
  text.remove_prefix(static_cast<std::size_t>(end - digits.data()));
  return static_cast<char>(code);
}

// Removes an escape sequence from the non-empty `text`, which starts after the backslash.
char read_escape_sequence(std::string_view& text) {
  if (const std::optional<char> code = read_character_code(text, 3, 8)) return *code;
  const char character = text.front();
  text.remove_prefix(1);
  if (character == 'x') return read_character_code(text, 2, 16).value_or('x');
  if (character == '.') throw_format_error("end-of-copy marker corrupt");
  constexpr std::string_view kLetters = "bfnrtv";
  constexpr std::string_view kControlCharacters = "\b\f\n\r\t\v";
  const std::size_t index = kLetters.find(character);
  return index == std::string_view::npos ? character : kControlCharacters[index];
}

}  // namespace

CopyReader::CopyReader(const ast::CopyOptions& options, CopyReaderState& state,
                       std::string_view data, bool is_last, std::function<void()> check_interrupts)
    : options_(options),
      state_(state),
      is_last_(is_last),
      check_interrupts_(std::move(check_interrupts)),
      joined_input_(std::exchange(state.incomplete_row, {})),
      input_(joined_input_.empty() ? data : joined_input_.append(data)) {}

inline void CopyReader::count_step(std::size_t size) const {
  constexpr std::size_t kStepCountPerCheck = 4096;
  if (size > kStepCountPerCheck && ++step_count_ % kStepCountPerCheck == 0) [[unlikely]]
    check_interrupts_();
}

bool CopyReader::read_row() {
  line_ = {};
  fields_.clear();
  if (options_.format == Format::kBinary ? read_binary_row() : read_text_row()) return true;
  if (!state_.has_end_marker) {
    check_row_text_size(input_.size());
    state_.incomplete_row = input_;
  }
  return false;
}

bool CopyReader::read_text_row() {
  if (state_.line_number == 0 && is_last_ && input_ == kByteOrderMark) input_ = {};
  if (state_.has_end_marker || input_.empty()) return false;
  std::uint64_t embedded_line_count = 0;
  const std::optional<std::size_t> line_size = find_line_end(embedded_line_count);
  if (!line_size) return false;

  std::string_view line = input_.substr(0, *line_size);
  input_.remove_prefix(*line_size);
  const std::string_view ending = input_.substr(0, input_.starts_with("\r\n") ? 2 : 1);
  input_.remove_prefix(ending.size());
  // A dump ends every line with LF alone.
  const bool is_mark_data = keeps_byte_order_mark_ && ending == "\n";
  if (state_.line_number == 0 && !is_mark_data && line.starts_with(kByteOrderMark)) {
    line.remove_prefix(kByteOrderMark.size());
    has_skipped_byte_order_mark_ = true;
  }
  state_.line_number += 1 + embedded_line_count;
  state_.has_end_marker = line == kEndMarker;
  if (state_.has_end_marker) return false;

  check_row_text_size(line.size());
  if (ending != state_.line_ending) check_line_ending(ending);
  validate_utf8(line);
  line_ = line;
  if (needs_fragments(line.size())) check_interrupts_();
  unescaped_bytes_.clear();
  unescaped_bytes_.reserve(line.size());
  if (options_.format == Format::kCsv) {
    split_csv_line();
  } else {
    split_text_line();
  }
  return true;
}

std::optional<std::size_t> CopyReader::find_line_end(std::uint64_t& embedded_line_count) const {
  const bool is_csv = options_.format == Format::kCsv;
  const char quote = options_.quote;
  const char escape = is_csv ? options_.escape : '\\';
  bool is_in_quotes = false;
  const auto is_significant = [&](auto bytes) {
    return (bytes == '\n') | (bytes == '\r') | (bytes == quote) | (bytes == escape);
  };
  for (std::size_t index = 0; (index = find_byte(input_, index, is_significant)) < input_.size();
       ++index) {
    count_step(index);
    const char character = input_[index];
    if (character == '\n' || character == '\r') {
      if (is_in_quotes) {
        embedded_line_count += character == '\n' ? 1 : 0;
        continue;
      }
      // A line feed may follow in the next piece.
      if (character == '\r' && index + 1 == input_.size() && !is_last_) return std::nullopt;
      return index;
    }
    if (is_csv && character == quote) {
      is_in_quotes = !is_in_quotes;
    } else if (character == escape && (!is_csv || is_in_quotes)) {
      ++index;
    }
  }
  return is_last_ ? std::optional(input_.size()) : std::nullopt;
}

// A stray carriage return or line feed would otherwise split a row silently.
void CopyReader::check_line_ending(std::string_view ending) {
  if (state_.line_ending.empty()) state_.line_ending = ending;
  if (ending.empty() || ending == state_.line_ending) return;
  const bool is_carriage_return = ending.front() == '\r' && state_.line_ending != "\r";
  const std::string_view name = is_carriage_return ? "carriage return" : "newline";
  const bool is_csv = options_.format == Format::kCsv;
  throw_format_error(
      fmt::format("{} {} found in data", is_csv ? "unquoted" : "literal", name),
      fmt::format("This line ends with {}, but the first line ends with {}.",
                  get_line_ending_name(ending), get_line_ending_name(state_.line_ending)),
      fmt::format("Use one line ending throughout. Within a field, {}.",
                  is_csv ? "a line break needs quotes" : R"(write "\r" or "\n")"));
}

void CopyReader::split_text_line() {
  const char delimiter = options_.delimiter;
  const auto is_significant = [&](auto bytes) { return (bytes == delimiter) | (bytes == '\\'); };
  for (std::size_t start = 0; start <= line_.size() && fields_.size() < kMaxFieldCount;) {
    std::size_t end = start;
    bool has_escape = false;
    while ((end = find_byte(line_, end, is_significant)) < line_.size() &&
           line_[end] != delimiter) {
      has_escape = true;
      end += 2;
      count_step(end);
    }
    const std::string_view text = line_.substr(start, end - start);
    const bool is_null = text == options_.null_text;
    // A temporary would be copied with loads that are wider than its stores, and stall.
    CopyField& field = fields_.emplace_back();
    field.bytes = has_escape && !is_null ? unescape_text_field(text) : text;
    field.is_null = is_null;
    start = end + 1;
  }
}

std::string_view CopyReader::unescape_text_field(std::string_view text) {
  const std::size_t start = unescaped_bytes_.size();
  while (!text.empty()) {
    const char character = text.front();
    text.remove_prefix(1);
    count_step(unescaped_bytes_.size());
    if (character != '\\') {
      unescaped_bytes_ += character;
    } else if (!text.empty()) {
      unescaped_bytes_ += read_escape_sequence(text);
    }
  }
  const std::string_view field = std::string_view(unescaped_bytes_).substr(start);
  validate_utf8(field);
  return field;
}

void CopyReader::split_csv_line() {
  const char delimiter = options_.delimiter;
  const char quote = options_.quote;
  const char escape = options_.escape;
  for (std::size_t start = 0; start <= line_.size() && fields_.size() < kMaxFieldCount;) {
    std::size_t end = start;
    while (end < line_.size() && line_[end] != delimiter && line_[end] != quote) ++end;
    const std::string_view plain_text = line_.substr(start, end - start);
    if (end == line_.size() || line_[end] == delimiter) {
      fields_.push_back({plain_text, plain_text == options_.null_text});
      start = end + 1;
      continue;
    }
    const std::size_t field_start = unescaped_bytes_.size();
    unescaped_bytes_ += plain_text;
    bool is_in_quotes = false;
    for (; end < line_.size() && (is_in_quotes || line_[end] != delimiter); ++end) {
      count_step(end);
      if (is_in_quotes && line_[end] == escape && end + 1 < line_.size() &&
          (line_[end + 1] == escape || line_[end + 1] == quote)) {
        unescaped_bytes_ += line_[++end];
      } else if (line_[end] == quote) {
        is_in_quotes = !is_in_quotes;
      } else {
        unescaped_bytes_ += line_[end];
      }
    }
    if (is_in_quotes) {
      const auto later_line_count = std::ranges::count(line_.substr(start), '\n');
      throw_format_error(
          "unterminated CSV quoted field",
          fmt::format("The field starts in line {}.", state_.line_number - later_line_count));
    }
    fields_.push_back(
        {.bytes = std::string_view(unescaped_bytes_).substr(field_start), .is_quoted = true});
    start = end + 1;
  }
}

bool CopyReader::read_binary_header() {
  std::string_view input = input_;
  const std::string_view signature = input.substr(0, kCopyBinarySignature.size());
  input.remove_prefix(signature.size());
  const auto flags = read_integer<std::uint32_t>(input);
  const auto extension_size = read_integer<std::uint32_t>(input);
  if (!kCopyBinarySignature.starts_with(signature)) {
    throw_format_error("COPY file signature not recognized");
  }
  if (!extension_size || *extension_size > input.size()) {
    if (is_last_) throw_format_error("invalid COPY file header (truncated)");
    return false;
  }
  if (*flags >> 16 != 0) throw_format_error("unrecognized critical flags in COPY file header");
  input_ = input.substr(*extension_size);
  state_.has_binary_header = true;
  return true;
}

bool CopyReader::read_binary_row() {
  if (!state_.has_binary_header && !read_binary_header()) return false;
  if (input_.empty()) return false;
  if (state_.has_end_marker) throw_format_error("received copy data after EOF marker");

  std::string_view input = input_;
  const auto field_count = read_integer<std::int16_t>(input);
  if (field_count == -1) {
    state_.has_end_marker = true;
    input_ = input;
    return read_binary_row();
  }
  ++state_.line_number;
  if (field_count.value_or(0) < 0) throw_format_error("invalid row field count");
  while (field_count && std::ssize(fields_) < *field_count) {
    const auto size = read_integer<std::int32_t>(input);
    if (size.value_or(0) < -1) throw_format_error("invalid field size");
    const auto byte_count = static_cast<std::size_t>(std::max(size.value_or(0), 0));
    check_row_text_size(byte_count);
    if (!size || byte_count > input.size()) break;
    fields_.push_back({input.substr(0, byte_count), *size == -1});
    input.remove_prefix(byte_count);
  }
  if (std::ssize(fields_) != field_count) {
    if (is_last_) throw_format_error("unexpected EOF in COPY data");
    --state_.line_number;
    return false;
  }
  input_ = input;
  return true;
}

}  // namespace holdfast::sql
