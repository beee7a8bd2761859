#pragma once

#include <array>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>

#include "sql/functions/function.h"

// Helpers for defining functions with ordinary C++ signatures.
//
// A parameter is bool, std::int64_t, double, std::string_view, Interval or const Value&; the last
// one may be const CallContext&. The result is one of the same types, a std::string, or a
// std::optional of one, where an absent value is NULL.
namespace holdfast::sql {

namespace builder_detail {

template <typename Parameter>
decltype(auto) get_argument(Arguments arguments, std::size_t index, const CallContext& context) {
  if constexpr (std::is_same_v<Parameter, CallContext>) {
    return context;
  } else if constexpr (std::is_same_v<Parameter, Value>) {
    return arguments[index];
  } else if constexpr (std::is_same_v<Parameter, bool>) {
    return arguments[index].get_bool();
  } else if constexpr (std::is_same_v<Parameter, double>) {
    return arguments[index].get_float();
  } else if constexpr (std::is_same_v<Parameter, std::string_view>) {
    return arguments[index].get_string();
  } else if constexpr (std::is_same_v<Parameter, Interval>) {
    return arguments[index].get_interval();
  } else {
    static_assert(std::is_same_v<Parameter, std::int64_t>);
    return arguments[index].get_integer();
  }
}

template <typename Result>
Value convert_result(Result&& result) {
  if constexpr (std::is_same_v<Result, Value>) {
    return std::forward<Result>(result);
  } else if constexpr (std::is_same_v<Result, bool>) {
    return Value::from_bool(result);
  } else if constexpr (std::is_integral_v<Result>) {
    return Value::from_integer(static_cast<std::int64_t>(result));
  } else if constexpr (std::is_same_v<Result, double>) {
    return Value::from_float(result);
  } else if constexpr (std::is_same_v<Result, Interval>) {
    return Value::from_interval(result);
  } else if constexpr (std::is_convertible_v<Result, std::string_view>) {
    return Value::from_string(result);
  } else {
    return result ? convert_result(std::move(*result)) : Value();
  }
}

template <typename Result, typename... Parameters>
[[gnu::always_inline]] inline Value call_with_arguments(Result (*function)(Parameters...),
                                                        Arguments arguments,
                                                        const CallContext& context) {
  return [&]<std::size_t... kIndexes>(std::index_sequence<kIndexes...>) {
    return convert_result(
        function(get_argument<std::remove_cvref_t<Parameters>>(arguments, kIndexes, context)...));
  }(std::index_sequence_for<Parameters...>());
}

template <typename Result, typename Left, typename Right, typename... Context>
[[gnu::always_inline]] inline Value call_with_operands(Result (*function)(Left, Right, Context...),
                                                       const Value& left, const Value& right,
                                                       const CallContext& context) {
  return convert_result(function(get_argument<std::remove_cvref_t<Left>>({&left, 1}, 0, context),
                                 get_argument<std::remove_cvref_t<Right>>({&right, 1}, 0, context),
                                 static_cast<Context>(context)...));
}

template <typename State>
std::size_t accumulate_batch(ValueColumn argument, RowIndexes rows,
                             Accumulator* const* accumulators, const CallContext& context) {
  std::size_t growth = 0;
  for (const std::size_t row : rows) {
    if (argument[row].is_null()) continue;
    if (argument[row].get_heap_size() > 0) context.check_interrupts();
    auto& state = static_cast<State&>(*accumulators[row]);
    growth -= state.State::get_heap_size();
    state.State::add_row({&argument[row], 1}, context);
    growth += state.State::get_heap_size();
  }
  return growth;
}

}  // namespace builder_detail

// The ScalarFunction that calls the named function `kFunction`.
template <auto kFunction>
Value call_adapted(Arguments arguments, const CallContext& context) {
  return builder_detail::call_with_arguments(kFunction, arguments, context);
}

// Calls `kFunction` with its two arguments swapped.
template <ScalarFunction kFunction>
Value call_commuted(Arguments arguments, const CallContext& context) {
  const std::array types = {context.argument_types[1], context.argument_types[0]};
  return kFunction(std::array{arguments[1], arguments[0]},
                   {types, context.result_type, context.execution, context.is_abandoned});
}

// Converts implicitly from a ScalarFunction or from a lambda without captures.
struct Implementation {
  template <typename Callable>
  Implementation(Callable callable) {
    if constexpr (std::is_convertible_v<Callable, ScalarFunction>) {
      evaluate = callable;
    } else {
      evaluate = [](Arguments arguments, const CallContext& context) {
        return builder_detail::call_with_arguments(+Callable(), arguments, context);
      };
    }
  }

