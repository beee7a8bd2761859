#include "sql/distribution/query_splitter.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "common/fiber.h"
#include "common/overloaded.h"
#include "common/scoped_assignment.h"
#include "sql/binder/call_builder.h"
#include "sql/binder/expression_builder.h"
#include "sql/distribution/claim_followers.h"
#include "sql/distribution/claim_tracing.h"
#include "sql/distribution/derived_tables.h"
#include "sql/distribution/key_facts.h"
#include "sql/distribution/row_claims.h"
#include "sql/types/storage_encoding.h"

namespace holdfast::sql {
namespace {

// Starts no stored value. The code and these fields of an error follow, as stored values.
constexpr char kErrorTag = static_cast<char>(storage_detail::kSmallNumericTag - 1);
constexpr auto kErrorFields =
    std::to_array({&SqlError::message, &SqlError::detail, &SqlError::hint, &SqlError::context,
                   &SqlError::schema_name, &SqlError::table_name, &SqlError::column_name,
                   &SqlError::constraint_name, &SqlError::routine});

[[noreturn]] void throw_fragment_error(std::string_view bytes) {
  Value value;
  read_stored_value(bytes, value);
  SqlError error{.sqlstate = intern_sqlstate(value.get_string())};
  for (const auto field : kErrorFields) {
    read_stored_value(bytes, value);
    error.*field = value.get_string();
  }
  throw SqlException(std::move(error));
}

// The settings are stored like an error with an empty code. Removes them from the front of `bytes`.
SettingOverrides take_fragment_settings(std::string_view& bytes) {
  if (!bytes.starts_with(kErrorTag)) return {};
  std::string_view input = bytes.substr(1);
  Value value;
  read_stored_value(input, value);
  if (!value.get_string().empty()) return {};
  read_stored_value(input, value);
  bytes = input;
  return decode_value<SettingOverrides>(value.get_string());
}

// Unlike GatheredRows, this is not called again when a paused query continues.
Value check_gathered_rows(Arguments arguments, const CallContext& context) {
  std::string_view bytes = arguments[0].get_string();
  check_fragment_settings(take_fragment_settings(bytes), *context.execution);
  return arguments[0];
}

const Function& get_check_function() {
  static const Function kFunction =
      make_internal_function("check of gathered rows", {.name = "check_settings",
                                                        .parameter_types = {TypeId::kBytea},
                                                        .result_type = TypeId::kBytea,
                                                        .evaluate = check_gathered_rows,
                                                        .volatility = Volatility::kStable});
  return kFunction;
}

class GatheredRows final : public RowGenerator {
 public:
  explicit GatheredRows(Value bytes) : bytes_(std::move(bytes)) {
    take_fragment_settings(unread_bytes_);
  }

  bool read_next(std::span<Value> row) override {
    if (unread_bytes_.empty()) return false;
    if (unread_bytes_.front() == kErrorTag) throw_fragment_error(unread_bytes_.substr(1));
    for (Value& value : row) read_stored_value(unread_bytes_, value);
    return true;
  }

