#pragma once

// DDL can change a row type while a routine has values of it, whose fields are stored by position.
// So each call knows the layouts of its values, and converts those by column number for its
// statements.

#include <map>

#include "routines/variable.h"

namespace holdfast::routines {

// The layouts of some row types, and of those in their fields. The functions may suspend.
struct RowLayoutSet {
  // Adds the row type that `type` is or is an array of, unless it has been dropped.
  void add_type(TypeId type, sql::CatalogReader& catalog);
  // Returns whether the statements of `context` see these layouts.
  [[nodiscard]] bool is_current(const ExecutionContext& context) const;
  // Returns the layouts that they see of the same types and of `new_type`. A dropped type keeps its
  // layout.
  [[nodiscard]] std::shared_ptr<const RowLayoutSet> read_current_layouts(
      const ExecutionContext& context, TypeId new_type = TypeId::kUnspecified) const;
  // Returns whether each field of `other` is here too, with its type and modifier.
  [[nodiscard]] bool has_all_fields(const RowLayoutSet& other) const;
  // Returns null for any other type.
  [[nodiscard]] LayoutPtr find_layout(TypeId type) const;

  std::map<TypeId, LayoutPtr> layouts;
  std::optional<sql::CatalogReadSet> read_set;  // Absent if they are from an earlier transaction.
};
using LayoutSetPtr = std::shared_ptr<const RowLayoutSet>;

inline bool may_contain_rows(TypeId type) {
  return sql::has_row_elements(type) || type == TypeId::kRecord || type == TypeId::kRecordArray;
}

// Gives the rows in `value`, which have the layouts of `source`, those of `target`. A new column is
// NULL.
Value convert_layouts(const Value& value, TypeId type, const RowLayoutSet& source,
                      const RowLayoutSet& target, ExecutionContext& context);

}  // namespace holdfast::routines
