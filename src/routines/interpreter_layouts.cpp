#include <algorithm>

#include "common/encoding.h"
#include "routines/interpreter.h"
#include "sql/catalog/user_types.h"
#include "sql/types/type_info.h"

namespace holdfast::routines {
namespace {

TypedValue convert_variable(const TypedValue& variable, const RowLayoutSet& source,
                            const RowLayoutSet& target, ExecutionContext& context) {
  const LayoutPtr layout = target.find_layout(variable.type);
  return {convert_layouts(variable.value, variable.type, source, target, context), variable.type,
          layout ? layout : variable.layout};
}

}  // namespace

VariableType Interpreter::get_current_type(VariableType type) const {
  if (type.layout && frame_.layouts != routine_->layouts) {
    if (LayoutPtr layout = frame_.layouts->find_layout(type.id)) type.layout = std::move(layout);
  }
  return type;
}

bool Interpreter::update_layouts() {
  if (frame_.layouts->is_current(context_)) return false;
  LayoutSetPtr layouts = frame_.layouts->read_current_layouts(context_);
  // That is usual after a COMMIT.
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

// The DDL may be rolled back, and a cast may fail, so a value that would change keeps its layouts.
void Interpreter::replace_layouts(LayoutSetPtr layouts) {
  std::vector<TypedValue> arguments = dynamic_arguments_;
  for (TypedValue& argument : arguments)
    argument = convert_variable(argument, *frame_.layouts, *layouts, context_);
  std::ranges::move(arguments, dynamic_arguments_.begin());  // The scope refers to the elements.
  for (LoopState& loop : frame_.loops) {
    if (loop.rows.layout && !loop.outdated_layouts) loop.outdated_layouts = frame_.layouts;
  }
  for (VariableIndex index = 0; index < frame_.variables.size(); ++index) {
    if (may_contain_rows(frame_.variables[index].type))
      frame_.outdated_layouts.try_emplace(index, frame_.layouts);
  }
  frame_.layouts = std::move(layouts);
  for (VariableIndex index = 0; index < frame_.variables.size(); ++index) update_if_lossless(index);
}

void Interpreter::update_if_lossless(VariableIndex variable) {
  const auto outdated = frame_.outdated_layouts.find(variable);
  if (outdated != frame_.outdated_layouts.end() &&
      (frame_.variables[variable].value.is_null() ||
       frame_.layouts->has_all_fields(*outdated->second)))
    update_variable(variable);
}

void Interpreter::update_variable(VariableIndex variable) {
  const auto outdated = frame_.outdated_layouts.find(variable);
  if (outdated == frame_.outdated_layouts.end()) return;
  frame_.variables[variable] =
      convert_variable(frame_.variables[variable], *outdated->second, *frame_.layouts, context_);
  frame_.outdated_layouts.erase(outdated);
}

Value Interpreter::convert_for_statement(VariableIndex variable, const Value& value, TypeId type) {
  const auto outdated = frame_.outdated_layouts.find(variable);
  return outdated == frame_.outdated_layouts.end()
             ? value
             : convert_layouts(value, type, *outdated->second, *frame_.layouts, context_);
}

void Interpreter::prepare_partial_assignment(const Target& target) {
  if (frame_.outdated_layouts.empty()) return;
  const LayoutPtr& layout = frame_.variables[target.variable].layout;
  const auto* name = std::get_if<std::string>(target.path.data());
  const auto index = name != nullptr && layout ? layout->find_field(*name) : std::nullopt;
  if (!index || may_contain_rows(layout->field_types[*index])) update_variable(target.variable);
}

void Interpreter::assign_outdated_row(std::span<const Target> targets, std::span<const Value> row,
                                      const LayoutPtr& layout, const LayoutSetPtr& layouts) {
  const VariableIndex variable = targets[0].variable;
  const VariableType& type = routine_->variable_types[variable];
  const LayoutPtr old_layout = layouts->find_layout(type.id);
  // A row that fitted the variable has its columns where that had its fields.
  if (targets.size() == 1 && targets[0].path.empty() && old_layout &&
      old_layout->fields.size() == row.size()) {
    Value record = old_layout->convert_row(row, *layout, context_);
    if (type.domain_id != sql::kNoObject) {
      sql::check_domain_value(type.domain_id,
                              convert_layouts(record, type.id, *layouts, *frame_.layouts, context_),
                              context_);
    }
    frame_.variables[variable] = {std::move(record), type.id, old_layout};
    frame_.outdated_layouts[variable] = layouts;
    return update_if_lossless(variable);
  }
  std::vector<Value> values;
  values.reserve(row.size());
  for (const Value& value : row)
    values.push_back(convert_layouts(value, layout->field_types[values.size()], *layouts,
                                     *frame_.layouts, context_));
  assign_row(targets, values, layout);
}

Value Interpreter::convert_for_caller(Value result) {
  if (frame_.layouts == frame_.caller_layouts) return result;
  return convert_layouts(result, routine_->result_type.id, *frame_.layouts, *frame_.caller_layouts,
                         context_);
}

}  // namespace holdfast::routines