 private:
  Value bytes_;
  std::string_view unread_bytes_ = bytes_.get_string();
};

const Function& get_gather_function() {
  static const Function kFunction = make_internal_function(
      "gathered rows",
      {.name = "gathered_rows",
       .parameter_types = {TypeId::kBytea},
       .result_type = TypeId::kRecord,
       .volatility = Volatility::kStable,
       .create_generator = [](Arguments arguments,
                              const CallContext&) -> std::unique_ptr<RowGenerator> {
         return std::make_unique<GatheredRows>(arguments[0]);
       }});
  return kFunction;
}

// Returns the aggregate that combines the pairs' results of `aggregate`, or an empty name.
std::string_view find_combining_name(const AggregateCall& aggregate) {
  constexpr std::array<std::string_view, 8> kNames{"sum",     "min",   "max",     "bool_and",
                                                   "bool_or", "every", "bit_and", "bit_or"};
  const std::string_view name = aggregate.call->function->name;
  if (aggregate.is_distinct || !aggregate.order_by.empty()) return {};
  if (name == "count") return "sum";
  return std::ranges::count(kNames, name) > 0 ? name : std::string_view();
}

void collect_slot_references(const ExpressionPtr& expression,
                             std::map<Slot, ExpressionPtr>& references) {
  if (!expression->has_slot) return;
  check_stack_depth();
  if (expression->kind == ExpressionKind::kSlot) references.emplace(expression->index, expression);
  for (const ExpressionPtr& argument : expression->arguments)
    collect_slot_references(argument, references);
}

enum class SearchDepth : std::uint8_t { kJoins, kDerivedTables };

// Returns a distributed table of which each row of `relation` has exactly one row.
const TableRelation* find_driving_table(const Relation& relation, SearchDepth depth) {
  check_stack_depth();
  if (const auto* table = std::get_if<TableRelation>(&relation.node)) {
    return table->table->shard_column != 0 ? table : nullptr;
  }
  if (const auto* join = std::get_if<OuterJoin>(&relation.node)) {
    return join->kind != JoinKind::kFull ? find_driving_table(*join->left, depth) : nullptr;
  }
  if (const auto* join = std::get_if<InnerJoin>(&relation.node)) {
    for (const RelationPtr& input : join->inputs) {
      if (const TableRelation* table = find_driving_table(*input, depth)) return table;
    }
  }
  const BoundQuery* query =
      depth == SearchDepth::kDerivedTables ? find_plain_derived_query(relation) : nullptr;
  return query != nullptr ? find_driving_table(*query->from, depth) : nullptr;
}

// The query of EXISTS needs no column, and only one row.
void trim_exists_query(BoundQuery& query) {
  if (!passes_each_row(query) || query.has_locking_clause || query.is_volatile) return;
  query.outputs = {make_boolean(true)};
  query.columns = {{{}, TypeId::kBool}};
  query.order_by.clear();
  if (get_outer_slots(query).empty())
    query.limit = make_constant(Value::from_integer(1), TypeId::kInt8);
}

class QuerySplitter {
 public:
  QuerySplitter(BinderState& binder, QueryPart& part)
      : binder_(binder), statement_(binder.statement), part_(part) {}

  std::vector<BoundQueryPtr> split_statement() {
    inline_ctes(binder_);
    choose_claim_method();
    for (const BoundCtePtr& cte : statement_.ctes) split_query(*cte->query);
    split_query(*statement_.query);
    return std::move(fragments_);
  }

  // These two follow split_statement().
  [[nodiscard]] const std::vector<Claim>& get_claims() const { return claims_; }
  [[nodiscard]] const BoundQuery* get_claiming_query() const { return claiming_query_; }

 private:
  // Running a claiming query alone needs no keys and repeats nothing else, but ignores whether the
  // statement reaches it.
  void choose_claim_method() {
    const std::vector<BoundQuery*> queries = list_claiming_queries(binder_);
    const auto runs_alone = [&](BoundQuery* query) {
      return query->limit && can_claim_rows(binder_, *query);
    };
    const auto sole_query = std::ranges::find_if(queries, runs_alone);
    const bool covers_all = queries.size() == 1 && sole_query != queries.end();
    if (covers_all) followers_ = find_followers(binder_, **sole_query);
    for (TableRelation* follower : followers_)
      follower->lock = find_skipping_table(*queries[0]->from)->lock;
    part_.is_traced =
        !queries.empty() &&
        (!covers_all || (followers_.empty() && (is_in_subquery(binder_, **sole_query) ||
                                                is_below_limit(binder_, **sole_query)))) &&
        may_stop_early(binder_, queries) && can_trace_claims(binder_, queries);
    if (part_.is_traced) return;
    if (sole_query != queries.end()) {
      claiming_query_ = *sole_query;
    } else {
      choose_unlimited_claims(queries);
    }
  }

