#include "sql/distribution/split_plan.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>

#include "common/digest.h"
#include "sql/distribution/paged_scan.h"
#include "sql/distribution/query_splitter.h"
#include "sql/executor/evaluator.h"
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

// The statement may never reach a subquery, so an error of its fragment waits until it does.
std::string run_conditional_fragment(absl::FunctionRef<void()> run_fragment, EncodingSink& sink) {
  try {
    run_fragment();
  } catch (const SqlException& exception) {
    if (!is_data_error(exception) ||
        exception.get_error().sqlstate == sqlstate::kProgramLimitExceeded)
      throw;
    return sink.take_rows() + encode_fragment_error(exception.get_error());
  }
  return sink.take_rows();
}

bool locks_all_candidates(const RowQuotas& quotas) {
  return !quotas.empty() && quotas.begin()->second.locks_all_candidates;
}

// Calls `visit(row, pair, key)` for each encoded row of the fragment of a Claim.
void visit_claim_rows(std::string_view bytes, const PreparedPlan& fragment_plan,
                      const auto& visit) {
  skip_fragment_errors(bytes);
  for (Row row(fragment_plan.get_plan().columns->size()); !bytes.empty();
       skip_fragment_errors(bytes)) {
    const std::string_view start = bytes;
    for (Value& value : row) read_stored_value(bytes, value);
    visit(start.substr(0, start.size() - bytes.size()),
          static_cast<PairIndex>(row[row.size() - 2].get_integer()), row.back().get_string());
  }
}

// Returns the sorted hashes of the rows of the claims that `is_included`.
std::vector<std::uint64_t> hash_claim_rows(const SplitPlan& plan, std::span<const Value> rows,
                                           ExecutionContext& context, const auto& is_included) {
  std::vector<std::uint64_t> hashes;
  for (std::size_t claim_index = 0; claim_index < plan.claim_indexes.size(); ++claim_index) {
    const std::size_t index = plan.claim_indexes[claim_index];
    visit_claim_rows(rows[index].get_string(), *plan.fragment_plans[index],
                     [&](std::string_view row, PairIndex pair, std::string_view key) {
                       context.access.check_interrupts();
                       if (!is_included({claim_index, pair, std::string(key)})) return;
                       Digest digest;
                       digest.add_values(claim_index, row);
                       hashes.push_back(digest.get_hash());
                     });
  }
  std::ranges::sort(hashes);
  return hashes;
}

// Always ends the step, which undoes the effects of the trace.
[[noreturn]] void trace_statement(const SplitPlan& plan, std::span<const Value> parameters,
                                  std::span<const Value> rows, ExecutionContext& context) {
  DistributionContext& distribution = *context.distribution;
  // Its conditions would be confirmed when the rows can no longer be gathered again.
  if (plan.has_confirmation && distribution.is_opening_query)
    distribution.require_all_candidates(context);
  distribution.consumed_rows.clear();
  const bool has_written = context.access.run_on_write_thread([&] {
    DiscardingSink sink;
    plan.quota_merge_plan->run_step(parameters, rows, context, sink, {});
    return context.access.get_writer().has_written_entry();
  });
  // Such a condition must also write for the rows that it rejects.
  if (plan.has_confirmation && (has_written || distribution.has_operations()))
    distribution.require_all_candidates(context);
  const auto consumed_rows = std::exchange(distribution.consumed_rows, {});
  RowQuotas quotas;
  for (const auto& [claim_index, pair, key] : consumed_rows)
    quotas[pair].keys[claim_index].push_back(key);
  quotas[distribution.get_own_pair()].row_hashes = hash_claim_rows(
      plan, rows, context,
      [&](const DistributionContext::ConsumedRow& row) { return consumed_rows.contains(row); });
  distribution.require_rows_again(std::move(quotas), context);
}

PreparedPlanPtr require_traced_rows(const SplitPlan& plan, std::span<const Value> parameters,
                                    std::span<const Value> rows, ExecutionContext& context) {
  DistributionContext& distribution = *context.distribution;
  const auto has_no_rows = [&](std::size_t index) { return rows[index].get_string().empty(); };
  if (locks_all_candidates(distribution.row_quotas) ||
      (distribution.row_quotas.empty() && std::ranges::all_of(plan.claim_indexes, has_no_rows)))
    return plan.merge_plan;
  if (distribution.row_quotas.empty()) trace_statement(plan, parameters, rows, context);
  const auto include_row = [](const DistributionContext::ConsumedRow&) { return true; };
  const std::vector<std::uint64_t> locked_hashes =
      hash_claim_rows(plan, rows, context, include_row);
  const auto& traced_hashes = distribution.row_quotas[distribution.get_own_pair()].row_hashes;
  if (!std::ranges::includes(locked_hashes, traced_hashes) &&
      !(plan.claims_all_rows && std::ranges::includes(traced_hashes, locked_hashes)))
    distribution.require_rows_again({}, context);
  return plan.traced_merge_plan;
}

}  // namespace

