#include "sql/types/json.h"

#include <algorithm>
#include <map>

#include "common/fiber.h"
#include "sql/types/ascii.h"
#include "sql/types/numeric.h"
#include "sql/types/utf8.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

// Corresponding characters: the letter after a backslash, and its meaning.
constexpr std::string_view kEscapeLetters = "\"\\bfnrt/";
constexpr std::string_view kEscapedCharacters = "\"\\\b\f\n\r\t/";

bool is_json_space(char character) {
  return character == ' ' || character == '\t' || character == '\n' || character == '\r';
}

bool is_separator(char character) {
  return character == ',' || character == ':' || is_json_space(character);
}

bool is_container_end(char character) { return character == ']' || character == '}'; }

bool is_unescaped(char character) {
  return character != '"' && character != '\\' && static_cast<std::uint8_t>(character) >= 0x20;
}

[[noreturn]] void throw_invalid_json(std::string detail) {
  throw SqlException({.sqlstate = sqlstate::kInvalidTextRepresentation,
                      .message = "invalid input syntax for type json",
                      .detail = std::move(detail)});
}

char32_t read_code_unit(std::string_view& input) {
  char32_t code_unit = 0;
  for (int index = 0; index < 4; ++index) {
    const int digit = input.empty() ? -1 : ascii::get_hex_value(input.front());
    if (digit < 0) throw_invalid_json(R"("\u" must be followed by four hexadecimal digits.)");
    code_unit = code_unit << 4 | digit;
    input.remove_prefix(1);
  }
  return code_unit;
}

// Reads what follows "\u", including the second half of a surrogate pair.
char32_t read_unicode_escape(std::string_view& input) {
  const char32_t high = read_code_unit(input);
  if (high == 0) {
    throw SqlException({.sqlstate = sqlstate::kUntranslatableCharacter,
                        .message = "unsupported Unicode escape sequence",
                        .detail = "\\u0000 cannot be converted to text."});
  }
  if (high < 0xD800 || high > 0xDFFF) return high;
  const char32_t low = ascii::consume_prefix(input, "\\u") ? read_code_unit(input) : 0;
  if (high > 0xDBFF || low < 0xDC00 || low > 0xDFFF) {
    throw_invalid_json("A Unicode high surrogate must be followed by a low surrogate.");
  }
  return 0x10000 + ((high & 0x3FF) << 10) + (low & 0x3FF);
}

// Orders keys as jsonb stores them.
struct KeyOrdering {
  bool operator()(const std::string& left, const std::string& right) const {
    return left.size() != right.size() ? left.size() < right.size() : left < right;
  }
};

// Validates a document and, given an output, appends its normalized form.
class JsonParser {
 public:
  explicit JsonParser(std::string_view text) : input_(text) {}

  void parse_document(std::string* output) {
    parse_value(output, 1);
    ascii::consume_while(input_, is_json_space);
    if (!input_.empty()) throw_expected("end of input");
  }

 private:
  [[noreturn]] void throw_expected(std::string_view expected) const {
    throw_invalid_json(fmt::format(
        "Expected {}, but found {}.", expected,
        input_.empty() ? "the end of the input" : quote_input(truncate_utf8(input_, 20))));
  }

  bool consume_token(char token) {
    ascii::consume_while(input_, is_json_space);
    return ascii::consume_character(input_, token);
  }

  void parse_value(std::string* output, int depth) {
    check_stack_depth();
    if (depth > kMaxJsonDepth) {
      throw_formatted_error(sqlstate::kStatementTooComplex,
                            "JSON nesting exceeds the maximum depth of {}", kMaxJsonDepth);
    }
    if (consume_token('[')) return parse_array(output, depth);
    if (consume_token('{')) return parse_object(output, depth);
    if (input_.starts_with('"')) {
      const std::string_view text = parse_string();
      if (output != nullptr) append_json_string(*output, decode_json_string(text));
      return;
    }
    for (const std::string_view keyword : {"null", "true", "false"}) {
      if (!ascii::consume_prefix(input_, keyword)) continue;
      if (output != nullptr) output->append(keyword);
      return;
    }
    const std::string_view number = parse_number();
    if (output == nullptr) return;
    const std::size_t offset = output->size();
    append_numeric(*output, parse_numeric(number));
    // An exponent expands a few bytes to thousands.
    check_value_size(number_size_ += output->size() - offset);
  }

