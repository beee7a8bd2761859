#include <functional>

#include "sql/functions/builtin_functions.h"
#include "sql/types/comparison.h"
#include "sql/types/numeric.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

template <typename Predicate>
void add_comparison(FunctionBuilder& builder, std::string_view name, ComparisonKind kind) {
  const Implementation compare_integers = vectorize_operator(
      [](std::int64_t left, std::int64_t right) { return Predicate()(left, right); });
  const Implementation compare_strings = vectorize_operator(
      [](std::string_view left, std::string_view right) { return Predicate()(left, right); });
  const Implementation compare_others =
      vectorize_operator([](const Value& left, const Value& right, const CallContext& context) {
        return Predicate()(compare_values_by_family(context.argument_types[0], left, right), 0);
      });
  // Adds the operator for every pair of `types`.
  const auto add_pairs = [&](std::initializer_list<TypeId> types, Implementation implementation) {
    for (const TypeId left_type : types) {
      for (const TypeId right_type : types) {
        Function& function =
            builder.add_operator(name, {left_type, right_type}, kBool, implementation);
        function.comparison_kind = kind;
        // A hash lookup would miss the error for records with different field types.
        function.has_shared_key_encoding = left_type != kRecord;
      }
    }
  };
  add_pairs({kInt2, kInt4, kInt8}, compare_integers);
  add_pairs({kText, kName}, compare_strings);
  add_pairs({kNumeric}, vectorize_operator([](const Value& left, const Value& right) {
              return Predicate()(compare_numerics(left, right), 0);
            }));
  add_pairs({kFloat4, kFloat8}, compare_others);
  for (const TypeId type : {kBool, kOid, kDate, kTime, kTimestamp, kTimestampTz, kXid8}) {
    add_pairs({type}, compare_integers);
  }
  for (const TypeId type : {kChar, kBytea, kUuid, kPgLsn, kAnyEnum, kInet, kMacAddress, kRowId,
                            kBit, kVarbit, kTimeTz, kRegconfig})
    add_pairs({type}, compare_strings);
  for (const TypeId type : {kBpchar, kInterval, kJsonb, kRecord, kAnyArray, kAnyRange,
                            kAnyMultirange, kCitext, kTsVector, kTsQuery}) {
    add_pairs({type}, compare_others);
  }
}

}  // namespace

void add_comparison_operators(FunctionBuilder& builder) {
  add_comparison<std::equal_to<>>(builder, "=", ComparisonKind::kEqual);
  add_comparison<std::not_equal_to<>>(builder, "<>", ComparisonKind::kNotEqual);
  add_comparison<std::less<>>(builder, "<", ComparisonKind::kLess);
  add_comparison<std::less_equal<>>(builder, "<=", ComparisonKind::kLessOrEqual);
  add_comparison<std::greater<>>(builder, ">", ComparisonKind::kGreater);
  add_comparison<std::greater_equal<>>(builder, ">=", ComparisonKind::kGreaterOrEqual);
}

}  // namespace holdfast::sql
