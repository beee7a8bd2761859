#include <algorithm>

#include "sql/executor/key_range_iterator.h"
#include "sql/executor/parallel_scan.h"
#include "sql/executor/plan_executor.h"
#include "sql/executor/snapshot_reads.h"
#include "sql/planner/parallel_plans.h"
#include "txn/tree_statistics.h"

namespace holdfast::sql {
namespace {

constexpr double kMaxPartCount = 2048;

class GatherOperator final : public NodeOperator<GatherNode> {
 public:
  GatherOperator(const GatherNode& node, PlanExecutor& executor)
      : NodeOperator(node, executor),
        input_(executor.build_operator(*node.input)),
        scans_(list_divided_scans(*node.input)) {}
  ~GatherOperator() override { cancel_helpers(); }

  void start_rows() override {
    cancel_helpers();
    if (!try_start_helpers()) input_.start_rows();
  }

  bool read_next() override {
    if (parallel_scan_ == nullptr) return input_.read_next();
    runtime_.check_interrupts();
    if (unread_rows_.empty() && !take_batch()) return false;
    unread_rows_ = restore_slots(unread_rows_.substr(1), slots_, node_.slots);
    return true;
  }

  void finish_execution() override { cancel_helpers(); }

  // The consumer reads all rows before it returns one.
  void serialize_state(OperatorState& /*state*/) override { HOLDFAST_UNREACHABLE(); }

 private:
  void cancel_helpers() {
    for (const std::shared_ptr<HelperTask>& helper : std::exchange(helpers_, {}))
      helper->cancel_task();
    parallel_scan_.reset();
    batch_.reset();
    unread_rows_ = {};
  }

  bool take_batch() {
    batch_ = parallel_scan_->get_exchange().take_batch(runtime_.get_access());
    if (batch_) {
      unread_rows_ = *batch_;
      return true;
    }
    if (parallel_scan_->has_spilled()) runtime_.get_spill_policy().mark_irreproducible();
    helpers_.clear();
    return false;
  }

  // Helpers take no locks. Returns whether the transaction can do without those of the scans.
  bool try_use_snapshot(std::span<const ScanPart> ranges) {
    if (runtime_.get_concurrency_mode() != ConcurrencyMode::kTwoPhaseLocking) return true;
    SnapshotReadSet* reads = runtime_.get_context().snapshot_reads;
    if (reads == nullptr || !executor_.get_plan().only_reads()) return false;
    if (reads->is_available() && runtime_.get_context().caller == nullptr)
      reads->start_if_large(executor_.get_plan().root.plan->estimated_cost, executor_.get_plan(),
                            runtime_.get_access());
    if (!reads->is_active()) return false;
    for (const ScanPart& range : ranges) reads->add_range(get_tree_id(range), range.range);
    for (const TreeId tree_id : *node_.other_tree_ids) reads->add_range(tree_id, {});
    return true;
  }

  [[nodiscard]] TreeId get_tree_id(const ScanPart& part) const {
    return get_scanned_tree(*scans_[part.scan_index].node);
  }

  // Returns the whole range of each scan that has one. After an error it returns none, because only
  // a serial run shows whether the statement reaches that error.
  std::vector<ScanPart> list_ranges() try {
    std::vector<ScanPart> ranges;
    const auto is_true = [this](const ExpressionPtr& test) {
      return evaluator_.test_condition(test);
    };
    for (std::size_t index = 0; index < scans_.size(); ++index) {
      if (!std::ranges::all_of(scans_[index].one_time_conditions, is_true)) continue;
      KeyRangeIterator iterator(*scans_[index].node, evaluator_);
      iterator.start_ranges(nullptr, /*is_resumed=*/false);
      if (iterator.advance_range())
        ranges.push_back({index, iterator.make_range(), iterator.take_found_row_keys()});
    }
    return ranges;
  } catch (const SqlException& exception) {
    if (!is_data_error(exception)) throw;
    return {};
  }

