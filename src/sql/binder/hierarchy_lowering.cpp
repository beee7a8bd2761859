#include "sql/binder/hierarchy_lowering.h"

#include "common/fiber.h"
#include "sql/binder/expression_builder.h"
#include "sql/binder/from_lowering.h"
#include "sql/binder/scope.h"
#include "sql/binder/stored_expressions.h"
#include "sql/catalog/partitions.h"
#include "sql/distribution/distribution_context.h"
#include "sql/functions/function_builder.h"
#include "sql/resolved/row_types.h"
#include "sql/types/key_encoding.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

TableRelation make_member(BinderState& state, const TableDefinition& ancestor,
                          const TablePtr& table) {
  reject_partly_altered_hierarchy(ancestor, *table, state.context.execution);
  state.context.execution.access.check_interrupts();
  const Slot first_slot = allocate_row_slots(state.statement, *table, table->name);
  state.statement.allocate_slot();  // For the row's key.
  state.size.count_expanded_columns(table->columns.size());
  require_table_lock(state.statement, table->id, LockMode::kAccessShare);
  return {.table = table,
          .alias = table->name,
          .first_slot = first_slot,
          .indexes = bind_indexes(state, *table, first_slot)};
}

// The first argument is a value, or an array of values if the second is true.
template <typename Predicate>
Value test_any_value(Arguments arguments, const CallContext& context, const Predicate& is_match) {
  const bool is_array = arguments[1].get_bool();
  const TypeId type =
      is_array ? get_element_type(context.argument_types[0]) : context.argument_types[0];
  return Value::from_bool(std::ranges::any_of(
      is_array ? arguments[0].get_elements() : arguments.first(1),
      [&](const Value& value) { return !value.is_null() && is_match(type, value); }));
}

// The further arguments are a ComparisonKind, and the ascending limits of the partition's ranges.
Value test_partition_ranges(Arguments arguments, const CallContext& context) {
  using enum ComparisonKind;
  const auto kind = static_cast<ComparisonKind>(arguments[2].get_integer());
  const std::span<const Value> limits = arguments[3].get_elements();
  return test_any_value(arguments, context, [&](TypeId type, const Value& value) {
    std::string key;
    append_key_value(key, type, value, {.is_sort_key = true});
    const std::string after_key = key + '\xFF';
    if (kind == kLess || kind == kLessOrEqual)
      return limits.front().get_string() < (kind == kLess ? key : after_key);
    if (kind != kEqual) return limits.back().get_string() > (kind == kGreater ? after_key : key);
    const auto limit =
        std::ranges::upper_bound(limits, std::string_view(key), {}, &Value::get_string);
    return (limit - limits.begin()) % 2 == 1 ||
           (limit != limits.end() && limit->get_string() < after_key);
  });
}

// The further arguments are the modulus and the remainder.
Value test_partition_hash(Arguments arguments, const CallContext& context) {
  return test_any_value(arguments, context, [&](TypeId type, const Value& value) {
    return std::cmp_equal(hash_partition_key({&type, 1}, {&value, 1}) % arguments[2].get_integer(),
                          arguments[3].get_integer());
  });
}

std::string concatenate_keys(std::string_view prefix, std::string_view key) {
  return std::string(prefix).append(key);
}

// The arguments are the row's key and its shard key.
Value make_distributed_row_id(Arguments arguments, const CallContext& /*context*/) {
  std::string id(arguments[0].get_string());
  append_key_value(id, kInt4, Value::from_integer(to_integer(hash_shard_key(arguments[1]))));
  return Value::from_string(std::move(id));
}

// An `oid` of 0 stands for that in the member prefix of `key`.
std::int64_t get_table_oid(std::string_view key, std::int64_t oid) {
  return oid != 0 ? oid : static_cast<std::int64_t>(to_integer(consume_member_prefix(key)));
}

struct HierarchyFunctions {
  Function range_test = make_internal_function(
      "partition ranges",
      {"partition_overlaps", {kAny, kBool, kInt4, kByteaArray}, kBool, test_partition_ranges});
  Function hash_test = make_internal_function(
      "partition hash",
      {"partition_has_hash", {kAny, kBool, kInt4, kInt4}, kBool, test_partition_hash});
  Function table_oid = make_internal_function(
      "table OID", {"tableoid", {kBytea, kInt4}, kOid, call_adapted<get_table_oid>});
  Function distributed_row_id = make_internal_function(
      "ctid of a distributed row",
      {"distributed_row_id", {kBytea, kAny}, kRowId, make_distributed_row_id});
  Function member_key = make_internal_function(
      "member key", {"member_key", {kBytea, kBytea}, kBytea, call_adapted<concatenate_keys>});
};

const HierarchyFunctions& get_functions() {
  static const HierarchyFunctions kFunctions;
  return kFunctions;
}

ExpressionPtr make_call(const Function& function, ExpressionList arguments) {
  Expression call{.kind = ExpressionKind::kCall, .type_id = function.result_type};
  call.function = &function;
  for (const ExpressionPtr& argument : arguments) call.argument_types.push_back(argument->type_id);
  call.arguments = std::move(arguments);
  return make_expression(std::move(call));
}

ExpressionPtr make_integer(std::int64_t number) {
  return make_constant(Value::from_integer(number), kInt4);
}

