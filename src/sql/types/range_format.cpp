// The wire formats of ranges and multiranges.

#include <optional>

#include "sql/types/ascii.h"
#include "sql/types/range.h"
#include "sql/types/type_codec.h"
#include "sql/types/value_errors.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

enum BinaryFlag : std::uint8_t {
  kEmpty = 0x01,
  kInclusiveLower = 0x02,
  kInclusiveUpper = 0x04,
  kUnboundedLower = 0x08,
  kUnboundedUpper = 0x10,
};

class RangeParser {
 public:
  RangeParser(TypeId type, std::string_view text, const FormatSettings& settings)
      : type_(*find_range_type(type)),
        is_multirange_(type == type_.multirange_type),
        text_(text),
        input_(text),
        settings_(settings) {}

  Value parse_value() {
    const RangeSet ranges = is_multirange_ ? parse_multirange() : parse_range();
    require_syntax(ascii::trim_spaces(input_).empty(), "Junk after the end of the value.");
    return encode_ranges(ranges);
  }

 private:
  void require_syntax(bool is_valid, std::string_view detail) const {
    if (is_valid) return;
    throw SqlException(
        {.sqlstate = sqlstate::kInvalidTextRepresentation,
         .message = fmt::format("malformed {} literal: {}", is_multirange_ ? "multirange" : "range",
                                quote_input(text_)),
         .detail = std::string(detail)});
  }

  bool consume_token(char token) {
    ascii::skip_spaces(input_);
    return ascii::consume_character(input_, token);
  }

  RangeSet parse_multirange() {
    require_syntax(consume_token('{'), "Missing left brace.");
    RangeSet ranges;
    if (consume_token('}')) return ranges;
    std::size_t size = 0;
    do {
      for (Range& range : parse_range()) {
        size +=
            sizeof(Range) + range.lower.value.get_heap_size() + range.upper.value.get_heap_size();
        ranges.push_back(std::move(range));
      }
      check_value_size(size);
    } while (consume_token(','));
    require_syntax(consume_token('}'), "Expected comma or end of multirange.");
    return normalize_ranges(std::move(ranges));
  }

  RangeSet parse_range() {
    constexpr std::string_view kEmptyWord = "empty";
    ascii::skip_spaces(input_);
    if (ascii::equals_ignoring_case(input_.substr(0, kEmptyWord.size()), kEmptyWord)) {
      input_.remove_prefix(kEmptyWord.size());
      return {};
    }
    Range range;
    range.lower.is_inclusive = consume_token('[');
    require_syntax(range.lower.is_inclusive || consume_token('('),
                   "Missing left parenthesis or bracket.");
    const std::optional<std::string> lower_text = read_bound();
    require_syntax(consume_token(','), "Missing comma after lower bound.");
    const std::optional<std::string> upper_text = read_bound();
    range.upper.is_inclusive = consume_token(']');
    require_syntax(range.upper.is_inclusive || consume_token(')'), "Too many commas.");
    if (lower_text) range.lower.value = parse_text_value(type_.subtype, *lower_text, settings_);
    if (upper_text) range.upper.value = parse_text_value(type_.subtype, *upper_text, settings_);
    return make_range(type_.subtype, std::move(range));
  }

  std::optional<std::string> read_bound() {
    const auto is_at_delimiter = [&] { return input_.substr(0, 1).find_first_of(",)]") == 0; };
    if (is_at_delimiter()) return std::nullopt;
    std::string text;
    for (bool is_quoted = false; is_quoted || !is_at_delimiter();) {
      const bool is_escaped = ascii::consume_character(input_, '\\');
      require_syntax(!input_.empty(), "Unexpected end of input.");
      const char character = input_.front();
      input_.remove_prefix(1);
      if (is_escaped || character != '"' || (is_quoted && ascii::consume_character(input_, '"'))) {
        text += character;
      } else {
        is_quoted = !is_quoted;
      }
    }
    return text;
  }

  const RangeType& type_;
  bool is_multirange_;
  std::string_view text_;
  std::string_view input_;
  const FormatSettings& settings_;
};

