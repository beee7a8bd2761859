#include "sql/functions/large_values.h"

#include <algorithm>

#include "common/background_job.h"
#include "common/large_strings.h"
#include "sql/execution_context.h"
#include "sql/functions/routine_calls.h"
#include "sql/types/format_settings.h"
#include "sql/types/storage_encoding.h"
#include "sql/types/type_info.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

Value parse_bytes(TypeId type, std::string_view bytes, InputFormat format,
                  const FormatSettings& settings) {
  return format == InputFormat::kBinary ? parse_binary_value(type, bytes)
                                        : parse_text_value(type, bytes, settings);
}

// A function that prints arguments of any type is stable only because of some of those types.
bool prints_without_settings(const Function& function, const CallContext& context) {
  using enum TypeId;
  const auto is_polymorphic = [](TypeId type) {
    return type == kAny || type == kAnyElement || type == kAnyArray;
  };
  return function.volatility == Volatility::kStable &&
         (function.result_type == kText || function.result_type == kJson ||
          function.result_type == kJsonb) &&
         std::ranges::any_of(function.parameter_types, is_polymorphic) &&
         std::ranges::none_of(context.argument_types, is_text_format_session_dependent);
}

template <typename Appender>
void append_in_background(std::string& output, std::size_t copy_count,
                          const ExecutionContext& context, const Appender& append_bytes) {
  DataAccess& access = context.access;
  const std::string bytes = compute_in_background(
      access.get_scheduler(),
      [append_bytes](const auto& /*is_abandoned*/) {
        std::string result;
        append_bytes(result);
        return result;
      },
      [&access] { access.check_interrupts(); });
  prefault_heap(access.get_scheduler(), bytes.size(), copy_count);
  reserve_large_append(output, bytes.size());
  output += bytes;
}

}  // namespace

Value call_with_large_argument(const Function& function, Arguments arguments,
                               const CallContext& context) {
  DataAccess& access = context.execution->access;
  const auto is_large = [](const Value& value) {
    return value.get_heap_size() >= Value::kLargeSize;
  };
  const auto is_large_list = [&](const Value& value) {
    return is_large(value) && value.get_kind() == Value::Kind::kList;
  };
  // A comparison, except of jsonb, mostly ends at the first bytes, and a job would need a copy of
  // each list element.
  const bool is_independent = function.volatility == Volatility::kImmutable &&
                              (function.comparison_kind == ComparisonKind::kNone ||
                               context.argument_types[0] == TypeId::kJsonb) &&
                              std::ranges::none_of(arguments, is_large_list);
  if (std::ranges::none_of(arguments, is_large) || is_routine_caller(function) ||
      (!is_independent && !prints_without_settings(function, context))) {
    access.check_interrupts();
    return function.evaluate(arguments, context);
  }
  return call_in_background(function.evaluate, arguments, context);
}

Value call_in_background(ScalarFunction evaluate, Arguments arguments, const CallContext& context) {
  if (context.execution == nullptr) return evaluate(arguments, context);
  DataAccess& access = context.execution->access;
  std::vector<Value> copies(arguments.begin(), arguments.end());
  return compute_in_background(
      access.get_scheduler(),
      [evaluate, copies = std::move(copies), result_type = context.result_type,
       types = std::vector(context.argument_types.begin(), context.argument_types.end())](
          const std::atomic<bool>& is_abandoned) {
        return evaluate(copies, {types, result_type, nullptr, &is_abandoned});
      },
      [&access] { access.check_interrupts(); });
}

Value call_in_background_if_large(ScalarFunction evaluate, Arguments arguments,
                                  const CallContext& context) {
  return std::ranges::any_of(arguments, is_large_string)
             ? call_in_background(evaluate, arguments, context)
             : evaluate(arguments, context);
}

Value parse_input_value(Scheduler& scheduler, TypeId type, std::string_view bytes,
                        InputFormat format, const FormatSettings& settings,
                        const std::function<void()>& check_interrupts) {
  // For a string, the job's copy of the input would take as long as the parsing.
  if (bytes.size() < Value::kLargeSize || get_type_info(type).category == TypeCategory::kString ||
      (type == TypeId::kBytea && format == InputFormat::kBinary)) {
    return parse_bytes(type, bytes, format, settings);
  }
  return compute_in_background(
      scheduler,
      [type, input = std::string(bytes), format, settings](const auto&) {
        return parse_bytes(type, input, format, settings);
      },
      check_interrupts);
}

void append_large_output(std::string& output, TypeId type, const Value& value, InputFormat format,
                         const ExecutionContext& context) {
  // For `output`, a COPY message, a staged string and a reply.
  append_in_background(
      output, 4, context, [=, settings = context.format_settings](std::string& bytes) {
        format == InputFormat::kBinary ? append_binary_value(bytes, type, value)
                                       : append_text_value(bytes, type, value, settings);
      });
}

void append_large_key_value(std::string& output, TypeId type, const Value& value, KeyOrder order,
                            const ExecutionContext& context) {
  check_encoded_row_size(output.size());
  if (!is_large_string(value)) {
    context.access.check_interrupts();
    return append_key_value(output, type, value, order);
  }
  // For `output` and a sort buffer or hash table, which also gets the value.
  append_in_background(output, 3, context,
                       [=](std::string& key) { append_key_value(key, type, value, order); });
}

}  // namespace holdfast::sql
