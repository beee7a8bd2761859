#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "common/short_copy.h"
#include "sql/types/type_id.h"

namespace holdfast::sql {

// The maximum size of one value in bytes. Constructing a larger one throws 54000.
inline constexpr std::size_t kMaxValueSize = std::size_t{64} << 20;

// The maximum size of a value of type name in bytes.
inline constexpr std::size_t kMaxNameSize = 63;

// Throws 54000 if `size` exceeds kMaxValueSize.
void check_value_size(std::size_t size);

struct Interval {
  std::int64_t microseconds = 0;
  std::int32_t days = 0;
  std::int32_t months = 0;
};

// A numeric equal to coefficient / 10^scale.
struct SmallNumeric {
  std::int64_t coefficient = 0;
  std::int32_t scale = 0;  // From 0 to kMaxScale.

  static constexpr std::int32_t kMaxScale = 36;
};

// One SQL value or NULL, in 24 bytes. It owns its data and does not record its SQL type, which the
// plan knows. Large payloads are shared by an atomic reference count, and then immutable.
//
// Representation by type:
//   integer   bool (0 or 1), int2, int4, int8, oid and the reg* types; date (days since
//   2000-01-01);
//             time, timestamp, timestamptz (microseconds since midnight or 2000-01-01 00:00 UTC)
//   float     float4, float8
//   string    text, varchar, char(n) (padded), name, "char" (0 or 1 bytes), unknown, void (empty),
//             bytea, uuid (16 bytes), json, jsonb (normalized text)
//   numeric   SmallNumeric if it fits, else a string that holds the output text (see numeric.h)
//   interval  interval
//   list      arrays, int2vector, oidvector; record (with field types)
class Value {
 public:
  enum class Kind : std::uint8_t {
    kNull,
    kInteger,
    kFloat,
    kSmallNumeric,
    kInterval,
    kInlineString,
    kHeapString,
    kList,
  };
  static constexpr std::size_t kInlineCapacity = 22;

  // A payload of this size has an atomic reference count, and is too large to process in one step.
  static constexpr std::size_t kLargeSize = std::size_t{256} << 10;

  // Constructs NULL.
  Value() = default;
  Value(const Value& other) noexcept : data_(other.data_) { acquire_payload(); }
  Value(Value&& other) noexcept : data_(other.data_) { other.data_.kind = Kind::kNull; }
  Value& operator=(const Value& other) noexcept {
    if (!is_on_heap() && !other.is_on_heap()) {
      data_ = other.data_;
    } else if (this != &other) {
      *this = Value(other);
    }
    return *this;
  }
  Value& operator=(Value&& other) noexcept {
    const Data data = other.data_;
    other.data_.kind = Kind::kNull;
    release_payload();
    data_ = data;
    return *this;
  }
  ~Value() { release_payload(); }

  static Value from_bool(bool value) { return from_integer(value ? 1 : 0); }
  static Value from_integer(std::int64_t value) {
    Value result;
    result.set_words<Kind::kInteger>(value);
    return result;
  }
  static Value from_float(double value) {
    Value result;
    result.set_words<Kind::kFloat>(std::bit_cast<std::int64_t>(value));
    return result;
  }
  static Value from_small_numeric(SmallNumeric value) {
    Value result;
    result.set_words<Kind::kSmallNumeric>(value.coefficient, value.scale);
    return result;
  }
  static Value from_interval(Interval value) { return {Kind::kInterval, value}; }
  static Value from_string(std::string_view bytes) {
    if (bytes.size() > kInlineCapacity) return from_long_string(bytes);
    Value value;
    value.set_inline_string(bytes);
    return value;
  }
  // An empty array is never zero-based.
  static Value from_array(std::vector<Value> elements, bool is_zero_based = false);
  // For the rows of a function, whose size the caller limits.
  static Value from_unbounded_array(std::vector<Value> elements) {
    return from_list(std::move(elements), {}, Value());
  }
  static Value from_record(std::vector<Value> fields, std::vector<TypeId> field_types) {
    return from_record(std::move(fields), std::move(field_types), Value());
  }
  static Value from_record(std::vector<Value> fields, std::vector<TypeId> field_types,
                           Value field_names);

  [[nodiscard]] Kind get_kind() const { return data_.kind; }
  [[nodiscard]] bool is_null() const { return data_.kind == Kind::kNull; }
  // Returns false for NULL, as a WHERE clause does.
  [[nodiscard]] bool is_true() const { return !is_null() && get_bool(); }

  // Precondition of each getter: the value has that representation, so it is not NULL.
  [[nodiscard]] bool get_bool() const { return get_integer() != 0; }
  [[nodiscard]] std::int64_t get_integer() const { return load_payload<std::int64_t>(); }
  [[nodiscard]] double get_float() const { return load_payload<double>(); }
  [[nodiscard]] SmallNumeric get_small_numeric() const { return load_payload<SmallNumeric>(); }
  [[nodiscard]] Interval get_interval() const { return load_payload<Interval>(); }
  // The view is valid until this object is moved, assigned or destroyed.
  [[nodiscard]] std::string_view get_string() const {
    if (data_.kind == Kind::kInlineString) return {data_.bytes.data(), data_.inline_size};
    const HeapHeader* header = get_header();
    return {reinterpret_cast<const char*>(header + 1), header->size};
  }
  // The elements of an array or the fields of a record.
  [[nodiscard]] std::span<const Value> get_elements() const;
  // Whether an array's first subscript is 0 instead of 1. False for an int2vector or an oidvector,
  // whose type implies it; see get_lower_bound().
  [[nodiscard]] bool is_zero_based() const;
  [[nodiscard]] std::span<const TypeId> get_field_types() const;
  // An array of strings, or NULL if the record's fields have no names. Comparisons ignore it.
  [[nodiscard]] const Value& get_field_names() const;

