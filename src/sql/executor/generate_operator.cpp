// Calls of set-returning functions.

#include <absl/cleanup/cleanup.h>

#include "sql/catalog/user_types.h"
#include "sql/executor/plan_executor.h"
#include "sql/functions/function_failure.h"
#include "sql/types/format_settings.h"
#include "sql/types/type_modifier.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

// The rows of one call. They depend only on its arguments and the time zone at its start, so a
// loaded state calls the function again with those, and skips the rows that it has returned.
class RunningCall {
 public:
  RunningCall(const GeneratorCall& call, Evaluator& evaluator)
      : call_(*call.call),
        source_(call),
        result_slots_(call.result_slots),
        evaluator_(evaluator),
        arguments_(call_.arguments.size()),
        row_(call.fields.empty() ? result_slots_.size() : 1) {}

  void start_call() {
    row_count_ = 0;
    if (!evaluator_.evaluate_arguments(call_, arguments_)) return;
    time_zone_ = get_session_time_zone();
    create_generator();
  }

  // Assigns the result slots. Returns false, and sets them to NULL, once the call has ended.
  bool read_next() {
    if (generator_ && !generate_row()) generator_.reset();
    Value* slots = evaluator_.get_slots();
    for (std::size_t index = 0; index < row_.size(); ++index)
      slots[result_slots_[index]] = generator_ ? std::move(row_[index]) : Value();
    if (!source_.fields.empty()) expand_record(Value(std::move(slots[result_slots_[0]])));
    ++row_count_;
    return generator_ != nullptr;
  }

  void clear() {
    generator_.reset();
    for (Value& argument : arguments_) argument.assign_null();
  }

  void serialize_state(OperatorState& state) {
    bool is_running = generator_ != nullptr;
    state.serialize_fields(is_running);
    if (!is_running) return;
    std::string time_zone_name = time_zone_.name();
    state.serialize_fields(arguments_, time_zone_name, row_count_);
    state.add_load_cost(row_count_ * sizeof(Value));
    if (state.is_loading()) repeat_call(time_zone_name);
  }

 private:
  [[nodiscard]] absl::TimeZone& get_session_time_zone() const {
    return evaluator_.get_runtime().get_context().format_settings.time_zone;
  }

  void expand_record(const Value& record) {
    for (std::size_t index = 0; index < result_slots_.size(); ++index) {
      const GeneratorCall::Field field = source_.fields[index];
      if (!record.is_null() && (record.get_elements().size() != source_.record_size ||
                                record.get_field_types()[field.index] != field.type_id)) {
        throw_sql_error(sqlstate::kDatatypeMismatch,
                        "function return row and query-specified return row do not match");
      }
      Value value = record.is_null() ? record : record.get_elements()[field.index];
      if (field.type_modifier != kNoTypeModifier)
        value = apply_type_modifier(field.type_id, field.type_modifier, value);
      if (!record.is_null())
        check_domain_value(field.domain_id, value, evaluator_.get_runtime().get_context());
      evaluator_.get_slots()[result_slots_[index]] = std::move(value);
    }
  }

  void create_generator() {
    const CallContext context = evaluator_.make_call_context(call_);
    context.check_interrupts();
    generator_ = run_function_code(
        *call_.function, [&] { return call_.function->create_generator(arguments_, context); });
  }

  bool generate_row() {
    return run_function_code(*call_.function, [&] { return generator_->read_next(row_); });
  }

  void repeat_call(const std::string& time_zone_name) {
    if (!absl::LoadTimeZone(time_zone_name, &time_zone_)) {
      throw_formatted_error(sqlstate::kInvalidParameterValue, "time zone {} not recognized",
                            quote_input(time_zone_name));
    }
    const absl::Cleanup restore_time_zone =
        [this, zone = std::exchange(get_session_time_zone(), time_zone_)] {
          get_session_time_zone() = zone;
        };
    create_generator();
    for (std::uint64_t count = 0; count < row_count_ && generate_row(); ++count)
      evaluator_.get_runtime().check_interrupts();
  }

  const Expression& call_;
  const GeneratorCall& source_;
  const std::vector<Slot>& result_slots_;
  Evaluator& evaluator_;
  std::vector<Value> arguments_;
  absl::TimeZone time_zone_;
  std::unique_ptr<RowGenerator> generator_;  // Null once the call has ended.
  std::vector<Value> row_;
  std::uint64_t row_count_ = 0;
};

class GenerateOperator final : public NodeOperator<GenerateNode> {
 public:
  GenerateOperator(const GenerateNode& node, PlanExecutor& executor)
      : NodeOperator(node, executor),
        input_(node.input ? &executor.build_operator(*node.input) : nullptr) {
    calls_.reserve(node.calls.size());
    for (const GeneratorCall& call : node.calls) calls_.emplace_back(call, evaluator_);
  }

  void start_rows() override {
    finish_execution();
    if (input_ != nullptr) input_->start_rows();
    has_input_row_ = false;
  }

  bool read_next() override {
    while (!has_input_row_ || !generate_row()) {
      if (input_ != nullptr ? !input_->read_next() : has_input_row_) return false;
      has_input_row_ = true;
      ordinality_ = 0;
      for (RunningCall& call : calls_) call.start_call();
    }
    return true;
  }

  void finish_execution() override {
    for (RunningCall& call : calls_) call.clear();
  }

  void serialize_state(OperatorState& state) override {
    state.serialize_fields(has_input_row_, ordinality_);
    for (RunningCall& call : calls_) call.serialize_state(state);
    if (input_ == nullptr) return;
    state.keep_slots();
    input_->serialize_state(state);
  }

 private:
  bool generate_row() {
    runtime_.check_interrupts();
    bool has_row = false;
    for (RunningCall& call : calls_) has_row |= call.read_next();
    if (node_.ordinality_slot) slots_[*node_.ordinality_slot].assign_integer(++ordinality_);
    return has_row;
  }

  Operator* input_;
  bool has_input_row_ = false;
  std::vector<RunningCall> calls_;
  std::int64_t ordinality_ = 0;
};

}  // namespace

OperatorPtr make_operator(const GenerateNode& node, PlanExecutor& executor) {
  return std::make_unique<GenerateOperator>(node, executor);
}

}  // namespace holdfast::sql
