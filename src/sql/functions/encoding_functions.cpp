// Digests, binary-to-text encodings, quoting and format().
#include <openssl/evp.h>

#include <boost/crc.hpp>
#include "common/check.h"
#include "sql/functions/builtin_functions.h"
#include "sql/parser/sql_text.h"
#include "sql/types/ascii.h"
#include "sql/types/bytea.h"
#include "sql/types/type_info.h"
#include "sql/types/utf8.h"
#include "sql/types/value_errors.h"
#include "sql/types/value_hash.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

using enum TypeId;
using std::string_view;

constexpr std::size_t kBase64BytesPerLine = 57;

const unsigned char* get_bytes(string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}
unsigned char* get_buffer(std::string& text) {
  return reinterpret_cast<unsigned char*>(text.data());
}

std::string compute_digest(string_view bytes, const EVP_MD* algorithm) {
  std::string digest(EVP_MD_get_size(algorithm), '\0');
  HOLDFAST_CHECK(
      EVP_Digest(bytes.data(), bytes.size(), get_buffer(digest), nullptr, algorithm, nullptr) == 1);
  return digest;
}

[[noreturn]] void throw_unrecognized_format(string_view format) {
  throw_formatted_error(sqlstate::kInvalidParameterValue, "unrecognized encoding: {}",
                        quote_input(format));
}

std::string encode_bytes(string_view bytes, string_view format) {
  std::string text;
  if (ascii::equals_ignoring_case(format, "hex")) {
    ascii::append_hex(text, bytes);
  } else if (ascii::equals_ignoring_case(format, "escape")) {
    append_octal_escapes(text, bytes);
  } else if (ascii::equals_ignoring_case(format, "base64")) {
    std::string line(2 * kBase64BytesPerLine, '\0');
    for (std::size_t offset = 0; offset < bytes.size(); offset += kBase64BytesPerLine) {
      const string_view part = bytes.substr(offset, kBase64BytesPerLine);
      text.append(
          line, 0,
          EVP_EncodeBlock(get_buffer(line), get_bytes(part), static_cast<int>(part.size())));
      if (part.size() == kBase64BytesPerLine) text.push_back('\n');
    }
  } else {
    throw_unrecognized_format(format);
  }
  return text;
}

std::string decode_bytes(string_view text, string_view format) {
  if (ascii::equals_ignoring_case(format, "hex")) return decode_hex(text);
  if (ascii::equals_ignoring_case(format, "escape")) return decode_octal_escapes(text);
  if (!ascii::equals_ignoring_case(format, "base64")) throw_unrecognized_format(format);
  std::string digits(text);
  std::erase_if(digits, ascii::is_space);
  std::string bytes(digits.size(), '\0');
  const int size =
      EVP_DecodeBlock(get_buffer(bytes), get_bytes(digits), static_cast<int>(digits.size()));
  const std::size_t padding_size = digits.size() - std::min(digits.find('='), digits.size());
  if (size < 0 || padding_size > 2) {
    throw_formatted_error(sqlstate::kInvalidParameterValue, "invalid base64 data {}",
                          quote_input(text));
  }
  bytes.resize(size - padding_size);
  return bytes;
}

string_view convert_encoding(string_view bytes, string_view encoding) {
  if (!ascii::equals_ignoring_case(encoding, "utf8") &&
      !ascii::equals_ignoring_case(encoding, "utf-8")) {
    throw_unsupported(fmt::format("encoding {}", quote_input(encoding)));
  }
  validate_utf8(bytes);
  return bytes;
}

// The result has the same value whether or not backslashes are escapes in ordinary literals.
std::string quote_string(string_view text) {
  std::string escaped;
  for (const char character : text) escaped.append(character == '\\' ? 2 : 1, character);
  return (escaped.size() > text.size() ? "E" : "") + format_string_literal(escaped);
}