  std::string_view parse_number() {
    const std::string_view start = input_;
    const auto parse_digits = [&] {
      if (ascii::consume_digits(input_).empty()) throw_expected("a JSON value");
    };
    ascii::consume_character(input_, '-');
    if (!ascii::consume_character(input_, '0')) parse_digits();
    if (ascii::consume_character(input_, '.')) parse_digits();
    if (ascii::consume_character(input_, 'e') || ascii::consume_character(input_, 'E')) {
      ascii::consume_sign(input_);
      parse_digits();
    }
    return start.substr(0, start.size() - input_.size());
  }

  // Returns the string with its quotes.
  std::string_view parse_string() {
    ascii::consume_while(input_, is_json_space);
    const std::string_view start = input_;
    if (!ascii::consume_character(input_, '"')) throw_expected("a string");
    while (true) {
      ascii::consume_while(input_, is_unescaped);
      if (ascii::consume_character(input_, '"'))
        return start.substr(0, start.size() - input_.size());
      if (!ascii::consume_character(input_, '\\')) throw_expected("a closing quote");
      if (ascii::consume_character(input_, 'u')) {
        read_code_unit(input_);
      } else if (!input_.empty() && kEscapeLetters.find(input_.front()) != std::string_view::npos) {
        input_.remove_prefix(1);
      } else {
        throw_expected("an escape sequence");
      }
    }
  }

  void parse_array(std::string* output, int depth) {
    std::optional<JsonWriter> writer;
    if (output != nullptr) writer.emplace(*output, JsonKind::kArray);
    if (!consume_token(']')) {
      do {
        if (writer) writer->begin_element();
        parse_value(output, depth + 1);
      } while (consume_token(','));
      if (!consume_token(']')) throw_expected(R"("," or "]")");
    }
    if (writer) writer->finish_container();
  }

  void parse_object(std::string* output, int depth) {
    std::map<std::string, std::string, KeyOrdering> fields;
    if (!consume_token('}')) {
      do {
        const std::string_view key = parse_string();
        if (!consume_token(':')) throw_expected("\":\"");
        // The last value of a repeated key is kept.
        parse_value(output == nullptr ? nullptr : &fields[decode_json_string(key)].erase(),
                    depth + 1);
      } while (consume_token(','));
      if (!consume_token('}')) throw_expected(R"("," or "}")");
    }
    if (output == nullptr) return;
    JsonWriter writer(*output, JsonKind::kObject);
    for (const auto& [key, value] : fields) {
      writer.begin_field(key);
      output->append(value);
    }
    writer.finish_container();
  }

  std::string_view input_;
  std::size_t number_size_ = 0;
};

// Returns the index after the string whose opening quote is at `index`.
std::size_t find_string_end(std::string_view json, std::size_t index) {
  for (++index; json[index] != '"'; ++index) {
    if (json[index] == '\\') ++index;
  }
  return index + 1;
}

// Returns the size of the array or object with which `json` starts.
std::size_t find_container_end(std::string_view json) {
  constexpr char kBracketToBrace = '{' ^ '[';
  std::size_t size = 0;
  int depth = 0;
  do {
    const int brace = json[size] | kBracketToBrace;
    depth += static_cast<int>(brace == '{') - static_cast<int>(brace == '}');
    size = json[size] == '"' ? find_string_end(json, size) : size + 1;
  } while (depth > 0);
  return size;
}

}  // namespace

void validate_json(std::string_view text) { JsonParser(text).parse_document(nullptr); }

std::string normalize_jsonb(std::string_view text) {
  std::string output;
  JsonParser(text).parse_document(&output);
  return output;
}

JsonKind get_json_kind(std::string_view json) {
  switch (json.front()) {
    case '{':
      return JsonKind::kObject;
    case '[':
      return JsonKind::kArray;
    case '"':
      return JsonKind::kString;
    case 'n':
      return JsonKind::kNull;
    case 't':
    case 'f':
      return JsonKind::kBoolean;
    default:
      return JsonKind::kNumber;
  }
}