  // Without a LIMIT, a query needs quotas only if it can reject rows after they are gathered.
  void choose_unlimited_claims(const std::vector<BoundQuery*>& queries) {
    std::vector<BoundQuery*> merged_queries = queries;
    std::erase_if(merged_queries, [this](const BoundQuery* query) {
      BoundQuery fragment = make_fragment(*query, query->from, query->conditions);
      return query->limit || is_partitionable(fragment);
    });
    if (merged_queries.empty()) return;
    const auto sole_query = std::ranges::find_if(
        merged_queries, [this](BoundQuery* query) { return can_claim_rows(binder_, *query); });
    const bool runs_alone = sole_query != merged_queries.end();
    part_.claims_all_rows = true;
    part_.is_traced =
        (!runs_alone || merged_queries.size() > 1) && can_trace_claims(binder_, queries);
    if (!part_.is_traced && runs_alone) claiming_query_ = *sole_query;
  }

  // `is_claimed`: each row of `query` is a part of one of a claiming query's.
  void split_query(BoundQuery& query, bool is_claimed = false) {
    binder_.check_interrupts();
    const bool is_traced = part_.is_traced && !is_claimed && !query.has_write() &&
                           !query.is_aggregated && query.windows.empty() &&
                           query.generator_levels.empty() && query.distinct_keys.empty();
    is_claimed |= is_traced || &query == claiming_query_;
    std::vector<Claim> own_claims;
    const ScopedAssignment claims(open_claims_, is_traced ? &own_claims : open_claims_);
    ExpressionList conjuncts;
    for (const ExpressionPtr& condition : query.conditions) append_conjuncts(condition, conjuncts);
    query.conditions = std::move(conjuncts);
    BoundQuery fragment = make_fragment(query, query.from, query.conditions);
    if (!is_partitionable(fragment)) {
      split_relation(query, query.from, /*is_filtered=*/true, is_claimed);
    } else if (!split_aggregation(query, fragment)) {
      query.conditions.clear();
      gather_rows(query, query.from, add_limit(query, fragment), is_claimed);
    }
    visit_expressions(query, [this](ExpressionPtr& value) { split_subqueries(*value); });
    if (!own_claims.empty()) finish_traced_query(query, own_claims);
  }

  void finish_traced_query(BoundQuery& query, std::span<const Claim> claims) {
    const std::size_t first_index = claims_.size();
    claims_.insert(claims_.end(), claims.begin(), claims.end());
    if (part_.fragment_index) return;
    if (part_.variant == QueryPart::Variant::kAfterTrace)
      part_.has_confirmation |= confirm_conditions(binder_, query, claims);
    if (part_.variant != QueryPart::Variant::kForQuotas) return;
    if (&query == statement_.query.get()) remove_statement_effects(binder_);
    record_consumed_rows(binder_, query, claims_, first_index);
  }

  void split_subqueries(const Expression& expression) {
    if (!expression.has_subquery) return;
    check_stack_depth();
    for (const ExpressionPtr& argument : expression.arguments) split_subqueries(*argument);
    if (expression.kind == ExpressionKind::kSubquery &&
        split_subquery_indexes_.insert(expression.index).second) {
      const BoundSubquery& subquery = statement_.subqueries[expression.index];
      if (subquery.plan.kind == SubqueryKind::kExists) trim_exists_query(*subquery.query);
      split_query(*subquery.query);
    }
  }

  // `is_filtered`: a row of `relation` that fails a condition of `query` affects nothing.
  void split_relation(BoundQuery& query, RelationPtr& relation, bool is_filtered, bool is_claimed) {
    check_stack_depth();
    if (BoundQuery fragment = make_fragment(query, relation, {}); is_partitionable(fragment)) {
      std::erase_if(query.conditions, [&](const ExpressionPtr& condition) {
        BoundQuery filtered = make_fragment(query, relation, {condition});
        const bool is_moved = is_filtered && is_partitionable(filtered);
        if (is_moved) fragment.conditions.push_back(condition);
        return is_moved;
      });
      return gather_rows(query, relation, std::move(fragment), is_claimed);
    }
    const Overloaded split_node{
        [&](QueryRelation& node) {
          if (is_filtered) copy_safe_conditions(*node.query, node.slots, query.conditions);
          split_derived_query(node, is_claimed);
        },
        [&](SetRelation& node) {
          if (is_filtered) copy_conditions_to_branches(node, query.conditions);
          split_query(*node.left);
          split_query(*node.right);
        },
        [&](InnerJoin& node) {
          for (RelationPtr& input : node.inputs)
            split_relation(query, input, is_filtered, is_claimed);
        },
        [&](OuterJoin& node) {
          const bool has_left_row = node.kind != JoinKind::kFull;
          split_relation(query, node.left, is_filtered && has_left_row, is_claimed && has_left_row);
          split_relation(query, node.right, /*is_filtered=*/false, /*is_claimed=*/false);
        },
        [](auto&) {}};
    std::visit(split_node, relation->node);
  }