  // Returns the parts in scan order.
  std::vector<ScanPart> divide_ranges(std::span<const ScanPart> ranges,
                                      std::size_t thread_count) const {
    std::vector<double> entry_counts;
    double entry_count = 0;
    for (const ScanPart& range : ranges)
      entry_count += entry_counts.emplace_back(
          range.row_keys
              ? static_cast<double>(range.row_keys->size())
              : estimate_range_count(runtime_.get_access(), get_tree_id(range), range.range));
    // Equally many large parts for each thread, or else as many small ones as pay off.
    const auto threads = static_cast<double>(thread_count);
    const double round_count =
        std::max(1.0, std::floor(entry_count / node_.preferred_part_size / threads));
    const double part_count = std::floor(
        std::min({round_count * threads, entry_count / node_.min_part_size, kMaxPartCount}));
    std::vector<ScanPart> parts;
    for (std::size_t index = 0; index < ranges.size() && part_count >= 2; ++index)
      append_parts(ranges[index], std::lround(part_count * entry_counts[index] / entry_count),
                   parts);
    return parts;
  }

  void append_parts(const ScanPart& whole, std::size_t part_count,
                    std::vector<ScanPart>& parts) const {
    if (whole.row_keys && part_count > 1) {
      const auto find_start = [&](std::size_t index) {
        return whole.row_keys->begin() +
               static_cast<std::ptrdiff_t>(whole.row_keys->size() * index / part_count);
      };
      for (std::size_t index = 0; index < part_count; ++index)
        parts.push_back(
            {whole.scan_index, {}, std::vector(find_start(index), find_start(index + 1))});
      return;
    }
    const auto first_index = std::ssize(parts);
    parts.push_back(whole);
    if (part_count < 2) return;
    for (std::string& key :
         list_split_keys(runtime_.get_access(), get_tree_id(whole), whole.range, part_count - 1)) {
      parts.back().range.end = key;
      parts.push_back({whole.scan_index, {std::move(key), whole.range.end}});
    }
    if (scans_[whole.scan_index].node->direction == ScanDirection::kBackward)
      std::reverse(parts.begin() + first_index, parts.end());
  }

  bool try_start_helpers() {
    DataAccess& access = runtime_.get_access();
    HelperPool* pool = access.find_helper_pool();
    if (pool == nullptr || executor_.is_helper() || runtime_.get_context().distribution != nullptr)
      return false;
    // A join that spills in a helper returns its rows in an order that depends on the parts.
    if (runtime_.get_spill_policy().is_replaying() &&
        (!node_.other_tree_ids || !node_.other_tree_ids->empty()))
      return false;
    // Before list_ranges(), in which an index search would take locks.
    if (runtime_.get_concurrency_mode() == ConcurrencyMode::kTwoPhaseLocking &&
        !node_.other_tree_ids)
      return false;
    const std::vector<ScanPart> ranges = list_ranges();
    std::vector<ScanPart> parts = divide_ranges(ranges, pool->get_thread_count());
    const std::size_t part_count = parts.size();
    if (part_count < 2 || !try_use_snapshot(ranges)) return false;
    parallel_scan_ = std::make_shared<ParallelScan>(node_, executor_, std::move(parts));
    const AccessOptions options{.snapshot_sequence = access.get_reader().get_snapshot_sequence(),
                                .write_id_limit = access.get_reader().get_write_id_limit()};
    access.run_on_write_thread([&] {
      helpers_ = pool->start_tasks(
          part_count, access.get_session_id(), options,
          [scan = parallel_scan_](DataAccess& helper_access) { scan->run_parts(helper_access); });
    });
    return true;
  }

  Operator& input_;
  const std::vector<DividedScan> scans_;
  std::shared_ptr<ParallelScan> parallel_scan_;  // Null if `input_` runs here.
  std::vector<std::shared_ptr<HelperTask>> helpers_;
  std::optional<std::string> batch_;
  std::string_view unread_rows_;
};

}  // namespace

OperatorPtr make_operator(const GatherNode& node, PlanExecutor& executor) {
  return std::make_unique<GatherOperator>(node, executor);
}

}  // namespace holdfast::sql
