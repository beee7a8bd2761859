#include "routines/frame.h"

#include "common/encoding.h"
#include "sql/catalog/catalog_encoding.h"
#include "sql/types/storage_encoding.h"

namespace holdfast::routines {
namespace {

// The forms that common/encoding.h can write. Each string of values has their storage encoding.

using StoredLayout = std::optional<std::pair<TypeId, std::vector<sql::RecordField>>>;

struct StoredVariable {
  std::string value;
  TypeId type;
  StoredLayout layout;
};

struct StoredType {
  TypeId id;
  sql::TypeModifier modifier;
  StoredLayout layout;
  sql::ObjectId domain_id;
  sql::Collation collation;
};

struct StoredLoop {
  std::int64_t next;
  std::int64_t last;
  std::int64_t step;
  bool has_iterated;
  bool is_over_array;
  TypeId target_type;
  StoredLayout layout;
  std::string values;
};

struct StoredCall {
  std::string definition;
  std::vector<TypeId> argument_types;
  InstructionIndex next_instruction;
  std::uint64_t row_count;
  std::vector<VariableIndex> call_targets;
  std::string callee;
  std::vector<StoredLayout> layouts;
  std::vector<StoredLayout> caller_layouts;
  std::vector<StoredType> variable_types;
  std::vector<StoredVariable> variables;
  std::vector<StoredLoop> loops;
};

StoredLayout store_layout(const LayoutPtr& layout) {
  return layout ? StoredLayout({layout->type, layout->fields}) : std::nullopt;
}

LayoutPtr load_layout(const StoredLayout& layout) {
  return layout ? std::make_shared<const RowLayout>(layout->first, layout->second) : nullptr;
}

std::vector<StoredLayout> store_layouts(const RowLayoutSet& set) {
  std::vector<StoredLayout> stored;
  stored.reserve(set.layouts.size());
  for (const auto& [type, layout] : set.layouts) stored.push_back(store_layout(layout));
  return stored;
}

LayoutSetPtr load_layouts(std::span<const StoredLayout> stored) {
  const auto set = std::make_shared<RowLayoutSet>();
  for (const StoredLayout& layout : stored) set->layouts[layout->first] = load_layout(layout);
  return set;
}

// Omits the rows of past iterations.
StoredLoop store_loop(const LoopState& loop) {
  StoredLoop stored{loop.next,
                    loop.last,
                    loop.step,
                    loop.has_iterated,
                    loop.is_over_array,
                    loop.target_type,
                    store_layout(loop.rows.layout)};
  if (!stored.layout) return stored;
  stored.last -= std::exchange(stored.next, 0);
  for (std::int64_t index = loop.next; index <= loop.last; ++index) {
    for (const Value& value : loop.rows.get_row(index))
      sql::append_stored_value(stored.values, value);
  }
  return stored;
}

}  // namespace

std::string encode_suspended_call(const SuspendedCall& call) {
  const Frame& frame = call.frame;
  StoredCall stored{sql::encode_catalog_entry(*call.definition),
                    call.argument_types,
                    frame.next_instruction,
                    frame.row_count,
                    frame.call_targets,
                    call.callee,
                    store_layouts(*frame.layouts),
                    store_layouts(*frame.caller_layouts)};
  for (const VariableType& type : call.variable_types)
    stored.variable_types.push_back(
        {type.id, type.modifier, store_layout(type.layout), type.domain_id, type.collation});
  for (const TypedValue& variable : frame.variables) {
    stored.variables.push_back({.type = variable.type, .layout = store_layout(variable.layout)});
    sql::append_stored_value(stored.variables.back().value, variable.value);
  }
  std::ranges::transform(frame.loops, std::back_inserter(stored.loops), store_loop);
  return encode_value(stored);
}

SuspendedCall decode_suspended_call(std::string_view bytes, ExecutionContext& context) {
  auto stored = decode_value<StoredCall>(bytes);
  Frame frame{.next_instruction = stored.next_instruction,
              .row_count = stored.row_count,
              .call_targets = std::move(stored.call_targets),
              .layouts = load_layouts(stored.layouts),
              .caller_layouts = load_layouts(stored.caller_layouts)};
  std::vector<VariableType> variable_types;
  variable_types.reserve(stored.variable_types.size());
  for (const StoredType& type : stored.variable_types)
    variable_types.push_back(
        {type.id, type.modifier, load_layout(type.layout), type.domain_id, type.collation});
  for (const StoredVariable& variable : stored.variables) {
    std::string_view input = variable.value;
    frame.variables.push_back(
        {sql::read_stored_value(input), variable.type, load_layout(variable.layout)});
  }
  for (const StoredLoop& loop : stored.loops) {
    frame.loops.push_back({loop.next,
                           loop.last,
                           loop.step,
                           loop.has_iterated,
                           loop.is_over_array,
                           loop.target_type,
                           {load_layout(loop.layout)}});
    for (std::string_view input = loop.values; !input.empty();)
      frame.loops.back().rows.values.append_value(sql::read_stored_value(input), context);
  }
  return {std::make_shared<const sql::RoutineDefinition>(
              sql::decode_catalog_entry<sql::RoutineDefinition>(stored.definition)),
          std::move(stored.argument_types), std::move(variable_types), std::move(frame),
          std::move(stored.callee)};
}

}  // namespace holdfast::routines
