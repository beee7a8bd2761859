#include "sql/planner/plan_encoding.h"

#include <absl/container/flat_hash_map.h>

#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <memory>
#include <tuple>
#include <type_traits>
#include <utility>

#include "common/check.h"
#include "common/encoding.h"
#include "common/fiber.h"
#include "sql/catalog/catalog_encoding.h"
#include "sql/catalog/standard_functions.h"
#include "sql/types/storage_encoding.h"

namespace holdfast::sql {
namespace {

// Expressions and tables are shared within a plan. A pointer to one is encoded as 0 if it is null,
// and otherwise as a number from 1, which the object follows at its first use.
using ObjectNumber = std::size_t;

template <typename ExpressionType>
auto tie_encoded_fields(ExpressionType& node) {
  return std::tie(node.kind, node.type_id, node.type_modifier, node.index, node.constant,
                  node.function, node.argument_types, node.volatility, node.has_slot,
                  node.has_subquery, node.arguments);
}

class PlanEncoder {
 public:
  explicit PlanEncoder(absl::FunctionRef<void()> check_interrupts)
      : check_interrupts_(check_interrupts) {}

  std::string encode_plan(const StatementPlan& plan) {
    write_field(plan);
    return std::move(output_);
  }

 private:
  template <typename T>
  void write_field(const T& field) {
    if constexpr (std::is_aggregate_v<T>) {
      boost::pfr::for_each_field(field, [this](const auto& member) { this->write_field(member); });
    } else {
      write_scalar(field);
    }
  }
  // An Encoder would enlarge each frame of the recursion.
  template <typename T>
  [[gnu::noinline]] void write_scalar(const T& field) {
    append_encoded(output_, field);
  }
  template <typename T>
  void write_field(const std::vector<T>& elements) {
    write_scalar(elements.size());
    for (const T& element : elements) write_field(element);
  }
  template <typename T>
  void write_field(const std::optional<T>& field) {
    write_scalar(field.has_value());
    if (field) write_field(*field);
  }

  void write_field(const Value& value) { append_stored_value(output_, value); }
  void write_field(const Function* function) {
    write_scalar(function != nullptr ? std::optional(function->id) : std::nullopt);
  }
  void write_field(const ExpressionPtr& expression) {
    check_stack_depth();
    check_interrupts_();
    if (!write_object_number(expression.get(), expression_numbers_)) return;
    std::apply([this](const auto&... fields) { (this->write_field(fields), ...); },
               tie_encoded_fields(*expression));
  }

  void write_field(const TablePtr& table) {
    if (write_object_number(table.get(), table_numbers_))
      write_scalar(encode_catalog_entry(*table));
  }
  void write_field(const IndexDefinition* index) {
    write_scalar(index != nullptr ? index->id : kNoObject);
  }

  void write_field(const PlanPtr& node) {
    check_stack_depth();
    write_scalar(node != nullptr);
    if (node == nullptr) return;
    write_scalar(node->operation.index());
    std::visit([this](const auto& operation) { this->write_field(operation); }, node->operation);
  }
  static void write_field(const WritePlanPtr& /*write_plan*/) { HOLDFAST_UNREACHABLE(); }

  using ObjectNumbers = absl::flat_hash_map<const void*, ObjectNumber>;

  // Returns whether the object must follow.
  [[gnu::noinline]] bool write_object_number(const void* object, ObjectNumbers& numbers) {
    if (object == nullptr) {
      write_scalar(ObjectNumber{0});
      return false;
    }
    const auto [entry, is_new] = numbers.try_emplace(object, numbers.size() + 1);
    write_scalar(entry->second);
    return is_new;
  }

  absl::FunctionRef<void()> check_interrupts_;
  std::string output_;
  ObjectNumbers expression_numbers_;
  ObjectNumbers table_numbers_;
};

class PlanDecoder {
 public:
  PlanDecoder(std::string_view bytes, absl::FunctionRef<void()> check_interrupts)
      : input_(bytes), check_interrupts_(check_interrupts) {}

  StatementPlanPtr decode_plan() {
    auto plan = std::make_shared<StatementPlan>();
    read_field(*plan);
    return plan;
  }

 private:
  template <typename T>
  void read_field(T& field) {
    if constexpr (std::is_aggregate_v<T>) {
      boost::pfr::for_each_field(field, [this](auto& member) { this->read_field(member); });
    } else {
      input_.read_into(field);
    }
  }
  template <typename T>
  void read_field(std::vector<T>& elements) {
    elements.resize(input_.read_varint());
    for (T& element : elements) read_field(element);
  }
  template <typename T>
  void read_field(std::optional<T>& field) {
    if (input_.read_value<bool>()) read_field(field.emplace());
  }

  void read_field(Value& value) {
    std::string_view bytes = input_.get_remaining_bytes();
    read_stored_value(bytes, value);
    input_ = Decoder(bytes);
  }
  void read_field(const Function*& function) {
    const auto id = input_.read_value<std::optional<FunctionId>>();
    if (!id) return;
    function = get_function_registry().find_function(*id);
    if (function == nullptr)
      throw_sql_error(sqlstate::kInternalError,
                      "the plan of a cursor calls an unregistered function");
  }
  void read_field(ExpressionPtr& expression) {
    check_stack_depth();
    check_interrupts_();
    expression = read_shared_object(expressions_, [this](Expression& node) {
      std::apply([this](auto&... fields) { (this->read_field(fields), ...); },
                 tie_encoded_fields(node));
    });
  }

  void read_field(TablePtr& table) {
    last_table_ = table = read_shared_object(tables_, [this](TableDefinition& definition) {
      definition = decode_catalog_entry<TableDefinition>(input_.read_value<std::string_view>());
    });
  }
  // In a ScanNode, the index follows its table.
  void read_field(const IndexDefinition*& index) {
    index = last_table_->find_index(input_.read_value<ObjectId>());
  }

  void read_field(PlanPtr& result) {
    check_stack_depth();
    if (!input_.read_value<bool>()) return;
    auto node = std::make_shared<PlanNode>();
    boost::mp11::mp_with_index<std::variant_size_v<decltype(PlanNode::operation)>>(
        input_.read_varint(),
        [&, this](auto index) { this->read_field(node->operation.emplace<index>()); });
    result = std::move(node);
  }
  static void read_field(WritePlanPtr& /*write_plan*/) { HOLDFAST_UNREACHABLE(); }

  template <typename T, typename Reader>
  std::shared_ptr<const T> read_shared_object(std::vector<std::shared_ptr<const T>>& objects,
                                              const Reader& read_object) {
    const auto number = input_.read_value<ObjectNumber>();
    if (number == 0) return nullptr;
    if (number <= objects.size()) return objects[number - 1];
    auto object = std::make_shared<T>();
    objects.push_back(object);
    read_object(*object);
    return object;
  }

  Decoder input_;
  absl::FunctionRef<void()> check_interrupts_;
  std::vector<ExpressionPtr> expressions_;
  std::vector<TablePtr> tables_;
  TablePtr last_table_;
};

}  // namespace

std::string encode_plan(const StatementPlan& plan, absl::FunctionRef<void()> check_interrupts) {
  return PlanEncoder(check_interrupts).encode_plan(plan);
}

StatementPlanPtr decode_plan(std::string_view bytes, absl::FunctionRef<void()> check_interrupts) {
  return PlanDecoder(bytes, check_interrupts).decode_plan();
}

}  // namespace holdfast::sql
