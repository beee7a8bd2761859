#include "sql/functions/function_builder.h"

namespace holdfast::sql {

Function& FunctionBuilder::add_function(std::string_view name, Types parameter_types,
                                        TypeId result_type, Implementation implementation,
                                        Volatility volatility) {
  return table_.functions.emplace_back(
      Function{name, std::move(parameter_types), result_type, implementation.evaluate, volatility});
}

void FunctionBuilder::add_with_optional_parameter(std::string_view name, Types parameter_types,
                                                  TypeId result_type, ScalarFunction evaluate,
                                                  Volatility volatility) {
  add_function(name, parameter_types, result_type, evaluate, volatility);
  parameter_types.pop_back();
  add_function(name, std::move(parameter_types), result_type, evaluate, volatility);
}

Function& FunctionBuilder::add_variadic_function(std::string_view name, Types parameter_types,
                                                 TypeId result_type, ScalarFunction evaluate,
                                                 Volatility volatility) {
  Function& function =
      add_function(name, std::move(parameter_types), result_type, evaluate, volatility);
  function.is_strict = false;
  function.is_variadic = true;
  return function;
}

Function& FunctionBuilder::add_operator(std::string_view name, Types parameter_types,
                                        TypeId result_type, Implementation implementation,
                                        Volatility volatility) {
  Function& function = table_.operators.emplace_back(
      Function{name, std::move(parameter_types), result_type, implementation.evaluate, volatility});
  function.evaluate_batch = implementation.evaluate_batch;
  return function;
}

Function& FunctionBuilder::add_generator(std::string_view name, Types parameter_types,
                                         TypeId result_type, RowGeneratorFactory create_generator) {
  Function& function = add_function(name, std::move(parameter_types), result_type, nullptr);
  function.create_generator = create_generator;
  return function;
}

void FunctionBuilder::add_cast(TypeId source_type, TypeId target_type, CastContext context,
                               Implementation implementation, Volatility volatility) {
  table_.casts.push_back({source_type, target_type, context, implementation.evaluate, volatility});
}

void FunctionBuilder::add_with_locales(void (*add_unicode)(FunctionBuilder&),
                                       void (*add_ascii)(FunctionBuilder&)) {
  add_unicode(*this);
  FunctionBuilder ascii_builder;
  add_ascii(ascii_builder);
  for (const auto list : {&FunctionTable::functions, &FunctionTable::operators}) {
    const std::vector<Function>& variants = ascii_builder.table_.*list;
    auto function = (table_.*list).end() - std::ssize(variants);
    for (const Function& variant : variants) {
      (function++)->ascii_variant = std::make_shared<const Function>(variant);
    }
  }
}

std::unique_ptr<RowGenerator> make_element_generator(Value array) {
  return make_row_generator(
      [elements = std::move(array), index = std::size_t{0}](std::span<Value> row) mutable {
        if (index == elements.get_elements().size()) return false;
        row[0] = elements.get_elements()[index++];
        return true;
      });
}

}  // namespace holdfast::sql
