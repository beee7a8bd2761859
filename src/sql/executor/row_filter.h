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
// Up to 32 conjuncts that compare two columns, parameters or constants come first, each after
// decoding only its own columns. They cannot fail or suspend, so their order does not matter and
// they may run while the Entry is in use. The other conjuncts run once the row is loaded. An
// equality with an integer or a short string compares the stored bytes without decoding them.
class RowFilter {
 public:
  RowFilter(const TableDefinition& table, std::vector<ColumnSlot> columns,
            const ExpressionPtr& filter, Evaluator& evaluator);

  // Called before the first row whenever the parameters may have changed.
  void bind_parameters();

  // Returns false if a comparison rejects the row. Otherwise all columns are loaded.
  [[gnu::always_inline]] bool load_row(std::string_view key, std::string_view value,
                                       KnownKeyPrefix prefix = {}) const {
    if (!test_comparisons(key, value, prefix)) return false;
    if (remaining_decoder_.has_targets()) remaining_decoder_.decode_row(key, value, slots_, prefix);
    return true;
  }
  [[gnu::always_inline]] bool test_comparisons(std::string_view key, std::string_view value,
                                               KnownKeyPrefix prefix) const {
    for (const Comparison& comparison : comparisons_) {
      const std::string_view bytes = comparison.encoded_operand.empty()
                                         ? std::string_view()
                                         : comparison.decoder.find_target(key, value, prefix);
      if (bytes.empty()) {
        if (!load_and_compare(comparison, key, value, prefix)) return false;
      } else if (starts_with_short_bytes(bytes, comparison.encoded_operand)) {
        *comparison.column = *comparison.required_value;
      } else {
        return false;
      }
    }
    return true;
  }

  [[nodiscard]] std::span<const Expression* const> get_other_conditions() const {
    return other_conditions_;
  }
  // Tests the other conjuncts on the loaded row. May suspend.
  bool test_loaded_row() const {
    for (const Expression* condition : other_conditions_) {
      if (!evaluator_.evaluate_expression(*condition).is_true()) return false;
    }
    return true;
  }

  // Returns the constant or parameter that a conjunct requires `slot` to equal, by the equality of
  // `type`, or nullptr. A varchar column, for example, may be compared as bpchar.
  [[nodiscard]] const Value* find_required_value(Slot slot, TypeId type) const;

 private:
  // Avoids the call to memcmp of starts_with(). `prefix` is not empty.
  [[gnu::always_inline]] static bool starts_with_short_bytes(std::string_view bytes,
                                                             std::string_view prefix) {
    constexpr std::size_t kWidth = sizeof(std::uint32_t);
    const std::size_t size = prefix.size();
    if (bytes.size() < size || bytes.front() != prefix.front()) return false;
    if (size < kWidth)
      return bytes[size / 2] == prefix[size / 2] && bytes[size - 1] == prefix.back();
    if (size > 2 * kWidth) return bytes.starts_with(prefix);
    return std::memcmp(bytes.data(), prefix.data(), kWidth) == 0 &&
           std::memcmp(&bytes[size - kWidth], &prefix[size - kWidth], kWidth) == 0;
  }

  struct Comparison {
    RowDecoder decoder;
    const Value* left;
    const Value* right;
    TypeId type;
    bool is_byte_string;
    unsigned mask;
    // Set for an equality of a slot with a constant or a parameter.
    Value* column = nullptr;
    const Value* required_value = nullptr;
    // Equal values of the type have equal encodings, and `decoder` loads `column`.
    bool can_compare_encodings = false;
    std::string encoded_operand;  // Of `required_value`. Empty if the column must be decoded.

    [[nodiscard, gnu::always_inline]] bool test_operands() const {
      if (left->get_kind() == Value::Kind::kInteger && right->get_kind() == Value::Kind::kInteger) {
        return test_comparison_mask(mask, compare_values(type, *left, *right));
      }
      if (left->is_null() || right->is_null()) return false;
      return test_comparison_mask(
          mask, is_byte_string ? compare_short_bytes(left->get_string(), right->get_string())
                               : compare_values(type, *left, *right));
    }
  };

  bool load_and_compare(const Comparison& comparison, std::string_view key, std::string_view value,
                        KnownKeyPrefix prefix) const;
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
