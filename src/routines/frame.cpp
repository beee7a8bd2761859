#include "routines/frame.h"

#include "common/digest.h"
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
  std::vector<StoredLayout> outdated_layouts;
};

struct StoredType {
  TypeId id;
  sql::TypeModifier modifier;
  StoredLayout layout;
  sql::ObjectId domain_id;
  sql::Collation collation;
  sql::ObjectId element_domain_id;
};

struct StoredLoop {
  std::int64_t next;
  std::int64_t last;
  std::int64_t step;
  bool has_iterated;
  bool is_over_array;
  std::vector<StoredLayout> outdated_layouts;
  StoredLayout layout;
  std::string values;
  std::uint64_t stored_hash;
  std::uint64_t stored_size;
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
StoredLoop store_loop(const LoopState& loop, sql::TransactionEnd& end) {
  StoredLoop stored{
      loop.next,
      loop.last,
      loop.step,
      loop.has_iterated,
      loop.is_over_array,
      loop.outdated_layouts ? store_layouts(*loop.outdated_layouts) : std::vector<StoredLayout>(),
      store_layout(loop.rows.layout)};
  if (!stored.layout) return stored;
  stored.last -= std::exchange(stored.next, 0);
  for (std::int64_t index = loop.next; index <= loop.last; ++index) {
    for (const Value& value : loop.rows.get_row(index))
      sql::append_stored_value(stored.values, value);
  }
  if (!loop.stored_rows.empty()) {
    stored.stored_hash = loop.stored_hash;
    stored.stored_size = loop.stored_rows.size();
    end.loop_rows.try_emplace(stored.stored_hash);
  } else if (stored.values.size() > 2 * kLoopWindowSize) {
    stored.stored_hash = XXH3_64bits(stored.values.data(), stored.values.size());
    stored.stored_size = stored.values.size();
    stored.last = -1;
    end.loop_rows[stored.stored_hash] = std::exchange(stored.values, {});
  }
  return stored;
}

}  // namespace

void LoopState::load_rows(std::size_t min_size, ExecutionContext& context) {
  if (stored_rows.empty()) return;
  // A handler may continue the loop after an error, so nothing changes before the end.
  QueryResult loaded{rows.layout};
  for (std::int64_t index = next; index <= last; ++index, ++loaded.row_count) {
    for (const Value& value : rows.get_row(index)) loaded.values.append_value(value, context);
  }
  std::string_view input = stored_rows;
  for (; !input.empty() && stored_rows.size() - input.size() < min_size; ++loaded.row_count) {
    context.access.check_interrupts();
    for (std::size_t index = 0; index < rows.layout->fields.size(); ++index)
      loaded.values.append_value(sql::read_stored_value(input), context);
  }
  next = 0;
  last = static_cast<std::int64_t>(loaded.row_count) - 1;
  rows = std::move(loaded);
  stored_rows = input;
}

void encode_suspended_call(const SuspendedCall& call, sql::TransactionEnd& end,
                           ExecutionContext& context) {
  const Frame& frame = call.frame;
  // Variables may share a value, but each gets its own encoding.
  sql::StatementRuntime account(context);
  account.charge_memory(call.callee.size());
  for (const TypedValue& variable : frame.variables)
    account.charge_memory(variable.value.get_heap_size());
  StoredCall stored{sql::encode_catalog_entry(*call.definition),
                    call.argument_types,
                    frame.next_instruction,
                    frame.row_count,
                    frame.call_targets,
                    call.callee,
                    store_layouts(*frame.layouts),
                    store_layouts(*frame.caller_layouts)};
  for (const VariableType& type : call.variable_types)
    stored.variable_types.push_back({type.id, type.modifier, store_layout(type.layout),
                                     type.domain_id, type.collation, type.element_domain_id});
  for (const TypedValue& variable : frame.variables) {
    stored.variables.push_back({.type = variable.type, .layout = store_layout(variable.layout)});
    sql::append_stored_value(stored.variables.back().value, variable.value);
  }
  for (const auto& [variable, layouts] : frame.outdated_layouts)
    stored.variables[variable].outdated_layouts = store_layouts(*layouts);
  for (const LoopState& loop : frame.loops) stored.loops.push_back(store_loop(loop, end));
  end.suspended_call = encode_value(stored);
}

SuspendedCall decode_suspended_call(std::string_view bytes, sql::LoopRowsFinder find_loop_rows,
                                    ExecutionContext& context) {
  auto stored = decode_value<StoredCall>(bytes);
  Frame frame{.next_instruction = stored.next_instruction,
              .row_count = stored.row_count,
              .call_targets = std::move(stored.call_targets),
              .layouts = load_layouts(stored.layouts),
              .caller_layouts = load_layouts(stored.caller_layouts)};
  std::vector<VariableType> variable_types;
  variable_types.reserve(stored.variable_types.size());
  for (const StoredType& type : stored.variable_types)
    variable_types.push_back({type.id, type.modifier, load_layout(type.layout), type.domain_id,
                              type.collation, type.element_domain_id});
  for (const StoredVariable& variable : stored.variables) {
    if (!variable.outdated_layouts.empty()) {
      frame.outdated_layouts[static_cast<VariableIndex>(frame.variables.size())] =
          load_layouts(variable.outdated_layouts);
    }
    std::string_view input = variable.value;
    frame.variables.push_back(
        {sql::read_stored_value(input), variable.type, load_layout(variable.layout)});
  }
  for (const StoredLoop& loop : stored.loops) {
    frame.loops.push_back(
        {loop.next,
         loop.last,
         loop.step,
         loop.has_iterated,
         loop.is_over_array,
         loop.outdated_layouts.empty() ? nullptr : load_layouts(loop.outdated_layouts),
         {load_layout(loop.layout)}});
    for (std::string_view input = loop.values; !input.empty();)
      frame.loops.back().rows.values.append_value(sql::read_stored_value(input), context);
    if (loop.stored_size == 0) continue;
    const std::string_view all_rows = find_loop_rows(loop.stored_hash);
    frame.loops.back().stored_hash = loop.stored_hash;
    frame.loops.back().stored_rows = all_rows.substr(all_rows.size() - loop.stored_size);
  }
  return {std::make_shared<const sql::RoutineDefinition>(
              sql::decode_catalog_entry<sql::RoutineDefinition>(stored.definition)),
          std::move(stored.argument_types), std::move(variable_types), std::move(frame),
          std::move(stored.callee)};
}

}  // namespace holdfast::routines
