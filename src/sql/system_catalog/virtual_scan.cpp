#include "sql/system_catalog/virtual_scan.h"
#include <fmt/format.h>
#include <algorithm>

#include "common/check.h"
#include "sql/catalog/authorizer.h"
#include "sql/system_catalog/acl_text.h"
#include "sql/system_catalog/relation_keys.h"
#include "sql/types/datetime.h"
#include "sql/types/pg_lsn.h"

namespace holdfast::sql {
namespace {

Value make_default_value(const ColumnDefinition& column) {
  if (!column.is_not_null) return {};
  switch (get_type_info(column.type_id).family) {
    case TypeFamily::kInteger:
      return Value::from_integer(0);
    case TypeFamily::kFloat:
      return Value::from_float(0);
    case TypeFamily::kArray:
      return Value::from_array({});
    default:
      return Value::from_string("");
  }
}

}  // namespace

VirtualScan::VirtualScan(const TableDefinition& table, std::span<const ColumnNumber> used_columns,
                         ExecutionContext& execution_context,
                         const std::function<void(std::span<const Value>)>& consume_row)
    : context(execution_context),
      catalog(context),
      table_(table),
      used_columns_(used_columns),
      consume_row_(consume_row),
      row_(table.columns.size()) {
  std::ranges::transform(table.columns, std::back_inserter(default_row_), make_default_value);
  if (is_system_column(table, table.columns.back())) {
    default_row_.back() = Value::from_integer(to_integer(table.id));
  }
}

bool VirtualScan::is_column_used(std::string_view name) const {
  return std::ranges::find(used_columns_, table_.get_column(name).number) != used_columns_.end();
}

void VirtualScan::emit_row(std::initializer_list<VirtualField> fields) {
  context.access.check_interrupts();
  for (const ColumnNumber number : used_columns_) row_[number - 1] = default_row_[number - 1];
  field_columns_.resize(fields.size());
  auto known_column = field_columns_.begin();
  for (const VirtualField& field : fields) {
    if (known_column->name != field.name) {
      const ColumnDefinition* column = table_.find_column(field.name);
      HOLDFAST_CHECK(column != nullptr);
      *known_column = {.name = column->name};
      if (is_column_used(field.name)) known_column->index = column->number - 1;
    }
    if (known_column->index) row_[*known_column->index] = field.value;
    ++known_column;
  }
  consume_row_(row_);
}

void VirtualScan::restrict_to_key(const VirtualKey& key) {
  relations_ = find_key_relations(*find_key_kind(table_, key.column_number), key.value, catalog);
  if (!relations_) return;
  virtual_tables_.emplace();
  for (const RelationEntry& entry : *relations_) {
    if (TablePtr table = find_virtual_table(entry.id)) virtual_tables_->push_back(std::move(table));
  }
  std::erase_if(*relations_, [](const RelationEntry& entry) {
    return entry.kind == RelationKind::kVirtualTable;
  });
}

const std::vector<RelationEntry>& VirtualScan::list_relations() {
  if (!relations_) relations_ = catalog.list_relations();
  return *relations_;
}

std::vector<TablePtr> VirtualScan::list_all_tables() {
  const std::span<const TablePtr> virtual_tables =
      virtual_tables_ ? *virtual_tables_ : get_virtual_tables();
  std::vector<TablePtr> tables(virtual_tables.begin(), virtual_tables.end());
  std::ranges::move(list_tables(), std::back_inserter(tables));
  std::ranges::move(list_type_relations(RelationKind::kCompositeType), std::back_inserter(tables));
  return tables;
}

ObjectId VirtualScan::get_schema_id(std::string_view name) {
  if (!last_schema_ || last_schema_->name != name) last_schema_ = catalog.find_schema(name);
  return last_schema_ ? last_schema_->id : kNoObject;
}

const RoleDefinition& VirtualScan::get_owner() {
  if (!owner_) owner_ = context.authorizer.get_schema_owner(catalog);
  return *owner_;
}

Value VirtualScan::make_object_acl(std::string_view kind_code, ObjectId id,
                                   ColumnNumber column_number) {
  if (grantees_.empty()) {
    grantees_ = catalog.list_roles();
    const ObjectId public_id{kPublicSchemaOid};
    for (RoleDefinition& role : grantees_) {
      role.grants = role.list_grants();
      std::ranges::stable_sort(role.grants, {}, &PrivilegeGrant::get_part);
      if (role.name != kPublicRoleName) continue;
      std::erase_if(role.grants, [&](const PrivilegeGrant& grant) {
        return grant.object_id == public_id && grant.grantor_id == kOwnerGrantor;
      });
    }
    grantees_.push_back({.name = std::string(kPublicRoleName)});
    if (is_usable_by_public(*catalog.find_schema(kPublicSchema)))
      grantees_.back().grants = {{.object_id = public_id, .privileges = kUsagePrivilege}};
  }
  return make_acl(kind_code, get_owner().name, {id, column_number}, grantees_);
}

Value make_nullable_lsn(LogPosition position) {
  return position != LogPosition{} ? make_lsn_value(position) : Value();
}

Value make_nullable_time(std::optional<WallTime> time) {
  return time ? Value::from_integer(convert_wall_time_to_timestamp(*time)) : Value();
}

Value make_nullable_text(std::string_view text) {
  return text.empty() ? Value() : Value::from_string(text);
}

Value make_option_array(const std::map<std::string, std::string>& options) {
  std::vector<Value> items;
  items.reserve(options.size());
  for (const auto& [name, value] : options)
    items.push_back(Value::from_string(fmt::format("{}={}", name, value)));
  return items.empty() ? Value() : Value::from_array(std::move(items));
}

std::vector<ColumnNumber> get_key_columns(const IndexDefinition& index) {
  std::vector<ColumnNumber> numbers;
  numbers.reserve(index.keys.size());
  for (const IndexKey& key : index.keys) numbers.push_back(key.column_number);
  return numbers;
}

std::vector<ColumnNumber> get_index_columns(const IndexDefinition& index) {
  std::vector<ColumnNumber> numbers = get_key_columns(index);
  numbers.insert(numbers.end(), index.included_columns.begin(), index.included_columns.end());
  return numbers;
}

bool is_listed_as_view(const TableDefinition& table) {
  return table.kind == RelationKind::kVirtualTable ? to_integer(table.id) >= kFirstSystemViewOid
                                                   : table.kind == RelationKind::kView;
}

bool has_visible_default(const ColumnDefinition& column) {
  return !column.is_dropped && !column.default_expression.is_empty() &&
         column.identity == IdentityKind::kNone;
}

int get_collation_oid(TypeId type, Collation collation) {
  const TypeId scalar_type = is_array_type(type) ? get_element_type(type) : type;
  return get_type_info(scalar_type).category == TypeCategory::kString
             ? kCollationOids.at(to_integer(collation))
             : 0;
}

std::string_view get_storage_code(const TypeInfo& type) {
  if (type.id == TypeId::kNumeric) return "m";
  return type.length < 0 ? "x" : "p";
}

std::string_view get_alignment_code(const TypeInfo& type) {
  if (type.length == 8 || type.id == TypeId::kInterval) return "d";
  if (type.length == 2) return "s";
  return type.length == 4 || type.length == -1 ? "i" : "c";
}

ObjectId get_rule_id(ObjectId view_id) {
  constexpr std::uint32_t kRuleIdOffset = 1U << 29;
  return static_cast<ObjectId>(to_integer(view_id) + kRuleIdOffset);
}

}  // namespace holdfast::sql
