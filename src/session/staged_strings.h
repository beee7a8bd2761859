#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "common/encoding.h"
#include "common/large_strings.h"

namespace holdfast {

// Whether the fields of an aggregate are compared with the staged strings.
template <typename T>
inline constexpr bool kHasLargeStrings = false;

// Large strings that are mirrored in fragments, before a step stores them in the session. A change
// of another part then refers to a staged string instead of repeating it, and so removes it. A
// string that was not staged is sent whole, so staging never affects the mirrored values.
//
// It has the interface of the containers in mirrored.h, and must follow the parts that refer to it.
class StagedStrings {
 public:
  void start_string(std::size_t size);
  void append_fragment(std::string_view bytes);
  // The existing strings are removed at the end of the next change.
  void expire_strings() {
    if (strings_.empty()) return;
    first_valid_id_ = strings_.rbegin()->first + 1;
    is_changed_ = true;
  }
  [[nodiscard]] std::size_t get_memory_size() const;
  // Returns the total number of bytes that references have saved in the encodings.
  [[nodiscard]] std::size_t get_referenced_size() const { return referenced_size_; }

  // Returns false, and appends nothing, unless `value` starts with a string that followers have.
  bool append_reference(std::string& output, std::string_view value);
  // Returns false, and reads nothing, unless a reference follows.
  bool read_reference(Decoder& decoder, std::string& value);

  // Like append_encoded() and Decoder::read_into(), and with the same encoding for short strings.
  template <typename T>
  void append_value(std::string& output, const T& value) {
    if constexpr (std::is_same_v<T, std::string>) {
      if (!needs_fragments(value.size()) || !append_reference(output, value))
        append_encoded(output, value);
    } else if constexpr (kHasLargeStrings<T>) {
      boost::pfr::for_each_field(value, [&](const auto& field) { append_value(output, field); });
    } else {
      append_encoded(output, value);
    }
  }
  template <typename T>
  void read_into(Decoder& decoder, T& value) {
    if constexpr (std::is_same_v<T, std::string>) {
      if (strings_.empty() || !read_reference(decoder, value)) decoder.read_into(value);
    } else if constexpr (kHasLargeStrings<T>) {
      boost::pfr::for_each_field(value, [&](auto& field) { read_into(decoder, field); });
    } else {
      decoder.read_into(value);
    }
  }

  [[nodiscard]] bool is_empty() const { return strings_.empty(); }
  [[nodiscard]] bool is_changed() const { return is_changed_; }
  void append_changes(std::string& output);
  void append_image(std::string& output) const;
  void apply_changes(Decoder& decoder);

 private:
  struct String {
    std::size_t final_size = 0;
    std::size_t sent_size = 0;
    std::string bytes;
  };

  String& open_string(std::uint64_t id, std::size_t final_size);
  void erase_expired_strings();

  std::map<std::uint64_t, String> strings_;
  std::uint64_t first_valid_id_ = 0;
  std::size_t referenced_size_ = 0;
  bool is_changed_ = false;
};

}  // namespace holdfast
