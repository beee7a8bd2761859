#pragma once

// The encoding of stored structs that later releases extend. The wire format is that of Protocol
// Buffers. A struct lists its fields once, for both directions:
//
//   template <>
//   inline constexpr std::tuple kNumberedFields<Seat>{Field{1, &Seat::car}, Field{2, &Seat::name}};
//
// A number is never changed or reused. An absent field decodes as zero or empty, whatever its
// member initializer is, so that must be the meaning of a new field for older data. An unknown
// number is an error, because ignoring an attribute could give a wrong answer.
//
//   bool, integer, enum    a varint, zigzag if signed; omitted if zero
//   string                 the bytes; omitted if empty
//   struct                 a nested message
//   optional, shared_ptr   the value, even if it is zero; omitted if there is none
//   vector, set, map       one occurrence of the field for each element
//   pair                   a nested message with the fields 1 and 2
//   variant                a nested message whose field number is the alternative's index plus 1
//   any other type         its StoredForm

#include <algorithm>
#include <array>
#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/tuple_size.hpp>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>
#include <set>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

#include "common/check.h"
#include "common/encoding.h"
#include "common/fiber.h"

namespace holdfast {

using FieldNumber = protozero::pbf_tag_type;

template <typename Struct, typename Member>
struct Field {
  constexpr Field(FieldNumber field_number, Member Struct::* field_member)
      : number(field_number), member(field_member) {}

