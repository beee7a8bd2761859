#pragma once

// The binary encoding of stream records, checkpoints and session protocol messages.
//
//   bool, 8-bit integer   one byte
//   unsigned integer      LEB128
//   signed integer        zigzag, then LEB128
//   enum                  its underlying integer
//   duration, time point  its tick count
//   string, string_view   byte count, then the bytes
//   array                 the elements
//   vector, map           element count, then the elements
//   optional              bool, then the value if present
//   variant               alternative index, then the value
//   pair, aggregate       the fields in declaration order
//   shared_ptr            the object, which must exist
//   Transient             nothing
//   Trailing              the value, or nothing if it is the default
//
// Field order and alternative order are therefore part of the format of every encoded type.

#include <array>
#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <cstdint>
#include <cstring>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

namespace holdfast {

// The input is truncated or is not a valid encoding.
class DecodeError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A cache inside an encoded aggregate. It is empty after decoding.
template <typename T>
struct Transient {
  mutable T value{};
};

// The last field of a top-level value. Input that was encoded without this field still decodes.
template <typename T>
struct Trailing {
  T value{};

  T* operator->() { return &value; }
  const T* operator->() const { return &value; }
  bool operator==(const Trailing&) const = default;
};

namespace encoding_detail {

template <typename T, template <typename...> class Template>
inline constexpr bool kIsInstanceOf = false;
template <template <typename...> class Template, typename... Arguments>
inline constexpr bool kIsInstanceOf<Template<Arguments...>, Template> = true;

template <typename T>
inline constexpr bool kIsArray = false;
template <typename T, std::size_t Size>
inline constexpr bool kIsArray<std::array<T, Size>> = true;

template <typename T>
inline constexpr bool kIsByteArray = false;
template <std::size_t Size>
inline constexpr bool kIsByteArray<std::array<std::uint8_t, Size>> = true;

template <typename T>
inline constexpr bool kIsString =
    std::is_same_v<T, std::string> || std::is_same_v<T, std::string_view>;

}  // namespace encoding_detail

// Appends encoded values to a string. It collects short fields in a buffer, because each call of a
// std::string function costs several times as much as encoding a field.
class Encoder {
 public:
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): only written bytes are read.
  explicit Encoder(std::string& output) : output_(output) {}

  // Must follow the last write.
  void flush_buffer() { output_.append(buffer_.data(), std::exchange(size_, 0)); }

  template <typename T>
  void write_value(const T& value) {
    using encoding_detail::kIsInstanceOf;
    if constexpr (std::is_enum_v<T>) {
      write_value(static_cast<std::underlying_type_t<T>>(value));
    } else if constexpr (std::is_integral_v<T> && sizeof(T) == 1) {
      *reserve_bytes(1) = static_cast<char>(value);
      ++size_;
    } else if constexpr (std::is_unsigned_v<T>) {
      write_varint(value);
    } else if constexpr (std::is_integral_v<T>) {
      const std::int64_t wide = value;
      write_varint((static_cast<std::uint64_t>(wide) << 1) ^
                   static_cast<std::uint64_t>(wide >> 63));
    } else if constexpr (kIsInstanceOf<T, std::chrono::duration>) {
      write_value(value.count());
    } else if constexpr (kIsInstanceOf<T, std::chrono::time_point>) {
      write_value(value.time_since_epoch());
    } else if constexpr (encoding_detail::kIsString<T>) {
      write_varint(value.size());
      write_bytes(value);
    } else if constexpr (encoding_detail::kIsByteArray<T>) {
      write_bytes({reinterpret_cast<const char*>(value.data()), value.size()});
    } else if constexpr (encoding_detail::kIsArray<T>) {
      for (const auto& element : value) write_value(element);
    } else if constexpr (kIsInstanceOf<T, std::vector> || kIsInstanceOf<T, std::map>) {
      write_varint(value.size());
      for (const auto& element : value) write_value(element);
    } else if constexpr (kIsInstanceOf<T, std::optional>) {
      write_value(value.has_value());
      if (value) write_value(*value);
    } else if constexpr (kIsInstanceOf<T, std::variant>) {
      write_varint(value.index());
      std::visit([this](const auto& alternative) { this->write_value(alternative); }, value);
    } else if constexpr (kIsInstanceOf<T, std::pair>) {
      write_value(value.first);
      write_value(value.second);
    } else if constexpr (kIsInstanceOf<T, std::shared_ptr>) {
      write_value(*value);
    } else if constexpr (kIsInstanceOf<T, Trailing>) {
      if (value.value != T{}.value) write_value(value.value);
    } else if constexpr (!std::is_empty_v<T> && !kIsInstanceOf<T, Transient>) {
      boost::pfr::for_each_field(value, [this](const auto& field) { this->write_value(field); });
    }
  }

 private:
  static constexpr std::size_t kMaxVarintSize = 10;

  char* reserve_bytes(std::size_t size) {
    if (size > buffer_.size() - size_) flush_buffer();
    return buffer_.data() + size_;
  }

  void write_varint(std::uint64_t value) {
    char* end = reserve_bytes(kMaxVarintSize);
    for (; value >= 0x80; value >>= 7) *end++ = static_cast<char>(value | 0x80);
    *end++ = static_cast<char>(value);
    size_ = end - buffer_.data();
  }

  void write_bytes(std::string_view bytes) {
    if (bytes.size() <= buffer_.size() - size_) {
      size_ += bytes.copy(buffer_.data() + size_, bytes.size());
    } else {
      flush_buffer();
      output_.append(bytes);
    }
  }

  std::string& output_;
  std::size_t size_ = 0;
  std::array<char, 256> buffer_;
};