Value parse_ranges(TypeId type, std::string_view text, const FormatSettings& settings) {
  return RangeParser(type, text, settings).parse_value();
}

void append_range_list(std::string& output, TypeId type, const Value& value,
                       const FormatSettings& settings) {
  // Of the characters that need quotes, the output of a subtype has only the space.
  const auto append_bound = [&](const Value& bound) {
    if (bound.is_null()) return;
    const std::string text = format_text_value(find_range_type(type)->subtype, bound, settings);
    const std::string_view quote = text.find(' ') == std::string::npos ? "" : "\"";
    output.append(quote).append(text).append(quote);
  };
  std::string_view separator;
  for (const auto& [lower, upper] : decode_ranges(value)) {
    output.append(std::exchange(separator, ",")).push_back(lower.is_inclusive ? '[' : '(');
    append_bound(lower.value);
    output += ',';
    append_bound(upper.value);
    output += upper.is_inclusive ? ']' : ')';
  }
}

void append_range_text(std::string& output, TypeId type, const Value& value,
                       const FormatSettings& settings) {
  if (value.get_string().empty()) output += "empty";
  append_range_list(output, type, value, settings);
}

void append_multirange_text(std::string& output, TypeId type, const Value& value,
                            const FormatSettings& settings) {
  output += '{';
  append_range_list(output, type, value, settings);
  output += '}';
}

Value read_sized_value(TypeId type, BinaryInput& input) {
  return parse_binary_value(type, input.read_bytes(input.read_number<std::uint32_t>()));
}

Value read_binary_range(TypeId type, BinaryInput& input) {
  const TypeId subtype = find_range_type(type)->subtype;
  const auto flags = input.read_number<std::uint8_t>();
  if ((flags & kEmpty) != 0) return encode_ranges({});
  Range range;
  range.lower.is_inclusive = (flags & kInclusiveLower) != 0;
  range.upper.is_inclusive = (flags & kInclusiveUpper) != 0;
  if ((flags & kUnboundedLower) == 0) range.lower.value = read_sized_value(subtype, input);
  if ((flags & kUnboundedUpper) == 0) range.upper.value = read_sized_value(subtype, input);
  return encode_ranges(make_range(subtype, std::move(range)));
}

Value read_binary_multirange(TypeId type, BinaryInput& input) {
  RangeSet ranges;
  for (auto count = input.read_number<std::uint32_t>(); count > 0; --count) {
    for (Range& range : decode_ranges(read_sized_value(find_range_type(type)->range_type, input))) {
      ranges.push_back(std::move(range));
    }
    check_value_size(ranges.size() * sizeof(Range));
  }
  return encode_ranges(normalize_ranges(std::move(ranges)));
}

void append_binary_range(std::string& output, TypeId type, const Value& value) {
  if (value.get_string().empty()) output += static_cast<char>(kEmpty);
  for (const auto& [lower, upper] : decode_ranges(value)) {
    output += static_cast<char>((lower.is_inclusive ? kInclusiveLower : 0) |
                                (upper.is_inclusive ? kInclusiveUpper : 0) |
                                (lower.value.is_null() ? kUnboundedLower : 0) |
                                (upper.value.is_null() ? kUnboundedUpper : 0));
    for (const Value* bound : {&lower.value, &upper.value}) {
      if (!bound->is_null())
        append_sized_binary_value(output, find_range_type(type)->subtype, *bound);
    }
  }
}

void append_binary_multirange(std::string& output, TypeId type, const Value& value) {
  const RangeSet ranges = decode_ranges(value);
  append_big_endian(output, std::ssize(ranges), 4);
  for (const Range& range : ranges) {
    append_sized_binary_value(output, find_range_type(type)->range_type, encode_ranges({range}));
  }
}

}  // namespace

const TypeCodec kRangeCodec{parse_ranges, append_range_text, read_binary_range,
                            append_binary_range};
const TypeCodec kMultirangeCodec{parse_ranges, append_multirange_text, read_binary_multirange,
                                 append_binary_multirange};

}  // namespace holdfast::sql