  FieldNumber number;
  Member Struct::* member;
};

// A tuple with one Field for each member of `Struct`.
template <typename Struct>
inline constexpr std::nullptr_t kNumberedFields{};

template <typename First, typename Second>
inline constexpr auto kNumberedFields<std::pair<First, Second>> = std::tuple{
    Field{1, &std::pair<First, Second>::first}, Field{2, &std::pair<First, Second>::second}};

// A specialization stores `T` as another encodable type. It has two static functions:
//
//   Stored convert_to_stored(const T& value);
//   T convert_from_stored(Stored stored);  // May throw DecodeError.
template <typename T>
struct StoredForm {};

namespace numbered_fields_detail {

using encoding_detail::kIsInstanceOf;

template <typename T>
concept Repeated =
    kIsInstanceOf<T, std::vector> || kIsInstanceOf<T, std::set> || kIsInstanceOf<T, std::map>;
template <typename T>
concept Nullable = kIsInstanceOf<T, std::optional> || kIsInstanceOf<T, std::shared_ptr>;
template <typename T>
concept Converted = requires(const T& value) { StoredForm<T>::convert_to_stored(value); };

template <typename Struct>
consteval bool has_distinct_numbers() {
  auto numbers = std::apply(
      [](auto... fields) { return std::array<FieldNumber, sizeof...(fields)>{fields.number...}; },
      kNumberedFields<Struct>);
  std::ranges::sort(numbers);
  return std::ranges::adjacent_find(numbers) == numbers.end();
}

// Calls `visit` with the number and the value of each field.
template <typename Struct>
void visit_fields(Struct& value, const auto& visit) {
  using Type = std::remove_const_t<Struct>;
  if constexpr (!std::is_empty_v<Type>) {
    static_assert(has_distinct_numbers<Type>());
    if constexpr (std::is_aggregate_v<Type>) {
      static_assert(
          std::tuple_size_v<decltype(kNumberedFields<Type>)> == boost::pfr::tuple_size_v<Type>,
          "each member needs a field number");
    }
    std::apply([&](auto... fields) { (visit(fields.number, value.*fields.member), ...); },
               kNumberedFields<Type>);
  }
}

template <typename T>
std::string encode_message(const T& value);
template <typename T>
void decode_message(protozero::pbf_reader reader, T& value);

template <typename T>
void write_value(protozero::pbf_writer& writer, FieldNumber number, const T& value) {
  if constexpr (Converted<T>) {
    write_value(writer, number, StoredForm<T>::convert_to_stored(value));
  } else if constexpr (std::is_enum_v<T>) {
    write_value(writer, number, static_cast<std::underlying_type_t<T>>(value));
  } else if constexpr (std::is_unsigned_v<T>) {
    writer.add_uint64(number, value);
  } else if constexpr (std::is_integral_v<T>) {
    writer.add_sint64(number, value);
  } else if constexpr (std::is_same_v<T, std::string>) {
    writer.add_bytes(number, value);
  } else if constexpr (Nullable<T>) {
    if (value) write_value(writer, number, *value);
  } else if constexpr (Repeated<T>) {
    static_assert(!Repeated<typename T::value_type>, "wrap the inner container in a struct");
    for (const typename T::value_type& element : value) {
      if constexpr (Nullable<typename T::value_type>) HOLDFAST_CHECK(element);
      write_value(writer, number, element);
    }
  } else {
    // A nested pbf_writer would omit an empty message.
    writer.add_message(number, encode_message(value));
  }
}

template <typename T>
bool is_omitted(const T& value) {
  if constexpr (Converted<T>) {
    return is_omitted(StoredForm<T>::convert_to_stored(value));
  } else if constexpr (std::is_scalar_v<T> || std::is_same_v<T, std::string>) {
    return value == T{};
  } else {
    return false;
  }
}

template <typename T>
std::string encode_message(const T& value) {
  check_stack_depth();
  std::string output;
  protozero::pbf_writer writer(output);
  if constexpr (kIsInstanceOf<T, std::variant>) {
    const auto number = static_cast<FieldNumber>(value.index() + 1);
    std::visit([&](const auto& alternative) { write_value(writer, number, alternative); }, value);
  } else {
    visit_fields(value, [&](FieldNumber number, const auto& field) {
      if (!is_omitted(field)) write_value(writer, number, field);
    });
  }
  return output;
}

[[noreturn]] inline void throw_field_error(FieldNumber number, std::string_view problem) {
  throw DecodeError("field " + std::to_string(number) + " " + std::string(problem));
}

inline void check_wire_type(const protozero::pbf_reader& reader, protozero::pbf_wire_type type) {
  if (reader.wire_type() != type) throw_field_error(reader.tag(), "has the wrong wire type");
}

template <typename T>
T read_integer(protozero::pbf_reader& reader) {
  check_wire_type(reader, protozero::pbf_wire_type::varint);
  const FieldNumber number = reader.tag();
  const auto narrow_integer = [&](auto wide) {
    const auto value = static_cast<T>(wide);
    if (static_cast<decltype(wide)>(value) != wide) throw_field_error(number, "is out of range");
    return value;
  };
  if constexpr (std::is_unsigned_v<T>) {
    return narrow_integer(reader.get_uint64());
  } else {
    return narrow_integer(reader.get_sint64());
  }
}

// Reads one occurrence of a field. For a container, that adds an element.
template <typename T>
void read_value(protozero::pbf_reader& reader, T& value);

template <typename T>
T read_new_value(protozero::pbf_reader& reader) {
  T value{};
  read_value(reader, value);
  return value;
}

template <typename T>
void read_value(protozero::pbf_reader& reader, T& value) {
  if constexpr (Converted<T>) {
    using Stored = std::remove_cvref_t<decltype(StoredForm<T>::convert_to_stored(value))>;
    value = StoredForm<T>::convert_from_stored(read_new_value<Stored>(reader));
  } else if constexpr (std::is_enum_v<T>) {
    value = static_cast<T>(read_integer<std::underlying_type_t<T>>(reader));
  } else if constexpr (std::is_integral_v<T>) {
    value = read_integer<T>(reader);
  } else if constexpr (kIsInstanceOf<T, std::optional>) {
    value = read_new_value<typename T::value_type>(reader);
  } else if constexpr (kIsInstanceOf<T, std::shared_ptr>) {
    auto element = std::make_shared<std::remove_const_t<typename T::element_type>>();
    read_value(reader, *element);
    value = std::move(element);
  } else if constexpr (kIsInstanceOf<T, std::map>) {
    value.insert(read_new_value<std::pair<typename T::key_type, typename T::mapped_type>>(reader));
  } else if constexpr (Repeated<T>) {
    value.insert(value.end(), read_new_value<typename T::value_type>(reader));
  } else {
    check_wire_type(reader, protozero::pbf_wire_type::length_delimited);
    if constexpr (std::is_same_v<T, std::string>) {
      value = reader.get_bytes();
    } else {
      decode_message(reader.get_message(), value);
    }
  }
}

template <typename T>
void decode_message(protozero::pbf_reader reader, T& value) {
  check_stack_depth();
  if constexpr (kIsInstanceOf<T, std::variant>) {
    if (!reader.next()) throw DecodeError("a variant has no alternative");
    if (reader.tag() > std::variant_size_v<T>) throw_field_error(reader.tag(), "is unknown");
    boost::mp11::mp_with_index<std::variant_size_v<T>>(
        reader.tag() - 1, [&](auto index) { read_value(reader, value.template emplace<index>()); });
    if (reader.next()) throw DecodeError("a variant has several alternatives");
  } else {
    visit_fields(value, []<typename Member>(FieldNumber, Member& field) { field = Member{}; });
    while (reader.next()) {
      const FieldNumber read_number = reader.tag();
      bool is_known = false;
      visit_fields(value, [&](FieldNumber number, auto& field) {
        if (number != read_number) return;
        is_known = true;
        read_value(reader, field);
      });
      if (!is_known) throw_field_error(read_number, "is unknown");
    }
  }
}

}  // namespace numbered_fields_detail

// `T` is a struct with kNumberedFields, or a variant.
template <typename T>
std::string encode_numbered_fields(const T& value) {
  return numbered_fields_detail::encode_message(value);
}

// Throws DecodeError for invalid input, and what check_stack_depth() throws for deep nesting. An
// enum is not checked against its enumerators.
template <typename T>
T decode_numbered_fields(std::string_view input) {
  T value{};
  try {
    numbered_fields_detail::decode_message({input.data(), input.size()}, value);
  } catch (const protozero::exception& exception) {
    throw DecodeError(exception.what());
  }
  return value;
}

}  // namespace holdfast
