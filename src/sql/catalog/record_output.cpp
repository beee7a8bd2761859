#include "sql/catalog/record_output.h"

#include <boost/endian/conversion.hpp>
#include <span>
#include <utility>
#include <vector>

#include "common/fiber.h"
#include "sql/resolved/row_types.h"
#include "sql/types/type_oid.h"
#include "sql/types/user_type.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

constexpr std::size_t kWordSize = 4;

bool has_fields(TypeId type) {
  return has_row_elements(type) || type == TypeId::kRecord || type == TypeId::kRecordArray;
}

// Edits the output of append_binary_value() in place.
class DomainLabeler {
 public:
  DomainLabeler(std::span<char> bytes, CatalogReader& catalog) : bytes_(bytes), catalog_(catalog) {}

  // Precondition: has_fields(type), and such a value starts at the present offset.
  void label_value(TypeId type) {
    check_stack_depth();
    is_record_type(type) ? label_record(type) : label_array();
  }

 private:
  unsigned char* take_word() {
    return reinterpret_cast<unsigned char*>(&bytes_[std::exchange(offset_, offset_ + kWordSize)]);
  }
  std::int32_t read_integer() { return boost::endian::load_big_s32(take_word()); }

  void label_sized_value(TypeId type) {
    const std::int32_t size = read_integer();
    if (size < 0) return;
    const std::size_t end_offset = offset_ + size;
    if (has_fields(type)) label_value(type);
    offset_ = end_offset;
  }

  void label_array() {
    const bool is_empty = read_integer() == 0;
    take_word();  // Whether it has a NULL.
    const auto element_type = get_type_by_oid(read_integer());
    if (is_empty) return;
    const std::int32_t element_count = read_integer();
    take_word();  // The lower bound.
    for (std::int32_t index = 0; index < element_count; ++index) label_sized_value(element_type);
  }

  void label_record(TypeId type) {
    const auto field_count = static_cast<std::size_t>(read_integer());
    std::vector<RecordField> fields;
    if (is_row_type(type) && catalog_.find_table(get_definition_id(type)) != nullptr)
      fields = list_row_fields(RowType{get_definition_id(type)}, catalog_);
    for (std::size_t index = 0; index < field_count; ++index) {
      unsigned char* oid = take_word();
      const auto field_type = get_type_by_oid(boost::endian::load_big_u32(oid));
      if (fields.size() == field_count && fields[index].type_id == field_type) {
        boost::endian::store_big_u32(
            oid, get_type_oid(get_declared_type(field_type, fields[index].domain_id)));
      }
      label_sized_value(field_type);
    }
  }

  std::span<char> bytes_;
  CatalogReader& catalog_;
  std::size_t offset_ = 0;
};

}  // namespace

void append_binary_output(std::string& output, TypeId type, const Value& value,
                          const ExecutionContext& context) {
  const std::size_t start_offset = output.size();
  append_binary_value(output, type, value);
  if (!has_fields(type)) return;
  CatalogReader catalog(context);
  DomainLabeler(std::span(output).subspan(start_offset), catalog).label_value(type);
}

}  // namespace holdfast::sql
