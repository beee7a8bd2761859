#include <algorithm>

#include "common/encoding.h"
#include "routines/interpreter.h"
#include "sql/types/type_info.h"

namespace holdfast::routines {

VariableType Interpreter::get_current_type(VariableType type) const {
  if (type.layout && frame_.layouts != routine_->layouts) {
    if (LayoutPtr layout = frame_.layouts->find_layout(type.id)) type.layout = std::move(layout);
  }
  return type;
}

bool Interpreter::update_layouts() {
  if (frame_.layouts->is_current(context_)) return false;
  LayoutSetPtr layouts = frame_.layouts->read_current_layouts(context_);
  // That is usual after a COMMIT, which must not convert the rows of each loop.
  const auto encode_fields = [](const auto& entry) { return encode_value(entry.second->fields); };
  if (std::ranges::equal(layouts->layouts, frame_.layouts->layouts, {}, encode_fields,
                         encode_fields)) {
    frame_.layouts = std::move(layouts);
  } else {
    replace_layouts(std::move(layouts));
  }
  return true;
}

void Interpreter::track_row_type(TypeId type) {
  if (!sql::has_row_elements(type) ||
      frame_.layouts->find_layout(sql::make_row_type(sql::get_definition_id(type))))
    return;
  replace_layouts(frame_.layouts->read_current_layouts(context_, type));
}

// A conversion can fail, and a handler can continue the call, so nothing changes before the last.
void Interpreter::replace_layouts(LayoutSetPtr layouts) {
  const auto convert = [&](const Value& value, TypeId type) {
    return convert_layouts(value, type, *frame_.layouts, *layouts, context_);
  };
  const auto convert_all = [&](std::vector<TypedValue> variables) {
    for (TypedValue& variable : variables) {
      variable.value = convert(variable.value, variable.type);
      if (LayoutPtr layout = layouts->find_layout(variable.type))
        variable.layout = std::move(layout);
    }
    return variables;
  };
  std::vector<TypedValue> variables = convert_all(frame_.variables);
  std::vector<TypedValue> arguments = convert_all(dynamic_arguments_);
  std::vector<LoopState> loops;
  for (LoopState& loop : frame_.loops) {
    loop.load_rows(SIZE_MAX, context_);
    LoopState& converted = loops.emplace_back(LoopState{
        loop.next, loop.last, loop.step, loop.has_iterated, loop.is_over_array, loop.target_type});
    if (!loop.rows.layout) continue;
    // The remaining rows have their columns where the target had its fields.
    const LayoutPtr old_target = frame_.layouts->find_layout(loop.target_type);
    converted.rows.layout = old_target ? layouts->find_layout(loop.target_type) : loop.rows.layout;
    converted.last -= std::exchange(converted.next, 0);
    for (std::int64_t index = loop.next; index <= loop.last; ++index) {
      const Value row =
          (old_target ? old_target : loop.rows.layout)
              ->convert_row(loop.rows.get_row(index), loop.rows.layout->field_types, context_);
      const Value new_row = convert(row, old_target ? loop.target_type : TypeId::kRecord);
      for (const Value& value : new_row.get_elements())
        converted.rows.values.append_value(value, context_);
    }
  }
  // Callers hold references to the elements.
  std::ranges::move(variables, frame_.variables.begin());
  std::ranges::move(arguments, dynamic_arguments_.begin());
  std::ranges::move(loops, frame_.loops.begin());
  frame_.layouts = std::move(layouts);
}

Value Interpreter::convert_for_caller(Value result) {
  if (frame_.layouts == frame_.caller_layouts) return result;
  return convert_layouts(result, routine_->result_type.id, *frame_.layouts, *frame_.caller_layouts,
                         context_);
}

}  // namespace holdfast::routines
