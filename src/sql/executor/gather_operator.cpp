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
        scan_(find_divided_scan(*node.input)),
        ranges_(scan_, evaluator_) {}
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

  void finish_execution() override {
    cancel_helpers();
    ranges_.clear_values();
  }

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
  bool try_use_snapshot(const KeyRange& range) {
    if (runtime_.get_concurrency_mode() != ConcurrencyMode::kTwoPhaseLocking) return true;
    SnapshotReadSet* reads = runtime_.get_context().snapshot_reads;
    if (reads == nullptr || !node_.other_tree_ids || !executor_.get_plan().only_reads())
      return false;
    if (reads->is_available() && runtime_.get_context().caller == nullptr)
      reads->start_if_large(executor_.get_plan().root.plan->estimated_cost, executor_.get_plan(),
                            runtime_.get_access());
    if (!reads->is_active()) return false;
    reads->add_range(get_scanned_tree(scan_), range);
    for (const TreeId tree_id : *node_.other_tree_ids) reads->add_range(tree_id, {});
    return true;
  }

  // Returns the parts in scan order.
  std::vector<KeyRange> divide_range(const KeyRange& range, std::size_t thread_count) const {
    const DataAccess& access = runtime_.get_access();
    const double entry_count = estimate_range_count(access, get_scanned_tree(scan_), range);
    // Equally many large parts for each thread, or else as many small ones as pay off.
    const auto threads = static_cast<double>(thread_count);
    const double round_count =
        std::max(1.0, std::floor(entry_count / node_.preferred_part_size / threads));
    const auto part_count = static_cast<std::size_t>(
        std::min({round_count * threads, entry_count / node_.min_part_size, kMaxPartCount}));
    if (part_count < 2) return {};
    std::vector<KeyRange> parts = {range};
    for (std::string& key :
         list_split_keys(access, get_scanned_tree(scan_), range, part_count - 1)) {
      parts.back().end = key;
      parts.push_back({std::move(key), range.end});
    }
    if (scan_.direction == ScanDirection::kBackward) std::ranges::reverse(parts);
    return parts;
  }

  bool try_start_helpers() {
    DataAccess& access = runtime_.get_access();
    HelperPool* pool = access.find_helper_pool();
    if (pool == nullptr || executor_.get_part_range() != nullptr ||
        runtime_.get_context().distribution != nullptr)
      return false;
    // A join that spills in a helper returns its rows in an order that depends on the parts.
    if (runtime_.get_spill_policy().is_replaying() &&
        (!node_.other_tree_ids || !node_.other_tree_ids->empty()))
      return false;
    ranges_.start_ranges(nullptr, /*is_resumed=*/false);
    if (!ranges_.advance_range()) return false;
    const KeyRange range = ranges_.make_range();
    std::vector<KeyRange> parts = divide_range(range, pool->get_thread_count());
    const std::size_t part_count = parts.size();
    if (part_count < 2 || !try_use_snapshot(range)) return false;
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
  const ScanNode& scan_;
  KeyRangeIterator ranges_;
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