  static void copy_conditions_to_branches(SetRelation& node, const ExpressionList& conditions) {
    if (node.kind != ast::SetOperation::Kind::kUnion || !node.is_all ||
        node.recursive_cte != nullptr)
      return;
    std::vector<Slot> slots;
    slots.reserve(node.slots.size());
    for (const TypedSlot& slot : node.slots) slots.push_back(slot.slot);
    copy_safe_conditions(*node.left, slots, conditions);
    copy_safe_conditions(*node.right, slots, conditions);
  }

  void split_derived_query(QueryRelation& node, bool is_claimed) {
    BoundQuery& query = *node.query;
    is_claimed &= passes_each_row(query) && !(part_.is_traced && query.has_locking_clause);
    const std::size_t earlier_count = open_claims_->size();
    split_query(query, is_claimed);
    if (!is_claimed) return;
    for (Claim& claim : std::span(*open_claims_).subspan(earlier_count)) {
      for (ExpressionPtr* value : {&claim.pair, &claim.key}) {
        query.outputs.push_back(*value);
        query.columns.push_back({{}, (*value)->type_id});
        *value = make_slot_like(node.slots.emplace_back(statement_.allocate_slot()), **value);
      }
    }
  }

  static BoundQuery make_fragment(const BoundQuery& query, RelationPtr from,
                                  ExpressionList conditions) {
    return {.from = std::move(from),
            .conditions = std::move(conditions),
            .has_locking_clause = query.has_locking_clause,
            .has_view_rows = query.has_view_rows};
  }

  // Returns whether the union of the results of `fragment` on each pair is its result on all rows.
  bool is_partitionable(BoundQuery& fragment) {
    const TableRelation* driver = find_driving_table(*fragment.from, SearchDepth::kJoins);
    if (driver == nullptr) driver = find_driving_table(*fragment.from, SearchDepth::kDerivedTables);
    if (driver == nullptr || !get_outer_slots(fragment).empty()) return false;
    bool is_local = true;
    visit_expressions(fragment, [&](ExpressionPtr& value) { is_local &= !value->is_volatile(); });
    const KeyFactWalker::Visitor visitor{
        .visit_table =
            [&](const TableRelation& table, const KeyFacts& facts) {
              is_local &= table.table->tree_id != TreeId{} && has_key_of_row(table, facts);
            },
        .visit_query =
            [&](BoundQuery& query, const KeyFacts&) {
              is_local &= !setting_changes_.may_affect_query(query);
            },
        .visit_cte = [&] { is_local = false; }};
    KeyFactWalker(statement_, binder_.context.execution.access, visitor)
        .walk_query(fragment, {{driver->get_column_slot(driver->table->shard_column), {}}});
    return is_local;
  }

  [[nodiscard]] bool has_follower(const BoundQuery& fragment) const {
    return std::ranges::count(followers_, find_skipping_table(*fragment.from)) > 0;
  }

  // No pair need send more rows than the query returns.
  BoundQuery add_limit(const BoundQuery& query, const BoundQuery& fragment) {
    if (!query.limit || has_follower(fragment) || query.is_aggregated || !query.windows.empty() ||
        !query.generator_levels.empty() || !query.distinct_keys.empty()) {
      return fragment;
    }
    const auto has_subquery = [](const SortExpression& key) {
      return key.expression->has_subquery;
    };
    const ExpressionPtr limit = make_consumed_row_count(binder_, query);
    if (limit->has_subquery || std::ranges::any_of(query.order_by, has_subquery)) return fragment;
    BoundQuery limited = fragment;
    limited.order_by = query.order_by;
    limited.limit = limit;
    return is_partitionable(limited) ? limited : fragment;
  }