bool EncodingSink::write_row(std::span<const Value> row) {
  const std::size_t earlier_size = rows_.size();
  for (const Value& value : row) append_stored_value(rows_, value);
  runtime_.charge_memory(rows_.size() - earlier_size);
  check_transfer_size(runtime_.get_charged_size());
  return rows_.size() < page_size_;
}

std::vector<std::string> SplitPlan::run_fragments(std::span<const Value> parameters,
                                                  ExecutionContext& context) const {
  std::vector<std::string> rows(fragment_plans.size());
  if (const std::size_t size = context.distribution->page_size; size > 0 && rows.size() == 1) {
    // The settings may change before a cursor's first FETCH.
    const bool is_deferred = context.distribution->is_opening_query && reads_settings;
    ScanPage page =
        read_first_page(*fragment_plans[0], parameters, is_deferred ? 0 : size, context);
    context.distribution->paused_scan = std::move(page.paused_scan);
    rows[0] = std::move(page.rows);
    return rows;
  }
  EncodingSink sink(context);
  const RowQuotas& quotas = context.distribution->row_quotas;
  const auto quota = quotas.find(context.distribution->get_own_pair());
  for (std::size_t index = 0; index < fragment_plans.size(); ++index) {
    if (std::ranges::count(follower_indexes, index) > 0) continue;
    const auto claim = std::ranges::find(claim_indexes, index);
    const bool keeps_locks = claim == claim_indexes.end() || locks_all_candidates(quotas);
    const auto run_fragment = [&] {
      if (!keeps_locks)
        return run_without_keeping_locks(*fragment_plans[index], parameters, context, sink);
      fragment_plans[index]->run_step(parameters, {}, context, sink, {});
    };
    if (keeps_locks || quotas.empty()) {
      if (!merge_plan->get_plan().subqueries.empty() && (keeps_locks || traced_merge_plan)) {
        rows[index] = run_conditional_fragment(run_fragment, sink);
        continue;
      }
      run_fragment();
    } else if (quota != quotas.end()) {
      const auto claim_index = static_cast<std::size_t>(claim - claim_indexes.begin());
      if (traced_merge_plan && !quota->second.keys.contains(claim_index)) continue;
      quota_fragment_plans.at(index)->run_step(
          parameters, make_quota_literals(quota->second, claim_index), context, sink, {});
    }
    rows[index] = sink.take_rows();
  }
  if (follower_indexes.empty() || quota == quotas.end()) return rows;

  RowQuota claimed_rows;
  visit_claim_rows(rows[claim_indexes.at(0)], *fragment_plans[claim_indexes[0]],
                   [&](std::string_view /*row*/, PairIndex /*pair*/, std::string_view key) {
                     claimed_rows.keys[0].emplace_back(key);
                   });
  for (const std::size_t index : follower_indexes) {
    quota_fragment_plans.at(index)->run_step(parameters, make_quota_literals(claimed_rows, 0),
                                             context, sink, {});
    rows[index] = sink.take_rows();
  }
  return rows;
}

PreparedPlanPtr SplitPlan::require_locked_rows(std::span<const Value> parameters,
                                               std::span<const Value> rows,
                                               ExecutionContext& context) const {
  if (!quota_merge_plan) return merge_plan;
  if (traced_merge_plan) return require_traced_rows(*this, parameters, rows, context);
  if (claims_all_rows && !context.distribution->row_quotas.empty()) return merge_plan;
  QuotaSink sink;
  quota_merge_plan->run_step(parameters, rows, context, sink, {});
  DistributionContext& distribution = *context.distribution;
  if (distribution.row_quotas.empty()
          ? sink.quotas.empty()
          : count_rows(sink.quotas) >= count_rows(distribution.row_quotas))
    return merge_plan;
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
  plan.claims_all_rows = part.claims_all_rows;
  plan.reads_settings = part.reads_settings;
  plan.setting_names = part.setting_names;
  plan.implicit_setting_names = part.implicit_setting_names;
  plan.claim_indexes = part.claim_indexes;
  plan.follower_indexes = part.follower_indexes;
  if (!plan.claim_indexes.empty()) {
    part.variant = QueryPart::Variant::kForQuotas;
    for (const auto* indexes : {&plan.claim_indexes, &plan.follower_indexes}) {
      for (const std::size_t index : *indexes) {
        part.fragment_index = index;
        plan.quota_fragment_plans[index] = plan_part();
      }
    }
    part.fragment_index.reset();
    plan.quota_merge_plan = plan_part();
    part.variant = QueryPart::Variant::kAfterTrace;
    if (part.is_traced) plan.traced_merge_plan = plan_part();
    plan.has_confirmation = part.has_confirmation;
  }
  return whole_plan.split_plan = std::make_shared<const SplitPlan>(std::move(plan));
}

}  // namespace holdfast::sql