std::string decode_json_string(std::string_view json) {
  std::string_view input = json.substr(1);
  std::string text;
  while (true) {
    text.append(ascii::consume_while(input, is_unescaped));
    if (!ascii::consume_character(input, '\\')) return text;
    if (ascii::consume_character(input, 'u')) {
      append_code_point(text, read_unicode_escape(input));
    } else {
      text.push_back(kEscapedCharacters[kEscapeLetters.find(input.front())]);
      input.remove_prefix(1);
    }
  }
}

void append_json_string(std::string& output, std::string_view text) {
  output.push_back('"');
  while (true) {
    output.append(ascii::consume_while(text, is_unescaped));
    if (text.empty()) break;
    output.push_back('\\');
    const std::size_t index = kEscapedCharacters.find(text.front());
    if (index == std::string_view::npos) {
      ascii::append_hex(output.append("u00"), text.substr(0, 1));
    } else {
      output.push_back(kEscapeLetters[index]);
    }
    text.remove_prefix(1);
  }
  output.push_back('"');
}

std::int64_t count_json_members(std::string_view container) {
  std::int64_t member_count = 0;
  for (JsonIterator iterator(container); iterator.read_next();) ++member_count;
  return member_count;
}

std::string_view read_json_token(std::string_view& json) {
  ascii::consume_while(json, is_separator);
  if (get_json_kind(json) != JsonKind::kString && !is_json_container(json) &&
      !is_container_end(json.front())) {
    return ascii::consume_while(
        json, [](char next) { return !is_separator(next) && !is_container_end(next); });
  }
  const std::string_view token = json.substr(0, json.front() == '"' ? find_string_end(json, 0) : 1);
  json.remove_prefix(token.size());
  return token;
}

std::vector<std::uint32_t> count_nested_json_members(std::string_view json) {
  std::vector<std::uint32_t> counts;
  std::vector<std::size_t> open_indexes;
  while (!json.empty()) {
    const std::string_view token = read_json_token(json);
    if (is_container_end(token.front())) {
      if (token.front() == '}') counts[open_indexes.back()] /= 2;  // Keys were counted too.
      open_indexes.pop_back();
      continue;
    }
    if (!open_indexes.empty()) ++counts[open_indexes.back()];
    if (!is_json_container(token)) continue;
    open_indexes.push_back(counts.size());
    counts.push_back(0);
  }
  return counts;
}

std::optional<JsonMember> JsonIterator::read_next() {
  JsonMember member{.value = read_value()};
  if (member.value.empty()) return std::nullopt;
  if (is_object_) member.key = std::exchange(member.value, read_value());
  return member;
}

// Returns the next key or value, or an empty view at the end of the container.
std::string_view JsonIterator::read_value() {
  ascii::consume_while(input_, is_separator);
  std::size_t size = 0;
  if (input_[0] == '"') {
    size = find_string_end(input_, 0);
  } else if (input_[0] == '[' || input_[0] == '{') {
    size = find_container_end(input_);
  } else {
    while (!is_container_end(input_[size]) && !is_separator(input_[size])) ++size;
  }
  const std::string_view value = input_.substr(0, size);
  input_.remove_prefix(size);
  return value;
}

JsonWriter::JsonWriter(std::string& output, JsonKind kind, std::string_view member_separator,
                       std::string_view key_separator)
    : output_(output),
      kind_(kind),
      member_separator_(member_separator),
      key_separator_(key_separator) {
  output_.push_back(kind_ == JsonKind::kObject ? '{' : '[');
}

void JsonWriter::begin_element() {
  check_value_size(output_.size());
  if (!std::exchange(is_empty_, false)) output_.append(member_separator_);
}

void JsonWriter::begin_field(std::string_view key) {
  begin_element();
  append_json_string(output_, key);
  output_.append(key_separator_);
}

void JsonWriter::begin_member(const JsonMember& member) {
  begin_element();
  if (kind_ == JsonKind::kObject) output_.append(member.key).append(key_separator_);
}

void JsonWriter::append_member(const JsonMember& member) {
  begin_member(member);
  output_.append(member.value);
}

void JsonWriter::finish_container() { output_.push_back(kind_ == JsonKind::kObject ? '}' : ']'); }

}  // namespace holdfast::sql
