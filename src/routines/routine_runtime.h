#pragma once

#include <atomic>

#include "common/latch.h"
#include "common/lru_cache.h"
#include "routines/compiled_routine.h"
#include "sql/cache/plan_cache.h"
#include "sql/routine_runner.h"

namespace holdfast::routines {

// Runs the routines of one worker's sessions. It holds only caches.
class RoutineRuntime final : public sql::RoutineRunner {
 public:
  using StatementList = std::shared_ptr<std::vector<EmbeddedStatement>>;

  Value call_routine(sql::ObjectId routine_id, sql::Arguments arguments,
                     std::span<const TypeId> argument_types, sql::Collation collation,
                     ExecutionContext& context) override;
  Value call_trigger(const sql::TriggerCall& call, ExecutionContext& context) override;
  void call_event_trigger(sql::ObjectId routine_id, ExecutionContext& context) override;
  void run_block(std::string_view body, ExecutionContext& context) override;
  Value resume_call(std::string_view suspended_call, sql::LoopRowsFinder find_loop_rows,
                    ExecutionContext& context) override;
  void check_body(const sql::RoutineDefinition& routine, ExecutionContext& context) override;
  void check_domain_value(sql::ObjectId domain_id, const Value& value,
                          const ExecutionContext& caller) override;

  [[nodiscard]] sql::SampleCache& get_samples() { return samples_; }

  // Counts `plan`, which a cache may keep, while the result exists. Empties the thread's caches if
  // their plans are too large, because an entry is sized by its text before it has any.
  [[nodiscard]] std::shared_ptr<void> charge_plan(const sql::StatementPlan& plan,
                                                  const ExecutionContext& context);

  // Parses the text of an EXECUTE, unless it is cached.
  StatementList get_dynamic_statements(std::string_view text, const ExecutionContext& context);

 private:
  static constexpr std::size_t kCacheCapacity = std::size_t{16} << 20;

  // The constraints of a domain, on the value in slot 0.
  struct DomainCheck {
    sql::ExpressionPtr expression;
    std::size_t slot_count;
    sql::CatalogReadSet read_set;
  };

  struct alignas(kFalseSharingSize) ThreadCache {
    LruCache<std::vector<CompiledPtr>> routines{
        2 * kCacheCapacity};  // By the ids of routine and table.
    LruCache<StatementList> dynamic_statements{kCacheCapacity / 2};
    std::shared_ptr<std::atomic<std::size_t>> plan_size =
        std::make_shared<std::atomic<std::size_t>>();
    LruCache<std::shared_ptr<const DomainCheck>> domain_checks{kCacheCapacity / 4};
  };

  ThreadCache& get_cache(const ExecutionContext& context) {
    return caches_[context.access.is_on_write_thread() ? 1 : 0];
  }
  CompiledPtr get_compiled_routine(sql::ObjectId routine_id, const CallSignature& signature,
                                   ExecutionContext& context);

  // One for the worker, and one for its calls on the write thread.
  std::array<ThreadCache, 2> caches_;
  sql::SampleCache samples_{kCacheCapacity / 2};
};

}  // namespace holdfast::routines