  // Replaces `relation`, a part of `query`, with the rows of `fragment`.
  void gather_rows(BoundQuery& query, RelationPtr& relation, BoundQuery fragment, bool is_claimed) {
    const SlotSet assigned_slots =
        get_assigned_slots(*std::exchange(relation, make_single_row_relation()));
    std::map<Slot, ExpressionPtr> references;
    visit_expressions(query,
                      [&](ExpressionPtr& value) { collect_slot_references(value, references); });
    std::vector<Slot> slots;
    for (const auto& [slot, reference] : references) {
      if (!assigned_slots.contains(slot)) continue;
      slots.push_back(slot);
      fragment.outputs.push_back(reference);
    }
    const TableRelation* table = find_skipping_table(*fragment.from);
    const bool is_follower = has_follower(fragment);
    if (table != nullptr && (is_claimed || is_follower)) {
      const PairIndex pair = binder_.context.execution.distribution->get_own_pair();
      const auto add_column = [&](ExpressionPtr value) {
        return make_slot_like(slots.emplace_back(statement_.allocate_slot()),
                              *fragment.outputs.emplace_back(std::move(value)));
      };
      Claim claim{
          .fragment_index = fragments_.size(),
          .pair = add_column(make_constant(Value::from_integer(to_integer(pair)), TypeId::kInt4)),
          .key = add_column(export_table_value(statement_, *fragment.from, *table,
                                               make_slot(table->get_key_slot(), TypeId::kBytea))),
          .slots = assigned_slots};
      is_follower ? part_.follower_indexes.push_back(claim.fragment_index)
                  : open_claims_->push_back(std::move(claim));
    }
    relation = add_fragment(std::move(fragment), std::move(slots));
  }

  // Makes each pair aggregate its own rows. `query` then reads the combined groups.
  bool split_aggregation(BoundQuery& query, BoundQuery fragment) {
    if (!query.is_aggregated || has_follower(fragment) ||
        std::ranges::any_of(query.aggregates, &std::string_view::empty, find_combining_name)) {
      return false;
    }
    fragment.is_aggregated = true;
    fragment.group_keys = query.group_keys;
    fragment.dependent_values = query.dependent_values;
    fragment.aggregates = query.aggregates;
    if (!is_partitionable(fragment)) return false;

    QueryRelation groups{std::make_shared<BoundQuery>(BoundQuery{.is_aggregated = true})};
    BoundQuery& combination = *groups.query;
    std::vector<Slot> gathered_slots;
    // Returns the gathered value of `slot`, and a new slot for its combination.
    const auto add_column = [&](Slot slot, const Expression& value) {
      fragment.outputs.push_back(make_slot_like(slot, value));
      groups.slots.push_back(slot);
      gathered_slots.push_back(statement_.allocate_slot());
      return SlotAssignment{statement_.allocate_slot(),
                            make_slot_like(gathered_slots.back(), value)};
    };
    for (const auto list : {&BoundQuery::group_keys, &BoundQuery::dependent_values}) {
      for (const SlotAssignment& key : std::exchange(query.*list, {})) {
        (combination.*list).push_back(add_column(key.slot, *key.value));
        combination.outputs.push_back(make_slot_like((combination.*list).back().slot, *key.value));
      }
    }
    for (const AggregateCall& aggregate : std::exchange(query.aggregates, {})) {
      const auto [slot, value] = add_column(aggregate.result_slot, *aggregate.call);
      const ExpressionPtr call = find_combining_name(aggregate) == "sum"
                                     ? build_function_call(binder_, "sum", {value})
                                     : replace_arguments(*aggregate.call, {value});
      combination.aggregates.push_back({.call = call, .result_slot = slot});
      combination.outputs.push_back(
          build_cast(binder_, make_slot_like(slot, *call), {value->type_id}));
    }
    name_columns(combination);
    combination.from = add_fragment(std::move(fragment), std::move(gathered_slots));
    query.from = make_relation(std::move(groups));
    query.conditions = std::exchange(query.having, {});
    query.is_aggregated = false;
    return true;
  }