// `specifier` is 's', 'I' or 'L'.
std::string format_specifier(char specifier, Arguments arguments, std::size_t index,
                             const CallContext& context) {
  if (index == 0 || index >= arguments.size()) {
    throw_formatted_error(sqlstate::kInvalidParameterValue, "format() has no argument {}", index);
  }
  if (arguments[index].is_null()) {
    if (specifier != 'I') return specifier == 'L' ? "NULL" : "";
    throw_sql_error(sqlstate::kNullValueNotAllowed,
                    "null values cannot be formatted as an SQL identifier");
  }
  std::string text = format_argument(arguments, index, context);
  if (specifier == 's') return text;
  return specifier == 'I' ? format_identifier(text) : quote_string(text);
}

// A specifier is %[position$][-][width]type.
Value format_string(Arguments arguments, const CallContext& context) {
  if (arguments[0].is_null()) return {};
  std::string result;
  std::size_t index = 0;
  for (string_view format = arguments[0].get_string();;) {
    result.append(ascii::consume_while(format, [](char character) { return character != '%'; }));
    if (!ascii::consume_character(format, '%')) return Value::from_string(result);
    if (ascii::consume_character(format, '%')) {
      result.push_back('%');
      continue;
    }
    const auto read_number = [&] {
      return ascii::parse_number<std::size_t>(ascii::consume_digits(format)).value_or(0);
    };
    std::size_t width = read_number();
    std::optional<std::size_t> position;
    if (ascii::consume_character(format, '$')) position = std::exchange(width, 0);
    bool is_left_aligned =
        width == 0 && !ascii::consume_while(format, [](char next) { return next == '-'; }).empty();
    if (width == 0 && ascii::consume_character(format, '*')) {
      const std::size_t width_position = read_number();
      index = ascii::consume_character(format, '$') ? width_position : index + 1;
      const std::string text = format_specifier('s', arguments, index, context);
      const std::int64_t signed_width =
          arguments[index].is_null() ? 0 : parse_text_value(kInt4, text, {}).get_integer();
      is_left_aligned |= signed_width < 0;
      width = std::abs(signed_width);
    } else if (width == 0) {
      width = read_number();
    }
    index = position.value_or(index + 1);
    if (format.find_first_of("sIL") != 0) {
      throw_formatted_error(sqlstate::kInvalidParameterValue,
                            "unrecognized format() type specifier {}",
                            quote_input(get_character_prefix(format, 1)));
    }
    const std::string text = format_specifier(format.front(), arguments, index, context);
    format.remove_prefix(1);
    check_value_size(width);
    const std::string padding(width - std::min(width, count_characters(text)), ' ');
    check_value_size(result.append(is_left_aligned ? text + padding : padding + text).size());
  }
}

template <std::uint32_t kPolynomial>
std::int64_t compute_crc(string_view bytes) {
  return static_cast<std::int64_t>(
      boost::crc<32, kPolynomial, UINT32_MAX, UINT32_MAX, true, true>(bytes.data(), bytes.size()));
}

Value hash_argument(Arguments arguments, const CallContext& context) {
  const bool has_seed = arguments.size() > 1;
  const auto hash = static_cast<std::int64_t>(compute_portable_hash(
      context.argument_types[0], arguments[0], has_seed ? arguments[1].get_integer() : 0));
  return Value::from_integer(has_seed ? hash : static_cast<std::int32_t>(hash));
}

std::string format_binary_value(const Value& value, const CallContext& context) {
  std::string bytes;
  append_binary_value(bytes, context.argument_types[0], value);
  return bytes;
}

std::int64_t convert_bytes_to_integer(string_view bytes, const CallContext& context) {
  const auto size = static_cast<std::size_t>(get_type_info(context.result_type).length);
  if (bytes.size() > size) throw_out_of_range(context.result_type);
  return parse_binary_value(context.result_type,
                            std::string(size - bytes.size(), '\0').append(bytes))
      .get_integer();
}

