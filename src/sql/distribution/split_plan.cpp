#include "sql/distribution/split_plan.h"

#include <absl/cleanup/cleanup.h>

#include <array>

#include "sql/distribution/query_splitter.h"
#include "sql/types/storage_encoding.h"

namespace holdfast::sql {
namespace {

struct QuotaSink final : RowSink {
  void start_result(const std::shared_ptr<const StatementDescription>& /*description*/) override {}
  bool write_row(std::span<const Value> row) override {
    for (std::size_t claim_index = 0; 2 * claim_index < row.size(); ++claim_index) {
      RowQuota& quota = quotas[static_cast<PairIndex>(row[2 * claim_index].get_integer())];
      quota.keys[claim_index].emplace_back(row[2 * claim_index + 1].get_string());
      if (claim_index == 0) ++quota.row_count;
    }
    return true;
  }

  RowQuotas quotas;
};

std::int64_t count_rows(const RowQuotas& quotas) {
  std::int64_t row_count = 0;
  for (const auto& [pair, quota] : quotas) row_count += quota.row_count;
  return row_count;
}

// See apply_quota().
std::array<Value, 2> make_quota_literals(const RowQuota& quota, std::size_t claim_index) {
  std::vector<Value> keys;
  if (const auto entry = quota.keys.find(claim_index); entry != quota.keys.end()) {
    for (const std::string& key : entry->second) keys.push_back(Value::from_string(key));
  }
  return {Value::from_integer(quota.row_count), Value::from_array(std::move(keys))};
}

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
  const RowQuotas& quotas = context.distribution->row_quotas;
  const auto quota = quotas.find(context.distribution->get_own_pair());
  std::size_t claim_index = 0;
  for (std::size_t index = 0; index < fragment_plans.size(); ++index) {
    const auto quota_plan = quota_fragment_plans.find(index);
    if (quota_plan == quota_fragment_plans.end()) {
      fragment_plans[index]->run_step(parameters, {}, context, sink, {});
    } else if (quotas.empty()) {
      run_without_keeping_locks(*fragment_plans[index], parameters, context, sink);
    } else if (quota != quotas.end()) {
      quota_plan->second->run_step(parameters, make_quota_literals(quota->second, claim_index++),
                                   context, sink, {});
    }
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
  if (distribution.row_quotas.empty()
          ? sink.quotas.empty()
          : count_rows(sink.quotas) >= count_rows(distribution.row_quotas))
    return;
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
  if (!part.claim_indexes.empty()) {
    part.is_for_quotas = true;
    for (const std::size_t index : std::vector(part.claim_indexes)) {
      part.fragment_index = index;
      plan.quota_fragment_plans[index] = plan_part();
    }
    part.fragment_index.reset();
    plan.quota_merge_plan = plan_part();
  }
  return whole_plan.split_plan = std::make_shared<const SplitPlan>(std::move(plan));
}

}  // namespace holdfast::sql
