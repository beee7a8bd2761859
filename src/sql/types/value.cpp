#include "sql/types/value.h"

#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <new>

#include "common/sql_error.h"

namespace holdfast::sql {
namespace {

// Bounds the recursion of everything that traverses nested records and arrays.
constexpr int kMaxListDepth = 32;

// Rounding lets a column's next value reuse the allocation of the previous one.
std::size_t get_string_capacity(std::size_t size) { return (size + 15) / 32 * 32 + 16; }

}  // namespace

struct Value::HeapList : HeapHeader {
  std::vector<Value> elements;
  std::vector<TypeId> field_types;
  Value field_names;
  int depth;
  bool is_zero_based = false;
};

void check_value_size(std::size_t size) {
  if (size <= kMaxValueSize) return;
  throw_sql_error(
      sqlstate::kProgramLimitExceeded,
      fmt::format("value size of {} bytes exceeds the maximum of {} bytes", size, kMaxValueSize));
}

Value Value::from_long_string(std::string_view bytes) {
  check_value_size(bytes.size());
  void* memory = ::operator new(sizeof(HeapHeader) + get_string_capacity(bytes.size()));
  auto* header = new (memory) HeapHeader{.reference_count = 1, .size = bytes.size()};
  bytes.copy(reinterpret_cast<char*>(header + 1), bytes.size());
  return {Kind::kHeapString, HeapPointer{header}};
}

void Value::assign_long_string(std::string_view bytes) {
  if (data_.kind != Kind::kHeapString || is_shared() ||
      get_string_capacity(get_header()->size) != get_string_capacity(bytes.size())) {
    *this = from_long_string(bytes);
    return;
  }
  check_value_size(bytes.size());
  get_header()->size = bytes.size();
  std::memmove(get_header() + 1, bytes.data(), bytes.size());
}

Value Value::from_record(std::vector<Value> fields, std::vector<TypeId> field_types,
                         Value field_names) {
  Value record = from_list(std::move(fields), std::move(field_types), std::move(field_names));
  check_value_size(record.get_heap_size());
  return record;
}

Value Value::from_list(std::vector<Value> fields, std::vector<TypeId> field_types,
                       Value field_names) {
  std::size_t size = fields.size() * sizeof(Value) + field_names.get_heap_size();
  int depth = 1;
  for (const Value& field : fields) {
    size += field.get_heap_size();
    if (field.get_kind() == Kind::kList) {
      depth = std::max(depth, static_cast<HeapList*>(field.get_header())->depth + 1);
    }
  }
  if (depth > kMaxListDepth) {
    throw_sql_error(sqlstate::kProgramLimitExceeded,
                    fmt::format("record nesting exceeds the maximum depth of {}", kMaxListDepth));
  }
  auto* list = new HeapList{{.reference_count = 1, .size = size},
                            std::move(fields),
                            std::move(field_types),
                            std::move(field_names),
                            depth};
  return {Kind::kList, HeapPointer{list}};
}

Value Value::from_array(std::vector<Value> elements, bool is_zero_based) {
  Value array = from_record(std::move(elements), {});
  auto* list = static_cast<HeapList*>(array.get_header());
  list->is_zero_based = is_zero_based && !list->elements.empty();
  return array;
}

void Value::replace_elements(std::size_t index, std::span<const Value> elements) {
  if (is_shared())
    *this = from_array({get_elements().begin(), get_elements().end()}, is_zero_based());
  auto& list = *static_cast<HeapList*>(get_header());
  const Value addition = from_array({elements.begin(), elements.end()});
  const std::size_t end_index = index + elements.size();
  std::size_t size = list.size + addition.get_heap_size();
  for (std::size_t old = index; old < std::min(end_index, list.elements.size()); ++old)
    size -= sizeof(Value) + list.elements[old].get_heap_size();
  check_value_size(size);
  list.elements.resize(std::max(list.elements.size(), end_index));
  std::ranges::copy(elements, std::span(list.elements).subspan(index).begin());
  list.size = size;
  list.depth = std::max(list.depth, static_cast<const HeapList*>(addition.get_header())->depth);
}

bool Value::is_zero_based() const {
  return static_cast<const HeapList*>(get_header())->is_zero_based;
}

std::span<const Value> Value::get_elements() const {
  return static_cast<const HeapList*>(get_header())->elements;
}

std::span<const TypeId> Value::get_field_types() const {
  return static_cast<const HeapList*>(get_header())->field_types;
}

const Value& Value::get_field_names() const {
  return static_cast<const HeapList*>(get_header())->field_names;
}

bool Value::is_shared() const { return std::atomic_ref(get_header()->reference_count) > 1; }

void Value::acquire_heap_payload(HeapHeader* header) noexcept {
  ++std::atomic_ref(header->reference_count);
}

void Value::release_heap_payload(HeapHeader* header, Kind kind) noexcept {
  const std::atomic_ref reference_count(header->reference_count);
  if (reference_count > 1 && reference_count.fetch_sub(1) > 1) return;
  if (kind == Kind::kList) {
    delete static_cast<HeapList*>(header);
  } else {
    ::operator delete(header);
  }
}

}  // namespace holdfast::sql
