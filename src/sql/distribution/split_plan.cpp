#include "sql/distribution/split_plan.h"

#include <absl/cleanup/cleanup.h>

#include "sql/distribution/query_splitter.h"
#include "sql/types/storage_encoding.h"

namespace holdfast::sql {
namespace {

struct QuotaSink final : RowSink {
  void start_result(const std::shared_ptr<const StatementDescription>& /*description*/) override {}
  bool write_row(std::span<const Value> row) override {
    ++quotas[static_cast<PairIndex>(row[0].get_integer())];
    return true;
  }

  RowQuotas quotas;
};

// On the write thread, a lock is not remembered by the worker, and few statements can meet it.
void run_without_keeping_locks(PreparedPlan& plan, std::span<const Value> parameters,
                               ExecutionContext& context, RowSink& sink) {
  context.access.run_on_write_thread([&] {
    LockClient& locks = context.access.get_locks();
    const absl::Cleanup release_locks = [&, number = locks.get_savepoint_number()] {
      locks.set_savepoint_number(number);
      locks.release_provisional_lock();
    };
    locks.set_savepoint_number(SavepointNumber{UINT64_MAX});  // That of provisional locks.
    plan.run_step(parameters, {}, context, sink, {});
  });
}

}  // namespace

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
  if (quota_fragment_plan) {
    const RowQuotas& quotas = context.distribution->row_quotas;
    if (quotas.empty()) {
      run_without_keeping_locks(*fragment_plans.front(), parameters, context, sink);
    } else if (const auto quota = quotas.find(context.distribution->get_own_pair());
               quota != quotas.end()) {
      const Value limit = Value::from_integer(quota->second);
      quota_fragment_plan->run_step(parameters, {&limit, 1}, context, sink, {});
    }
    return {sink.take_rows()};
  }
  for (const PreparedPlanPtr& plan : fragment_plans) {
    plan->run_step(parameters, {}, context, sink, {});
    rows.push_back(sink.take_rows());
  }
  return rows;
}

void SplitPlan::require_locked_rows(std::span<const Value> parameters, std::span<const Value> rows,
                                    ExecutionContext& context) const {
  if (!quota_merge_plan) return;
  QuotaSink sink;
  quota_merge_plan->run_step(parameters, rows, context, sink, {});
  DistributionContext& distribution = *context.distribution;
  if (sink.quotas == distribution.row_quotas) return;
  // If other transactions have taken a pair's candidates meanwhile, the search starts again.
  distribution.require_rows_again(distribution.row_quotas.empty() ? sink.quotas : RowQuotas(),
                                  context);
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
  SplitPlan plan{.text = statement.text, .merge_plan = plan_part()};
  while (plan.fragment_plans.size() < part.fragment_count) {
    part.fragment_index = plan.fragment_plans.size();
    plan.fragment_plans.push_back(plan_part());
  }
  if (part.needs_quotas) {
    part.is_for_quotas = true;
    plan.quota_fragment_plan = plan_part();
    part.fragment_index.reset();
    plan.quota_merge_plan = plan_part();
  }
  return whole_plan.split_plan = std::make_shared<const SplitPlan>(std::move(plan));
}

}  // namespace holdfast::sql
