#pragma once

// Functions and input parsers do not yield, so they get large strings in a background job.

#include <string_view>

#include "common/scheduler.h"
#include "sql/functions/function_failure.h"
#include "sql/types/key_encoding.h"

namespace holdfast::sql {

inline constexpr std::size_t kMinSizeForInterruptCheck = 1024;

Value call_with_large_argument(const Function& function, Arguments arguments,
                               const CallContext& context);

// Calls `evaluate` in a job, without an execution. May suspend. No argument may be a list.
Value call_in_background(ScalarFunction evaluate, Arguments arguments, const CallContext& context);
// Likewise if an argument is large, and otherwise directly. For the part of a stable function or an
// aggregate that does not depend on the session.
Value call_in_background_if_large(ScalarFunction evaluate, Arguments arguments,
                                  const CallContext& context);

// Returns function.evaluate(arguments, context). May suspend. Precondition: `context.execution`.
inline Value call_scalar_function(const Function& function, Arguments arguments,
                                  const CallContext& context) {
  return run_function_code(function, [&] {
    for (const Value& argument : arguments) {
      if (argument.get_heap_size() >= kMinSizeForInterruptCheck) [[unlikely]] {
        return call_with_large_argument(function, arguments, context);
      }
    }
    return function.evaluate(arguments, context);
  });
}

enum class InputFormat : std::uint8_t { kText, kBinary };

// Returns parse_text_value() or parse_binary_value() of `bytes`. May suspend.
Value parse_input_value(Scheduler& scheduler, TypeId type, std::string_view bytes,
                        InputFormat format, const FormatSettings& settings,
                        const std::function<void()>& check_interrupts = {});

// Returns `kConvert(bytes, context)`, from a job if `bytes` is large. May suspend.
template <Value (*kConvert)(std::string_view, const CallContext&)>
Value convert_large_bytes(std::string_view bytes, const CallContext& context) {
  if (bytes.size() < Value::kLargeSize) return kConvert(bytes, context);
  const Value argument = Value::from_string(bytes);
  return call_in_background(
      [](Arguments arguments, const CallContext& job_context) {
        return kConvert(arguments[0].get_string(), job_context);
      },
      {&argument, 1}, context);
}

inline bool is_large_string(const Value& value) {
  return value.get_kind() == Value::Kind::kHeapString && value.get_heap_size() >= Value::kLargeSize;
}

// Calls append_text_value() or append_binary_value(). Suspends. Precondition: is_large_string().
void append_large_output(std::string& output, TypeId type, const Value& value, InputFormat format,
                         const ExecutionContext& context);

// Calls append_key_value(), and throws 54000 if `output` is too large for a row. May suspend.
void append_large_key_value(std::string& output, TypeId type, const Value& value, KeyOrder order,
                            const ExecutionContext& context);

}  // namespace holdfast::sql