// The ranges of the default partition are the gaps between those of the others.
Value list_range_limits(const TableDefinition& table, std::size_t child_index) {
  const bool is_default = table.children[child_index].bound.is_default;
  std::vector<Value> limits;
  if (is_default) limits = {Value::from_string(""), Value::from_string("\xFF")};
  for (const ChildTable& child :
       is_default ? std::span(table.children) : std::span(table.children).subspan(child_index, 1)) {
    for (const KeyRange& range : list_bound_ranges(table, child.bound)) {
      limits.insert(limits.end(),
                    {Value::from_string(range.begin), Value::from_string(*range.end)});
    }
  }
  std::ranges::sort(limits, {}, &Value::get_string);
  return Value::from_array(std::move(limits));
}

}  // namespace

void reject_partly_altered_hierarchy(const TableDefinition& table, const TableDefinition& member,
                                     const ExecutionContext& context) {
  const ExecutionContext* user = context.caller;
  while (user != nullptr && std::ranges::count(user->cursor_object_ids, table.id) == 0)
    user = user->caller;
  if (user == nullptr) return;
  for (const ColumnDefinition& column : table.columns) {
    const ColumnDefinition* match = member.find_column(column.name);
    if (column.is_dropped || (match != nullptr && match->type_id == column.type_id)) continue;
    throw_sql_error(sqlstate::kObjectInUse, "cannot use table \"" + table.name +
                                                "\" because ALTER TABLE is changing its columns");
  }
}

void add_hierarchy_members(BinderState& state, TableRelation& relation) {
  check_stack_depth();
  const TableDefinition& table = *relation.table;
  if (table.children.empty()) return;
  if (!table.is_partitioned()) {
    for (const TablePtr& member : list_hierarchy(relation.table, state.context.catalog))
      relation.members.push_back(make_member(state, table, member));
    return;
  }
  relation.first_partition_key = bind_partition_keys(state, table, relation.first_slot).front();
  for (const ChildTable& child : table.children) {
    add_hierarchy_members(
        state, relation.members.emplace_back(make_member(
                   state, table, get_relation_definition(child.id, state.context.catalog))));
  }
}

bool covers_all_members(const TableRelation& relation, const IndexDefinition& index) {
  if (!relation.table->is_partitioned()) return relation.members.empty();
  return std::ranges::all_of(relation.members, [&](const TableRelation& member) {
    const IndexDefinition* part = find_attached_index(*member.table, index.id);
    return part != nullptr && covers_all_members(member, *part);
  });
}

void require_member_locks(BoundStatement& statement, const TableRelation& relation, LockMode mode) {
  require_table_lock(statement, relation.table->id, mode);
  for (const TableRelation& member : relation.members)
    require_member_locks(statement, member, mode);
}

ExpressionPtr make_pruning_condition(const TableDefinition& table, std::size_t child_index,
                                     const KeyComparison& comparison) {
  const PartitionBound& bound = table.children[child_index].bound;
  if (comparison.kind == ComparisonKind::kNotEqual ||
      (table.partition_keys.size() > 1 && (bound.is_default || bound.modulus > 0)))
    return nullptr;
  if (bound.modulus == 0) {
    return make_call(get_functions().range_test,
                     {comparison.value, make_boolean(comparison.is_any),
                      make_integer(to_integer(comparison.kind)),
                      make_constant(list_range_limits(table, child_index), kByteaArray)});
  }
  if (comparison.kind != ComparisonKind::kEqual) return nullptr;
  return make_call(get_functions().hash_test,
                   {comparison.value, make_boolean(comparison.is_any), make_integer(bound.modulus),
                    make_integer(bound.remainder)});
}

ExpressionPtr make_member_key(const TableRelation& member) {
  ExpressionPtr key = make_slot(member.get_key_slot(), kBytea);
  if (!member.members.empty()) return key;
  return make_call(
      get_functions().member_key,
      {make_constant(Value::from_string(make_member_prefix(member.table->id)), kBytea), key});
}

ExpressionPtr make_system_column(const TableRelation& relation, ColumnNumber number) {
  if (number == resolved::kRowIdColumn) {
    const TableDefinition& table = *relation.table;
    // A row of a hierarchy has the same id through each table that shows it.
    const bool is_in_hierarchy = !table.parent_ids.empty() || !table.children.empty();
    ExpressionPtr key =
        is_in_hierarchy ? make_member_key(relation) : make_slot(relation.get_key_slot(), kBytea);
    if (table.shard_column == 0 || (table.find_primary_key() != nullptr && !is_in_hierarchy)) {
      return relabel_expression(key, kRowId);
    }
    // Release 0.3.0 gave equal keys to rows of different pairs, and so of different shards.
    const auto key_index = static_cast<Slot>(table.shard_column - 1);
    return make_call(get_functions().distributed_row_id,
                     {std::move(key), make_slot(relation.first_slot + key_index,
                                                table.get_column(table.shard_column).type_id)});
  }
  const ObjectId id = relation.members.empty() ? relation.table->id : kNoObject;
  return make_call(get_functions().table_oid,
                   {make_slot(relation.get_key_slot(), kBytea),
                    make_integer(static_cast<std::int64_t>(to_integer(id)))});
}

std::vector<const Function*> list_hierarchy_functions() {
  return {&get_functions().range_test, &get_functions().hash_test, &get_functions().member_key,
          &get_functions().table_oid, &get_functions().distributed_row_id};
}

}  // namespace holdfast::sql
