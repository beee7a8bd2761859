#include "sql/executor/parallel_scan.h"

#include "sql/executor/plan_executor.h"

namespace holdfast::sql {
namespace {

constexpr std::size_t kBatchSize = std::size_t{128} << 10;

// The planner gives a helper no expression that uses the session.
class AbsentSession final : public SessionServices {
 public:
  [[nodiscard]] std::optional<std::string> get_setting(std::string_view) const override {
    throw_absent();
  }
  void set_setting(const ExecutionContext&, std::string_view, std::optional<std::string>,
                   bool) override {
    throw_absent();
  }
  [[nodiscard]] std::optional<std::int64_t> get_sequence_value(TreeId) const override {
    throw_absent();
  }
  [[nodiscard]] TreeId get_last_sequence_id() const override { throw_absent(); }
  void set_sequence_value(TreeId, std::int64_t, bool) override { throw_absent(); }
  bool acquire_advisory_lock(std::string_view, LockMode, WaitPolicy) override { throw_absent(); }
  bool release_advisory_lock(std::string_view, LockMode) override { throw_absent(); }
  void release_all_advisory_locks() override { throw_absent(); }
  bool signal_session(const ExecutionContext&, SessionId, SessionSignal) override {
    throw_absent();
  }
  void send_notice(std::string_view, const SqlError&) override { throw_absent(); }

 private:
  [[noreturn]] static void throw_absent() {
    throw_sql_error(sqlstate::kInternalError, "a function in a parallel scan used the session");
  }
};

StatementPlanPtr make_helper_plan(const GatherNode& node, const StatementPlan& statement) {
  auto plan = std::make_shared<StatementPlan>();
  plan->root.plan = node.input;
  plan->slot_count = statement.slot_count;
  plan->cache_count = statement.cache_count;
  plan->parameter_types = statement.parameter_types;
  plan->literal_types = statement.literal_types;
  return plan;
}

}  // namespace

ParallelScan::ParallelScan(const GatherNode& node, PlanExecutor& executor,
                           std::vector<ScanPart> parts)
    : parts_(std::move(parts)),
      slots_(node.slots),
      plan_(make_helper_plan(node, executor.get_plan())),
      parameters_(executor.get_parameters().begin(), executor.get_parameters().end()),
      format_settings_(executor.get_runtime().get_context().format_settings),
      literal_settings_(executor.get_runtime().get_context().get_literal_settings()),
      work_size_(executor.get_runtime().get_spill_policy().get_work_size(
          executor.get_runtime().get_context())),
      statement_context_(executor.get_runtime().get_context()),
      exchange_(parts_.size()) {}

void ParallelScan::run_parts(DataAccess& access) {
  AbsentSession session;
  FormatSettings format_settings = format_settings_;
  ExecutionContext context{.access = access,
                           .session = session,
                           .authorizer = statement_context_.authorizer,
                           .random = statement_context_.random,
                           .loop = access.get_scheduler().get_loop(),
                           .format_settings = format_settings,
                           .concurrency_mode = ConcurrencyMode::kTransactionSnapshot,
                           .is_read_only = true,
                           .transaction_time = statement_context_.transaction_time,
                           .statement_time = statement_context_.statement_time,
                           .role_id = statement_context_.role_id,
                           .memory_limit = statement_context_.memory_limit,
                           .literal_settings = &literal_settings_};
  std::optional<PlanExecutor> executor;
  std::optional<SqlError> error;
  for (std::optional<std::size_t> index; !error && (index = exchange_.take_part());) {
    try {
      if (!executor)
        std::ranges::copy(parameters_, executor.emplace(plan_, context).get_parameters().begin());
      run_part(*executor, *index);
    } catch (const SqlException& exception) {
      error = exception.get_error();
    }
    exchange_.finish_part(access, *index, error);
  }
}

void ParallelScan::run_part(PlanExecutor& executor, std::size_t part_index) {
  StatementRuntime& runtime = executor.get_runtime();
  runtime.get_spill_policy().set_work_size(work_size_);
  runtime.get_spill_policy().set_enabled(runtime.get_access().get_temporary_space().create_file !=
                                         nullptr);
  Operator& root = executor.start_part(parts_[part_index]);
  std::string rows;
  while (root.read_next()) {
    rows.push_back('\0');  // A row without slots needs a size.
    append_slots(rows, executor.get_evaluator().get_slots(), slots_);
    if (rows.size() < kBatchSize) continue;
    // GCC 12 can report a false -Warray-bounds for a move that follows the test of the size.
    exchange_.add_batch(runtime.get_access(), part_index, rows);
    rows.clear();
  }
  if (runtime.has_spilled()) has_spilled_ = true;
  if (!rows.empty()) exchange_.add_batch(runtime.get_access(), part_index, std::move(rows));
}

}  // namespace holdfast::sql