void add_hash_functions(FunctionBuilder& builder) {
  using enum TypeId;
  builder.add_function("crc32", {kBytea}, kInt8, call_adapted<compute_crc<0x04C11DB7>>);
  builder.add_function("crc32c", {kBytea}, kInt8, call_adapted<compute_crc<0x1EDC6F41>>);
  const auto add_hashes = [&](string_view name, string_view extended_name, TypeId type) {
    builder.add_function(name, {type}, kInt4, hash_argument);
    builder.add_function(extended_name, {type, kInt8}, kInt8, hash_argument);
  };
  add_hashes("hashtext", "hashtextextended", kText);
  add_hashes("hashint4", "hashint4extended", kInt4);
  add_hashes("hashint8", "hashint8extended", kInt8);
  add_hashes("uuid_hash", "uuid_hash_extended", kUuid);
}

void add_binary_conversions(FunctionBuilder& builder) {
  using enum TypeId;
  for (const auto& [name, type] : {std::pair<string_view, TypeId>{"int2send", kInt2},
                                   {"int4send", kInt4},
                                   {"int8send", kInt8},
                                   {"float4send", kFloat4},
                                   {"float8send", kFloat8},
                                   {"textsend", kText},
                                   {"uuid_send", kUuid},
                                   {"timestamptz_send", kTimestampTz}}) {
    builder.add_function(name, {type}, kBytea, call_adapted<format_binary_value>);
    if (!is_integer_type(type)) continue;
    builder.add_cast(type, kBytea, CastContext::kExplicit, call_adapted<format_binary_value>);
    builder.add_cast(kBytea, type, CastContext::kExplicit, call_adapted<convert_bytes_to_integer>);
  }
}

}  // namespace

void add_encoding_functions(FunctionBuilder& builder) {
  for (const TypeId type : {kText, kBytea}) {
    builder.add_function("md5", {type}, kText, [](string_view bytes) {
      return encode_bytes(compute_digest(bytes, EVP_md5()), "hex");
    });
  }
  add_hash_functions(builder);
  add_binary_conversions(builder);
  builder.add_function("sha224", {kBytea}, kBytea,
                       [](string_view bytes) { return compute_digest(bytes, EVP_sha224()); });
  builder.add_function("sha384", {kBytea}, kBytea,
                       [](string_view bytes) { return compute_digest(bytes, EVP_sha384()); });
  builder.add_function("sha512", {kBytea}, kBytea,
                       [](string_view bytes) { return compute_digest(bytes, EVP_sha512()); });
  builder.add_function("sha256", {kBytea}, kBytea,
                       [](string_view bytes) { return compute_digest(bytes, EVP_sha256()); });
  builder.add_function("encode", {kBytea, kText}, kText, call_adapted<encode_bytes>);
  builder.add_function("decode", {kText, kText}, kBytea, call_adapted<decode_bytes>);
  builder.add_function("convert_to", {kText, kName}, kBytea, call_adapted<convert_encoding>);
  builder.add_function("convert_from", {kBytea, kName}, kText, call_adapted<convert_encoding>);
  builder.add_function("to_hex", {kInt4}, kText, [](std::int64_t number) {
    return fmt::format("{:x}", static_cast<std::uint32_t>(number));
  });
  builder.add_function("to_hex", {kInt8}, kText, [](std::int64_t number) {
    return fmt::format("{:x}", static_cast<std::uint64_t>(number));
  });
  builder.add_function("quote_ident", {kText}, kText, call_adapted<format_identifier>);
  const auto quote_argument = [](Arguments arguments, const CallContext& context) {
    return Value::from_string(arguments[0].is_null()
                                  ? "NULL"
                                  : quote_string(cast_argument_to_text(arguments, 0, context)));
  };
  for (const TypeId type : {kText, kAny}) {
    const Volatility volatility = type == kText ? Volatility::kImmutable : Volatility::kStable;
    builder.add_function("quote_literal", {type}, kText, quote_argument, volatility);
    builder.add_function("quote_nullable", {type}, kText, quote_argument, volatility).is_strict =
        false;
  }
  builder.add_function("format", {kText}, kText, format_string);
  builder.add_variadic_function("format", {kText, kAny}, kText, format_string, Volatility::kStable);
}

}  // namespace holdfast::sql
