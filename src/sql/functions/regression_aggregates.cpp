// The aggregates of two variables.

#include <cmath>

#include "sql/functions/builtin_functions.h"
#include "sql/types/value_archive.h"

namespace holdfast::sql {
namespace {

using Result = std::optional<double>;

// The sums of the inputs, and of the products of their deviations from the means.
struct Moments {
  double count = 0;
  double x_sum = 0;
  double y_sum = 0;
  double xx_sum = 0;
  double yy_sum = 0;
  double xy_sum = 0;
};

// Uses the updates of Youngs and Cramer. `Formula` requires at least one row.
template <typename Formula>
class MomentAccumulator final : public Accumulator {
 public:
  void add_row(Arguments arguments, const CallContext& /*context*/) override {
    const double y_value = arguments[0].get_float();
    const double x_value = arguments[1].get_float();
    const double count = ++moments_.count;
    const double x_deviation = x_value * count - (moments_.x_sum += x_value);
    const double y_deviation = y_value * count - (moments_.y_sum += y_value);
    const double scale = count > 1 ? 1 / (count * (count - 1)) : 0;
    moments_.xx_sum += x_deviation * x_deviation * scale;
    moments_.yy_sum += y_deviation * y_deviation * scale;
    moments_.xy_sum += x_deviation * y_deviation * scale;
  }
  [[nodiscard]] Value get_result(const CallContext& context) const override {
    if (context.result_type == TypeId::kInt8)
      return Value::from_integer(static_cast<std::int64_t>(moments_.count));
    const Result result = moments_.count > 0 ? Formula()(moments_) : Result();
    return result ? Value::from_float(*result) : Value();
  }
  void serialize_state(ValueArchive& archive) override {
    for (double* field : {&moments_.count, &moments_.x_sum, &moments_.y_sum, &moments_.xx_sum,
                          &moments_.yy_sum, &moments_.xy_sum}) {
      Value value = Value::from_float(*field);
      archive.serialize_fields(value);
      *field = value.get_float();
    }
  }

 private:
  Moments moments_;
};

Result divide_unless_zero(double dividend, double divisor) {
  return divisor == 0 ? Result() : dividend / divisor;
}

}  // namespace

void add_regression_aggregates(FunctionBuilder& builder) {
  using enum TypeId;
  const auto add_aggregate = [&]<typename Formula>(std::string_view name, Formula,
                                                   TypeId type = kFloat8) {
    builder.add_aggregate<MomentAccumulator<Formula>>(name, {kFloat8, kFloat8}, type);
  };
  add_aggregate("regr_count", [](const Moments& sums) { return sums.count; }, kInt8);
  add_aggregate("regr_sxx", [](const Moments& sums) { return sums.xx_sum; });
  add_aggregate("regr_syy", [](const Moments& sums) { return sums.yy_sum; });
  add_aggregate("regr_sxy", [](const Moments& sums) { return sums.xy_sum; });
  add_aggregate("regr_avgx", [](const Moments& sums) { return sums.x_sum / sums.count; });
  add_aggregate("regr_avgy", [](const Moments& sums) { return sums.y_sum / sums.count; });
  add_aggregate("covar_pop", [](const Moments& sums) { return sums.xy_sum / sums.count; });
  add_aggregate("covar_samp", [](const Moments& sums) {
    return divide_unless_zero(sums.xy_sum, sums.count - 1);
  });
  add_aggregate("corr", [](const Moments& sums) {
    return divide_unless_zero(sums.xy_sum, std::sqrt(sums.xx_sum * sums.yy_sum));
  });
  add_aggregate("regr_slope",
                [](const Moments& sums) { return divide_unless_zero(sums.xy_sum, sums.xx_sum); });
  add_aggregate("regr_intercept", [](const Moments& sums) {
    return sums.xx_sum == 0 ? Result()
                            : (sums.y_sum - sums.x_sum * sums.xy_sum / sums.xx_sum) / sums.count;
  });
  add_aggregate("regr_r2", [](const Moments& sums) {
    return sums.xx_sum != 0 && sums.yy_sum == 0
               ? 1
               : divide_unless_zero(sums.xy_sum * sums.xy_sum, sums.xx_sum * sums.yy_sum);
  });
}

}  // namespace holdfast::sql