  ScalarFunction evaluate;
  BatchFunction evaluate_batch = nullptr;
};

// Returns the Implementation of a cheap binary operator, with a loop into which that is inlined.
template <typename Lambda>
Implementation vectorize_operator(Lambda lambda) {
  Implementation implementation(lambda);
  implementation.evaluate_batch = [](ValueColumn left, ValueColumn right, RowIndexes rows,
                                     Value* results, const CallContext& context) {
    for (const std::size_t row : rows) {
      if (left[row].is_null() || right[row].is_null()) {
        results[row].assign_null();
        continue;
      }
      if (left[row].get_heap_size() + right[row].get_heap_size() > 0) context.check_interrupts();
      results[row] = builder_detail::call_with_operands(+Lambda(), left[row], right[row], context);
    }
  };
  return implementation;
}

// Builds a FunctionTable. Each returned reference is valid until the next call.
class FunctionBuilder {
 public:
  using Types = std::vector<TypeId>;

  Function& add_function(std::string_view name, Types parameter_types, TypeId result_type,
                         Implementation implementation,
                         Volatility volatility = Volatility::kImmutable);
  // Adds one overload with all of `parameter_types` and one without the last.
  void add_with_optional_parameter(std::string_view name, Types parameter_types, TypeId result_type,
                                   ScalarFunction evaluate,
                                   Volatility volatility = Volatility::kImmutable);
  // The last parameter repeats, and NULL arguments are passed.
  Function& add_variadic_function(std::string_view name, Types parameter_types, TypeId result_type,
                                  ScalarFunction evaluate, Volatility volatility);
  Function& add_operator(std::string_view name, Types parameter_types, TypeId result_type,
                         Implementation implementation,
                         Volatility volatility = Volatility::kImmutable);
  Function& add_generator(std::string_view name, Types parameter_types, TypeId result_type,
                          RowGeneratorFactory create_generator);
  void add_cast(TypeId source_type, TypeId target_type, CastContext context,
                Implementation implementation = nullptr,
                Volatility volatility = Volatility::kImmutable);
  // Both arguments add the same signatures in the same order. The definitions of `add_ascii` become
  // the Function::ascii_variant of the others.
  void add_with_locales(void (*add_unicode)(FunctionBuilder&), void (*add_ascii)(FunctionBuilder&));

  template <typename State>
  Function& add_aggregate(std::string_view name, Types parameter_types, TypeId result_type) {
    Function& function = add_function(name, std::move(parameter_types), result_type, nullptr);
    function.create_accumulator = []() -> std::unique_ptr<Accumulator> {
      return std::make_unique<State>();
    };
    function.accumulate_batch = builder_detail::accumulate_batch<State>;
    return function;
  }

  FunctionTable take_table() { return std::move(table_); }

 private:
  FunctionTable table_;
};

// Returns a RowGenerator whose read_next calls `read_next`, a mutable lambda that owns its state.
template <typename Reader>
std::unique_ptr<RowGenerator> make_row_generator(Reader read_next) {
  class LambdaGenerator final : public RowGenerator {
   public:
    explicit LambdaGenerator(Reader reader) : reader_(std::move(reader)) {}
    bool read_next(std::span<Value> row) override { return reader_(row); }

   private:
    Reader reader_;
  };
  return std::make_unique<LambdaGenerator>(std::move(read_next));
}

// Returns a RowGenerator with one row for each element of `array`.
std::unique_ptr<RowGenerator> make_element_generator(Value array);

}  // namespace holdfast::sql
