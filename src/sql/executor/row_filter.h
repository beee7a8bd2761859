#pragma once

#include <string_view>
#include <vector>

#include "common/short_copy.h"
#include "sql/executor/evaluator.h"
#include "sql/executor/row_format.h"
#include "sql/planner/plan.h"
#include "sql/types/comparison.h"

namespace holdfast::sql {

// Loads stored rows into slots and applies a scan's filter, decoding as little as possible.
//
// The conjuncts that compare two columns, parameters or constants come first, each after decoding
// only its own columns. They cannot fail or suspend, so their order does not matter and they may
// run while the Entry is in use. The other conjuncts run once the row is loaded.
class RowFilter {
 public:
  RowFilter(const TableDefinition& table, std::vector<ColumnSlot> columns,
            const ExpressionPtr& filter, Evaluator& evaluator);

  // Returns false if a comparison rejects the row. Otherwise all columns are loaded.
  [[gnu::always_inline]] bool load_row(std::string_view key, std::string_view value,
                                       KnownKeyPrefix prefix = {}) const {
    for (const Comparison& comparison : comparisons_) {
      comparison.decoder.decode_row(key, value, slots_, prefix);
      if (!comparison.test_operands()) return false;
    }
    remaining_decoder_.decode_row(key, value, slots_, prefix);
    return true;
  }

  // Tests the other conjuncts on the loaded row. May suspend.
  bool test_loaded_row() const {
    for (const Expression* condition : other_conditions_) {
      if (!evaluator_.evaluate_expression(*condition).is_true()) return false;
    }
    return true;
  }

  // Returns the constant or parameter that a conjunct requires `slot` to equal, or nullptr.
  [[nodiscard]] const Value* find_required_value(Slot slot) const;

 private:
  struct Comparison {
    RowDecoder decoder;
    const Value* left;
    const Value* right;
    TypeId type;
    bool is_byte_string;
    unsigned mask;
    bool has_one_slot;  // The other operand is a constant or a parameter.

    [[nodiscard, gnu::always_inline]] bool test_operands() const {
      if (left->get_kind() == Value::Kind::kInteger && right->get_kind() == Value::Kind::kInteger) {
        return test_comparison_mask(mask, compare_values(type, *left, *right));
      }
      if (left->is_null() || right->is_null()) return false;
      return test_comparison_mask(mask, is_byte_string ? compare_short_bytes(left->get_string(), right->get_string())
                                            : compare_values(type, *left, *right));
    }
  };

  // Removes the columns that it decodes from `unloaded_columns`.
  void add_conjunct(const Expression& conjunct, const TableDefinition& table,
                    std::vector<ColumnSlot>& unloaded_columns);

  Evaluator& evaluator_;
  Value* slots_;
  std::vector<Comparison> comparisons_;
  RowDecoder remaining_decoder_;
  std::vector<const Expression*> other_conditions_;
};

}  // namespace holdfast::sql
