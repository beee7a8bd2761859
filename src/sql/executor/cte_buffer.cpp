#include "sql/executor/cte_buffer.h"

#include "common/fiber.h"
#include "sql/executor/plan_executor.h"

namespace holdfast::sql {

CteBuffer::CteBuffer(std::uint32_t index, PlanExecutor& executor)
    : buffer_id_{BufferId::Kind::kCte, index},
      plan_(executor.get_plan().ctes[index]),
      executor_(executor),
      rows_(executor) {}

void CteBuffer::build_source() {
  if (input_ == nullptr) input_ = &executor_.build_operator(*plan_.source.plan);
}

bool CteBuffer::advance_source() {
  if (is_finished_) return false;
  check_stack_depth();
  build_source();
  call_unless_failed(failure_, [&] {
    if (!std::exchange(is_started_, true)) input_->start_rows();
    is_finished_ = !input_->read_next();
  });
  return !is_finished_;
}

std::optional<std::string_view> CteBuffer::read_row(std::size_t index) {
  if (index == rows_.get_row_count()) {
    if (is_finished_) return std::nullopt;
    plan_.is_repeatable ? executor_.compute_buffer(buffer_id_, [this] { compute_row(); })
                        : compute_row();
    if (is_finished_) return std::nullopt;
  }
  return rows_.get_row(index);
}

void CteBuffer::compute_row() {
  if (source_slots_) restore_source_slots();
  if (!advance_source()) return;
  row_.clear();
  call_unless_failed(failure_, [&] {
    executor_.get_evaluator().append_stored_values(row_, plan_.source.outputs);
  });
  rows_.append_row(row_);
  if (source_slots_) copy_source_slots();
}

void CteBuffer::drain_source() {
  while (advance_source()) {
    executor_.get_runtime().check_interrupts();
    // An output may fail or have a side effect.
    for (const ExpressionPtr& output : plan_.source.outputs) {
      executor_.get_evaluator().evaluate_expression(*output);
    }
  }
}

void CteBuffer::clear() {
  failure_ = nullptr;
  is_started_ = false;
  is_finished_ = false;
  source_slots_.reset();
  rows_.clear();
  trim_scratch_string(row_);
}

bool CteBuffer::can_pause() {
  PausedState unused_state;
  return !failure_ && (!is_started_ || is_finished_ || input_->save_state(unused_state));
}

void CteBuffer::copy_source_slots() {
  append_slots(source_slots_.emplace(), executor_.get_evaluator().get_slots(), plan_.source_slots);
}

void CteBuffer::restore_source_slots() {
  restore_slots(*source_slots_, executor_.get_evaluator().get_slots(), plan_.source_slots);
}

std::string CteBuffer::save_state() {
  if (!is_started_ && !is_finished_) return {};
  PausedState state;
  restore_source_slots();
  // The pause is certain, so a source that its spools have made unable to pause runs to its end.
  if (!is_finished_ && (failure_ || !input_->save_state(state))) {
    copy_source_slots();
    while (!is_finished_) compute_row();
  }
  PausedState row_state;
  rows_.save_rows(row_state);
  row_state.write_spools();
  std::string bytes = std::move(row_state.bytes);
  if (is_finished_) return bytes;
  copy_source_slots();
  append_encoded(bytes, *source_slots_);
  state.write_spools();
  return bytes + state.bytes;
}

std::string CteBuffer::save_complete_rows() const {
  PausedState state;
  if (is_finished_ && !rows_.is_large()) rows_.save_rows(state);
  return state.bytes;
}

void CteBuffer::restore_state(std::string_view bytes) {
  if (bytes.empty()) return;
  Decoder state(bytes);
  rows_.restore_rows(state);
  is_started_ = true;
  is_finished_ = state.is_at_end();
  if (is_finished_) return;
  restore_slots(state.read_value<std::string_view>(), executor_.get_evaluator().get_slots(),
                plan_.source_slots);
  input_->resume_rows(state);
}

}  // namespace holdfast::sql
