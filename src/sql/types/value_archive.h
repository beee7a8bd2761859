#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/encoding.h"
#include "sql/types/value.h"

namespace holdfast::sql {

// Saves variables to bytes or loads them from bytes, so that one function describes a state in both
// directions:
//
//   archive.serialize_fields(row_count_, has_sum_);
//   if (has_sum_) archive.serialize_fields(sum_);
//
// Only the same program can load the bytes.
class ValueArchive {
 public:
  virtual ~ValueArchive() = default;

  [[nodiscard]] bool is_loading() const { return input_.has_value(); }

  // A field is a Value, an optional or a vector of Values, or a type of common/encoding.h.
  template <typename... Fields>
  void serialize_fields(Fields&... fields) {
    (serialize_field(fields), ...);
  }
  // For floating-point numbers and 128-bit integers.
  template <typename Number>
  void serialize_bits(Number& number) {
    auto bytes = std::bit_cast<std::array<std::uint8_t, sizeof(Number)>>(number);
    serialize_field(bytes);
    number = std::bit_cast<Number>(bytes);
  }

 protected:
  ValueArchive() = default;
  explicit ValueArchive(std::string_view input) : input_(input) {}

  [[nodiscard]] std::string take_output() { return std::move(output_); }

 private:
  virtual void serialize_value(Value& value) = 0;

  template <typename T>
  void serialize_field(T& field) {
    input_ ? input_->read_into(field) : append_encoded(output_, field);
  }
  void serialize_field(Value& value) { serialize_value(value); }
  void serialize_field(std::optional<Value>& value) {
    bool is_present = value.has_value();
    serialize_field(is_present);
    if (is_present) return serialize_value(value ? *value : value.emplace());
    value.reset();
  }
  void serialize_field(std::vector<Value>& values) {
    std::size_t count = values.size();
    serialize_field(count);
    values.resize(count);
    for (Value& value : values) serialize_value(value);
  }

  std::optional<Decoder> input_;
  std::string output_;
};

}  // namespace holdfast::sql
