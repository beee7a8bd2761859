#include "routines/row_layouts.h"

#include <algorithm>

#include "common/fiber.h"
#include "sql/functions/value_conversion.h"
#include "sql/types/type_info.h"

namespace holdfast::routines {

void RowLayoutSet::add_type(TypeId type, sql::CatalogReader& catalog) {
  if (!sql::has_row_elements(type)) return;
  check_stack_depth();
  const sql::ObjectId relation_id = sql::get_definition_id(type);
  type = sql::make_row_type(relation_id);
  if (layouts.contains(type) || catalog.find_table(relation_id) == nullptr) return;
  const LayoutPtr layout = layouts[type] = read_layout(type, catalog);
  for (const TypeId field_type : layout->field_types) add_type(field_type, catalog);
}

bool RowLayoutSet::is_current(const ExecutionContext& context) const {
  return layouts.empty() ||
         (read_set && read_set->is_current(context.access,
                                           sql::get_catalog_read_mode(context.concurrency_mode)));
}

LayoutSetPtr RowLayoutSet::read_current_layouts(const ExecutionContext& context,
                                                TypeId new_type) const {
  const auto current = std::make_shared<RowLayoutSet>();
  sql::CatalogReader catalog(context);
  for (const auto& [type, layout] : layouts) current->add_type(type, catalog);
  current->add_type(new_type, catalog);
  current->layouts.insert(layouts.begin(), layouts.end());
  current->read_set = catalog.get_read_set();
  return current;
}

bool RowLayoutSet::has_all_fields(const RowLayoutSet& other) const {
  const auto get_key = [](const sql::RecordField& field) {
    return std::tuple(field.number, field.type_id, field.type_modifier);
  };
  return std::ranges::all_of(other.layouts, [&](const auto& entry) {
    const LayoutPtr layout = find_layout(entry.first);
    return layout &&
           std::ranges::includes(layout->fields, entry.second->fields, {}, get_key, get_key);
  });
}

LayoutPtr RowLayoutSet::find_layout(TypeId type) const {
  const auto entry = layouts.find(type);
  return entry == layouts.end() ? nullptr : entry->second;
}

Value convert_layouts(const Value& value, TypeId type, const RowLayoutSet& source,
                      const RowLayoutSet& target, ExecutionContext& context) {
  if (&source == &target || value.is_null() || !may_contain_rows(type)) return value;
  check_stack_depth();
  context.access.check_interrupts();
  const bool is_array = !sql::is_record_type(type);
  std::vector<Value> parts;
  for (const Value& part : value.get_elements()) {
    const TypeId part_type =
        is_array ? sql::get_element_type(type) : value.get_field_types()[parts.size()];
    parts.push_back(convert_layouts(part, part_type, source, target, context));
  }
  if (is_array) return Value::from_array(std::move(parts), value.is_zero_based());

  const std::span<const TypeId> part_types = value.get_field_types();
  const LayoutPtr old_layout = source.find_layout(type);
  const LayoutPtr new_layout = target.find_layout(type);
  if (!old_layout || !new_layout || old_layout->fields.size() != parts.size()) {
    return Value::from_record(std::move(parts), {part_types.begin(), part_types.end()},
                              value.get_field_names());
  }
  std::vector<Value> fields;
  for (const sql::RecordField& field : new_layout->fields) {
    const auto old_field =
        std::ranges::find(old_layout->fields, field.number, &sql::RecordField::number);
    const auto index = static_cast<std::size_t>(old_field - old_layout->fields.begin());
    fields.push_back(index == parts.size()
                         ? Value()
                         : sql::convert_value(parts[index], part_types[index], field.type_id,
                                              field.type_modifier, context));
  }
  return new_layout->make_record(std::move(fields));
}

}  // namespace holdfast::routines