  static void name_columns(BoundQuery& query) {
    for (const ExpressionPtr& output : query.outputs)
      query.columns.push_back({{}, output->type_id});
  }

  // Returns a relation that assigns the gathered outputs of `fragment` to `slots`.
  RelationPtr add_fragment(BoundQuery fragment, std::vector<Slot> slots) {
    if (slots.empty()) {
      fragment.outputs.push_back(make_boolean(true));
      slots.push_back(statement_.allocate_slot());
    }
    name_columns(fragment);
    bool needs_check = false;
    const auto collect_settings = [&](BoundQuery& query, const KeyFacts&) {
      needs_check |= may_read_settings(query);
      part_.implicit_setting_names.merge(list_implicit_settings(query));
      setting_changes_.collect_watched_settings(query, part_.setting_names);
    };
    KeyFactWalker(statement_, binder_.context.execution.access,
                  {[](const TableRelation&, const KeyFacts&) {}, collect_settings})
        .walk_query(fragment, {});
    part_.reads_settings |= needs_check;
    ExpressionPtr rows = make_literal_reference(binder_, fragments_.size(), TypeId::kBytea);
    if (needs_check) rows = build_call(binder_, get_check_function(), TypeId::kBytea, {rows});
    fragments_.push_back(std::make_shared<BoundQuery>(std::move(fragment)));
    const ExpressionPtr call = build_call(binder_, get_gather_function(), TypeId::kRecord, {rows});
    return make_relation(GenerateNode{.calls = {{call, std::move(slots)}}});
  }

  BinderState& binder_;
  BoundStatement& statement_;
  QueryPart& part_;
  SettingChanges setting_changes_{statement_, binder_.context.catalog.get_read_set()};
  std::vector<BoundQueryPtr> fragments_;
  std::set<std::uint32_t> split_subquery_indexes_;
  const BoundQuery* claiming_query_ = nullptr;  // Null if the statement is traced.
  std::vector<TableRelation*> followers_;
  std::vector<Claim> claims_;
  std::vector<Claim>* open_claims_ = &claims_;  // Of the claiming query that is being split.
};

}  // namespace

void select_query_part(BinderState& binder, QueryPart& part) {
  part = {part.fragment_index, part.variant};
  QuerySplitter splitter(binder, part);
  const std::vector<BoundQueryPtr> fragments = splitter.split_statement();
  const std::vector<Claim>& claims = splitter.get_claims();
  part.fragment_count = fragments.size();
  for (const Claim& claim : claims) part.claim_indexes.push_back(claim.fragment_index);
  const bool is_for_quotas = part.variant == QueryPart::Variant::kForQuotas;
  if (part.fragment_index) {
    binder.statement.query = fragments.at(*part.fragment_index);
    binder.statement.ctes.clear();
    if (is_for_quotas) apply_quota(binder, *binder.statement.query, part.is_traced);
    return;
  }
  binder.literals.resize(fragments.size(), {.type_id = TypeId::kBytea});
  if (!is_for_quotas) return;
  part.is_traced ? remove_statement_effects(binder)
                 : select_claimed_rows(binder, *splitter.get_claiming_query(), claims);
}

std::string encode_fragment_error(const SqlError& error) {
  std::string bytes(1, kErrorTag);
  append_stored_value(bytes, Value::from_string(error.sqlstate.code));
  for (const auto field : kErrorFields)
    append_stored_value(bytes, Value::from_string(error.*field));
  return bytes;
}

void skip_fragment_errors(std::string_view& bytes) {
  for (Value value; bytes.starts_with(kErrorTag);) {
    bytes.remove_prefix(1);
    for (std::size_t index = 0; index <= kErrorFields.size(); ++index)
      read_stored_value(bytes, value);
  }
}

std::string encode_fragment_settings(const SettingOverrides& settings) {
  std::string bytes(1, kErrorTag);
  append_stored_value(bytes, Value::from_string(""));
  append_stored_value(bytes, Value::from_string(encode_value(settings)));
  return bytes;
}

std::vector<const Function*> list_merge_functions() {
  return {&get_gather_function(), &get_check_function()};
}

}  // namespace holdfast::sql
