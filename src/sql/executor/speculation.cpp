#include "sql/executor/speculation.h"

#include <absl/container/inlined_vector.h>

#include <exception>

#include "txn/list_recording.h"

namespace holdfast::sql {
namespace {

// Keeps a result private until its list is applied.
class BufferingSink final : public RowSink {
 public:
  void start_result(const std::shared_ptr<const StatementDescription>& description) override {
    description_ = description;
  }

  bool write_row(std::span<const Value> row) override {
    size_ += sizeof(Value);
    for (const Value& value : row) size_ += sizeof(Value) + value.get_heap_size();
    if (size_ > kMaxSize) throw WriteListAbandoned{};
    values_.insert(values_.end(), row.begin(), row.end());
    ++row_count_;
    return true;
  }

  void deliver_rows(RowSink& sink) const {
    if (description_) sink.start_result(description_);
    for (std::size_t index = 0; index < row_count_; ++index) {
      const std::size_t column_count = values_.size() / row_count_;
      sink.write_row({values_.data() + index * column_count, column_count});
    }
  }

 private:
  static constexpr std::size_t kMaxSize = std::size_t{64} << 10;

  std::shared_ptr<const StatementDescription> description_;
  absl::InlinedVector<Value, 16> values_;
  std::size_t row_count_ = 0;
  std::size_t size_ = 0;
};

enum class Outcome : std::uint8_t { kApplied, kLostCandidates, kFailed };

// `failure` receives an error that is the statement's result if its list is applied.
Outcome record_and_submit(ListRecording& recording, const Interrupts& interrupts,
                          absl::FunctionRef<void()> run, std::exception_ptr& failure) try {
  const std::uint32_t interrupt_count = interrupts.get_thrown_count();
  try {
    run();
  } catch (const SqlException&) {
    // A cancel or a timeout does not depend on what was read, and would not recur.
    if (interrupts.get_thrown_count() != interrupt_count) throw;
    failure = std::current_exception();
  }
  if (recording.submit_list()) return Outcome::kApplied;
  return recording.has_claims() && !recording.has_applied_part() ? Outcome::kLostCandidates
                                                                 : Outcome::kFailed;
} catch (const WriteListAbandoned&) {
  return Outcome::kFailed;
}

Outcome run_with_list(ExecutionContext& context, absl::FunctionRef<void()> run,
                      std::exception_ptr& failure) {
  const auto start_savepoint = [&] { return context.session.start_lock_group(); };
  ListRecording recording(context.access, start_savepoint);
  const Outcome outcome =
      record_and_submit(recording, context.access.get_interrupts(), run, failure);
  if (outcome != Outcome::kApplied) recording.roll_back_parts();
  return outcome;
}

}  // namespace

bool try_run_speculatively(SpeculationBackoff& backoff, ExecutionContext& context, RowSink& sink,
                           absl::FunctionRef<void(RowSink&)> run) {
  // In a call, SKIP LOCKED takes rows that other lists have claimed, and so makes those fail too.
  constexpr int kMaxRunCount = 16;
  if (context.access.is_on_write_thread() || !backoff.take_permission()) return false;
  Outcome outcome = Outcome::kLostCandidates;
  for (int count = 0; count < kMaxRunCount && outcome == Outcome::kLostCandidates; ++count) {
    BufferingSink buffer;
    std::exception_ptr failure;
    context.session.save_sequence_values(context.caller != nullptr);
    outcome = run_with_list(context, [&] { run(buffer); }, failure);
    if (outcome == Outcome::kApplied) {
      backoff.record_success();
      buffer.deliver_rows(sink);
      if (failure) std::rethrow_exception(failure);
      return true;
    }
    context.session.restore_sequence_values();
  }
  if (outcome == Outcome::kFailed) backoff.record_failure();
  return false;
}

}  // namespace holdfast::sql