  // The bytes that this value references beyond sizeof(Value), for memory accounting.
  [[nodiscard]] std::size_t get_heap_size() const { return is_on_heap() ? get_header()->size : 0; }

  // True if one value was assigned from the other. May be false for other equal values.
  [[nodiscard]] bool is_copy_of(const Value& other) const {
    return std::memcmp(&data_, &other.data_, sizeof(data_)) == 0;
  }
  // Agrees with is_copy_of(). The high bits are the best mixed.
  [[nodiscard]] std::uint64_t hash_representation(std::uint64_t seed) const {
    const auto words = std::bit_cast<std::array<std::uint64_t, 3>>(data_);
    return (std::rotl(seed, 27) + words[0] + std::rotl(words[1], 19) + words[2]) *
           0x9E3779B97F4A7C15;
  }
  // Returns whether another Value has the same payload. Precondition: get_heap_size() > 0.
  [[nodiscard]] bool is_shared() const;

  // Overwrites or appends the elements of an array from `index` on, which is at most its length.
  // Copies the others only if it is shared. After 54000 the array is unchanged.
  void replace_elements(std::size_t index, std::span<const Value> elements);

  // Equivalent to assigning Value(), without a temporary.
  void assign_null() {
    release_payload();
    data_.kind = Kind::kNull;
  }
  // Equivalent to assigning from_integer or from_string, without a temporary.
  [[gnu::always_inline]] void assign_integer(std::int64_t value) {
    release_payload();
    set_words<Kind::kInteger>(value);
  }
  // Precondition: `bytes` does not point into this value.
  [[gnu::always_inline]] void assign_string(std::string_view bytes) {
    if (bytes.size() > kInlineCapacity) return assign_long_string(bytes);
    release_payload();
    set_inline_string(bytes);
  }

 private:
  struct HeapHeader {
    std::size_t reference_count;
    std::size_t size;  // String: the bytes that follow. List: the memory of all elements.
  };
  struct HeapPointer {
    HeapHeader* header;
  };
  struct HeapList;
  struct alignas(8) Data {
    std::array<char, kInlineCapacity> bytes{};
    std::uint8_t inline_size = 0;
    Kind kind = Kind::kNull;
  };

  template <typename Payload>
  Value(Kind kind, const Payload& payload) {
    std::memcpy(data_.bytes.data(), static_cast<const void*>(&payload), sizeof(Payload));
    data_.kind = kind;
  }
  static Value from_long_string(std::string_view bytes);
  static Value from_list(std::vector<Value> fields, std::vector<TypeId> field_types,
                         Value field_names);
  void assign_long_string(std::string_view bytes);

  template <typename Payload>
  [[nodiscard]] Payload load_payload() const {
    std::array<char, sizeof(Payload)> bytes;
    std::memcpy(bytes.data(), data_.bytes.data(), bytes.size());
    return std::bit_cast<Payload>(bytes);
  }
  [[nodiscard]] HeapHeader* get_header() const { return load_payload<HeapPointer>().header; }
  [[nodiscard]] bool is_on_heap() const { return data_.kind >= Kind::kHeapString; }
  // Writes 16 and 8 bytes, as a copy reads them. Narrower stores would not be forwarded to those
  // loads, which then stall.
  template <Kind kKind>
  void set_words(std::int64_t first, std::int64_t second = 0) {
    using WordPair = std::int64_t __attribute__((vector_size(16)));
    const WordPair head = {first, second};
    constexpr auto kTail = std::bit_cast<std::array<std::int64_t, 3>>(
        Data{.bytes = {}, .inline_size = 0, .kind = kKind})[2];
    auto* bytes = reinterpret_cast<char*>(&data_);
    std::memcpy(bytes, &head, sizeof(head));
    std::memcpy(bytes + sizeof(head), &kTail, sizeof(kTail));
  }
  [[gnu::always_inline]] void set_inline_string(std::string_view bytes) {
    data_ = {};  // For is_copy_of().
    copy_short_bytes(bytes, data_.bytes.data());
    data_.inline_size = static_cast<std::uint8_t>(bytes.size());
    data_.kind = Kind::kInlineString;
  }
  void acquire_payload() const {
    if (is_on_heap()) [[unlikely]] {
      acquire_heap_payload(get_header());
    }
  }
  void release_payload() {
    if (is_on_heap()) [[unlikely]] {
      release_heap_payload(get_header(), data_.kind);
    }
  }
  static void acquire_heap_payload(HeapHeader* header) noexcept;
  static void release_heap_payload(HeapHeader* header, Kind kind) noexcept;

  Data data_;
};

static_assert(sizeof(Value) == 24);

}  // namespace holdfast::sql
