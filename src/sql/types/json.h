#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

// json and jsonb values are both text: json as it was written, jsonb in the normalized form that
// PostgreSQL prints. Operators navigate the text in place, without building a tree.
namespace holdfast::sql {

// A more deeply nested document is refused with 54001.
inline constexpr int kMaxJsonDepth = 256;

// In jsonb's sort order.
enum class JsonKind : std::uint8_t { kNull, kString, kNumber, kBoolean, kArray, kObject };

// Throws 22P02 unless `text` is one JSON document.
void validate_json(std::string_view text);
// Validates `text`, sorts and deduplicates keys, and normalizes spaces, numbers and escapes.
std::string normalize_jsonb(std::string_view text);

// The functions below require valid JSON without leading and trailing spaces.

JsonKind get_json_kind(std::string_view json);
inline bool is_json_container(std::string_view json) {
  return get_json_kind(json) >= JsonKind::kArray;
}
// Removes the quotes and resolves the escapes.
std::string decode_json_string(std::string_view json);
void append_json_string(std::string& output, std::string_view text);
std::int64_t count_json_members(std::string_view container);
// Removes and returns the next bracket, brace, key or scalar of the rest of a document.
std::string_view read_json_token(std::string_view& json);
// Returns the member count of each container in `json`, in the order in which they open.
std::vector<std::uint32_t> count_nested_json_members(std::string_view json);

struct JsonMember {
  std::string_view key;  // A JSON string, or empty for an array element.
  std::string_view value;
};

// Iterates over the members of an array or an object.
class JsonIterator {
 public:
  explicit JsonIterator(std::string_view container)
      : input_(container.substr(1)), is_object_(container.front() == '{') {}

  std::optional<JsonMember> read_next();

 private:
  std::string_view read_value();

  std::string_view input_;
  bool is_object_;
};

// Appends an array or an object to `output`. The caller appends each value after beginning it.
class JsonWriter {
 public:
  JsonWriter(std::string& output, JsonKind kind, std::string_view member_separator = ", ",
             std::string_view key_separator = ": ");

  void begin_element();
  void begin_field(std::string_view key);
  // Begins an element, or a field with the key of `member`.
  void begin_member(const JsonMember& member);
  void append_member(const JsonMember& member);
  void finish_container();

 private:
  std::string& output_;
  JsonKind kind_;
  std::string_view member_separator_;
  std::string_view key_separator_;
  bool is_empty_ = true;
};

}  // namespace holdfast::sql
