#include "sql/distribution/split_plan.h"

#include "sql/distribution/query_splitter.h"
#include "sql/types/storage_encoding.h"

namespace holdfast::sql {

bool EncodingSink::write_row(std::span<const Value> row) {
  const std::size_t earlier_size = rows_.size();
  for (const Value& value : row) append_stored_value(rows_, value);
  runtime_.charge_memory(rows_.size() - earlier_size);
  check_transfer_size(runtime_.get_charged_size());
  return true;
}

std::vector<std::string> SplitPlan::run_fragments(std::span<const Value> parameters,
                                                  ExecutionContext& context) const {
  std::vector<std::string> rows;
  EncodingSink sink(context);
  for (const PreparedPlanPtr& plan : fragment_plans) {
    plan->run_step(parameters, {}, context, sink, {});
    rows.push_back(sink.take_rows());
  }
  return rows;
}

std::shared_ptr<const SplitPlan> get_split_plan(const StatementData& statement,
                                                PreparedPlan& whole_plan,
                                                std::span<const Value> parameters,
                                                SampleCache& samples, ExecutionContext& context) {
  if (whole_plan.split_plan && whole_plan.split_plan->text == statement.text)
    return whole_plan.split_plan;
  QueryPart part;
  const auto plan_part = [&] {
    return std::make_shared<PreparedPlan>(
        statement,
        PreparedPlan::Options{.parameters = {whole_plan.get_requested_types(), parameters},
                              .samples = samples,
                              .part = &part},
        context);
  };
  SplitPlan plan{statement.text, plan_part(), {}};
  while (plan.fragment_plans.size() < part.fragment_count) {
    part.fragment_index = plan.fragment_plans.size();
    plan.fragment_plans.push_back(plan_part());
  }
  return whole_plan.split_plan = std::make_shared<const SplitPlan>(std::move(plan));
}

}  // namespace holdfast::sql