template <typename T>
void append_encoded(std::string& output, const T& value) {
  Encoder encoder(output);
  encoder.write_value(value);
  encoder.flush_buffer();
}

inline void append_varint(std::string& output, std::uint64_t value) {
  append_encoded(output, value);
}

template <typename T>
std::string encode_value(const T& value) {
  std::string output;
  append_encoded(output, value);
  return output;
}

// Reads encoded values from the front of a byte string. Every read throws DecodeError on invalid
// input. A decoded string_view points into the input. An enum is not checked against its
// enumerators.
class Decoder {
 public:
  explicit Decoder(std::string_view input) : input_(input) {}

  [[nodiscard]] bool is_at_end() const { return input_.empty(); }
  [[nodiscard]] std::string_view get_remaining_bytes() const { return input_; }

  std::string_view read_bytes(std::uint64_t size) {
    if (size > input_.size()) throw DecodeError("input is truncated");
    const std::string_view bytes = input_.substr(0, size);
    input_.remove_prefix(size);
    return bytes;
  }

  [[gnu::always_inline]] std::uint64_t read_varint() {
    if (input_.empty() || static_cast<std::uint8_t>(input_[0]) >= 0x80) return read_long_varint();
    const auto value = static_cast<std::uint8_t>(input_[0]);
    input_.remove_prefix(1);
    return value;
  }

  [[gnu::noinline]] std::uint64_t read_long_varint() {
    std::uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const auto byte = static_cast<std::uint8_t>(read_bytes(1)[0]);
      value |= std::uint64_t{byte & 0x7FU} << shift;
      if (byte < 0x80) return value;
    }
    throw DecodeError("integer is longer than 10 bytes");
  }

  template <typename T>
  T read_value() {
    T value{};
    read_into(value);
    return value;
  }

  template <typename T>
  void read_into(T& value) {
    using encoding_detail::kIsInstanceOf;
    if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(read_value<std::underlying_type_t<T>>());
    } else if constexpr (std::is_integral_v<T> && sizeof(T) == 1) {
      value = static_cast<T>(read_bytes(1)[0]);
    } else if constexpr (std::is_unsigned_v<T>) {
      value = narrow_integer<T>(read_varint());
    } else if constexpr (std::is_integral_v<T>) {
      const std::uint64_t zigzag = read_varint();
      value = narrow_integer<T>(static_cast<std::int64_t>((zigzag >> 1) ^ (0 - (zigzag & 1))));
    } else if constexpr (kIsInstanceOf<T, std::chrono::duration>) {
      value = T{read_value<typename T::rep>()};
    } else if constexpr (kIsInstanceOf<T, std::chrono::time_point>) {
      value = T{read_value<typename T::duration>()};
    } else if constexpr (encoding_detail::kIsString<T>) {
      value = read_bytes(read_varint());
    } else if constexpr (encoding_detail::kIsByteArray<T>) {
      std::memcpy(value.data(), read_bytes(value.size()).data(), value.size());
    } else if constexpr (encoding_detail::kIsArray<T>) {
      for (auto& element : value) read_into(element);
    } else if constexpr (kIsInstanceOf<T, std::vector>) {
      value.clear();
      for (std::uint64_t count = read_element_count(); count > 0; --count) {
        value.push_back(read_value<typename T::value_type>());
      }
    } else if constexpr (kIsInstanceOf<T, std::map>) {
      value.clear();
      for (std::uint64_t count = read_element_count(); count > 0; --count) {
        read_into(value[read_value<typename T::key_type>()]);
      }
    } else if constexpr (kIsInstanceOf<T, std::optional>) {
      value.reset();
      if (read_value<bool>()) value = read_value<typename T::value_type>();
    } else if constexpr (kIsInstanceOf<T, std::variant>) {
      const std::uint64_t index = read_varint();
      if (index >= std::variant_size_v<T>) {
        throw DecodeError("unknown type tag " + std::to_string(index));
      }
      boost::mp11::mp_with_index<std::variant_size_v<T>>(
          index, [&, this](auto tag) { this->read_into(value.template emplace<tag>()); });
    } else if constexpr (kIsInstanceOf<T, std::pair>) {
      read_into(value.first);
      read_into(value.second);
    } else if constexpr (kIsInstanceOf<T, std::shared_ptr>) {
      using Element = typename T::element_type;
      value = std::make_shared<Element>(read_value<std::remove_const_t<Element>>());
    } else if constexpr (kIsInstanceOf<T, Transient>) {
      value = {};
    } else if constexpr (kIsInstanceOf<T, Trailing>) {
      value = {};
      if (!is_at_end()) read_into(value.value);
    } else if constexpr (!std::is_empty_v<T>) {
      boost::pfr::for_each_field(value, [this](auto& field) { this->read_into(field); });
    }
  }

 private:
  template <typename T, typename Wide>
  static T narrow_integer(Wide value) {
    if (!std::in_range<T>(value)) throw DecodeError("integer is out of range");
    return static_cast<T>(value);
  }

  // Every element occupies at least one byte, which bounds the memory that input can claim.
  std::uint64_t read_element_count() {
    const std::uint64_t count = read_varint();
    if (count > input_.size()) throw DecodeError("element count exceeds the input size");
    return count;
  }

  std::string_view input_;
};

// Decodes `input`, which must hold exactly one value.
template <typename T>
T decode_value(std::string_view input) {
  Decoder decoder(input);
  T value = decoder.read_value<T>();
  if (!decoder.is_at_end()) throw DecodeError("input has trailing bytes");
  return value;
}

}  // namespace holdfast
