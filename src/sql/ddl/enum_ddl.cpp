#include "sql/ddl/enum_ddl.h"
#include <fmt/format.h>
#include "sql/catalog/routines.h"
#include "sql/catalog/user_types.h"
#include "sql/ddl/alter_table.h"
#include "sql/ddl/derived_routines.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/enum_renaming.h"
#include "sql/ddl/role_ddl.h"
#include "sql/distribution/distribution_context.h"
#include "sql/distribution/pair_fence.h"
#include "sql/types/type_info.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

constexpr std::size_t kMaxLabelCount = 4096;

// Locks the type that `name` refers to once the lock is granted.
std::optional<EnumDefinition> lock_enum(CatalogEditor& editor, const ast::RelationName& name,
                                        LockMode mode, bool if_exists) {
  for (TypeId locked_type{};;) {
    CatalogReader& catalog = editor.open_reader();
    if (if_exists && !find_type(name.schema, name.name, catalog)) return std::nullopt;
    const TypeId type = get_type(name.schema, name.name, catalog);
    if (!is_enum_type(type)) {
      throw_sql_error(sqlstate::kWrongObjectType, format_type_name(type) + " is not an enum");
    }
    if (type == locked_type) return catalog.find_enum(get_definition_id(type));
    editor.get_access().get_locks().lock_key(kCatalogTree, make_enum_key(get_definition_id(type)),
                                             mode);
    locked_type = type;
  }
}

EnumDefinition lock_altered_enum(CatalogEditor& editor, const ast::RelationName& name) {
  return *lock_enum(editor, name, LockMode::kForNoKeyUpdate, /*if_exists=*/false);
}

// Returns the kind of the relation that defines the type `name`, if there is one.
std::optional<RelationKind> find_defining_kind(CatalogEditor& editor, const ast::RelationName& name,
                                               bool is_domain) {
  CatalogReader& catalog = editor.open_reader();
  const std::optional<TypeId> type = find_type(name.schema, name.name, catalog);
  const TablePtr relation =
      type && is_row_type(*type) ? catalog.find_table(get_definition_id(*type)) : nullptr;
  if (type && is_domain && (!relation || relation->kind != RelationKind::kDomain))
    throw_wrong_kind(name.name, RelationKind::kDomain);
  return relation && relation->kind >= RelationKind::kCompositeType ? std::optional(relation->kind)
                                                                    : std::nullopt;
}

void store_enum(CatalogEditor& editor, const EnumDefinition& definition) {
  editor.get_access().get_writer().put_entry(kCatalogTree, make_enum_key(definition.id),
                                             encode_catalog_entry(definition));
}

void add_type_name(CatalogEditor& editor, const EnumDefinition& definition) {
  if (find_type_by_name(definition.name)) {
    throw_unsupported("an enum type with the name of a built-in type");
  }
  DataAccess& access = editor.get_access();
  // The lock orders this check and the converse one in CatalogEditor::add_name().
  access.get_locks().lock_key(kCatalogTree, make_name_key(definition.schema, definition.name),
                              LockMode::kForUpdate);
  const auto relation = editor.open_reader().find_relation(definition.schema, definition.name);
  if ((relation && relation->kind != RelationKind::kIndex) ||
      !access.get_writer().insert_entry(kCatalogTree,
                                        make_type_name_key(definition.schema, definition.name),
                                        encode_catalog_entry(definition.id))) {
    throw_sql_error(sqlstate::kDuplicateObject,
                    fmt::format("type \"{}\" already exists", definition.name));
  }
}

void check_new_label(const EnumDefinition& definition, const std::string& label) {
  if (label.size() > kMaxNameSize) {
    throw SqlException({.sqlstate = sqlstate::kInvalidName,
                        .message = "invalid enum label " + quote_input(label),
                        .detail = fmt::format("Labels must be {} bytes or less.", kMaxNameSize)});
  }
  if (find_enum_label(definition, label) != definition.labels.end()) {
    throw_sql_error(sqlstate::kDuplicateObject,
                    fmt::format("enum label \"{}\" already exists", label));
  }
}

void insert_label(CatalogEditor& editor, EnumDefinition& definition,
                  std::vector<EnumLabel>::const_iterator position, const std::string& label) {
  std::vector<EnumLabel>& labels = definition.labels;
  check_new_label(definition, label);
  if (labels.size() == kMaxLabelCount) {
    throw_sql_error(sqlstate::kProgramLimitExceeded,
                    fmt::format("an enum type can have at most {} labels", kMaxLabelCount));
  }
  editor.get_access().check_interrupts();
  std::string value = make_enum_value(label, position == labels.begin() ? "" : position[-1].value,
                                      position == labels.end() ? "" : position->value);
  labels.insert(position, {editor.get_access().get_writer().allocate_id(), std::move(value)});
}

std::vector<EnumLabel>::const_iterator find_label_position(const EnumDefinition& definition,
                                                           const ast::AddEnumLabel& statement) {
  if (!statement.neighbor) return definition.labels.end();
  const auto neighbor = find_enum_label(definition, *statement.neighbor);
  if (neighbor == definition.labels.end()) {
    throw_sql_error(sqlstate::kInvalidParameterValue,
                    quote_input(*statement.neighbor) + " is not an existing enum label");
  }
  return statement.is_after ? neighbor + 1 : neighbor;
}

// Makes this pair's label `name` equal to `label`, which is the first pair's.
void adopt_label(CatalogEditor& editor, EnumDefinition& definition, const std::string& name,
                 EnumLabel label) {
  std::vector<EnumLabel>& labels = definition.labels;
  if (const auto own_label = find_enum_label(definition, name); own_label != labels.end()) {
    // Rows store the value.
    if (own_label->value != label.value) {
      throw SqlException(
          {.sqlstate = sqlstate::kObjectNotInPrerequisiteState,
           .message =
               fmt::format("enum label \"{}\" has another position on pair {}", name,
                           to_integer(editor.get_context().distribution->get_own_pair()) + 1),
           .hint = "Repeat the lost ADD VALUE statements in their original order, each with its "
                   "BEFORE or AFTER."});
    }
    labels.erase(own_label);
  }
  const auto position = std::ranges::lower_bound(labels, label.value, {}, &EnumLabel::value);
  labels.insert(position, std::move(label));
  store_enum(editor, definition);
}

}  // namespace

void create_enum(CatalogEditor& editor, const ast::CreateEnum& statement) {
  const ast::RelationName name = editor.qualify_new_name(statement.name);
  EnumDefinition definition{editor.get_access().get_writer().allocate_id(), name.schema, name.name};
  if (definition.id >= kTypeDefinitionIdLimit) {
    throw_sql_error(sqlstate::kProgramLimitExceeded, "no OID is available for an enum type");
  }
  add_type_name(editor, definition);
  for (const std::string& label : statement.labels) {
    insert_label(editor, definition, definition.labels.end(), label);
  }
  store_enum(editor, definition);
}

void add_enum_label(CatalogEditor& editor, const ast::AddEnumLabel& statement) {
  EnumDefinition definition = lock_altered_enum(editor, statement.name);
  DistributionContext* distribution = editor.get_context().distribution;
  // After a forced promotion, only some pairs may have the label.
  const bool is_repair = statement.if_not_exists && distribution != nullptr &&
                         is_comparison_disabled(editor.get_context());
  if (is_repair && !distribution->is_origin()) {
    const auto id = static_cast<ObjectId>(distribution->choose_value({}).get_integer());
    const Value value = distribution->choose_value({});
    return adopt_label(editor, definition, statement.label, {id, std::string(value.get_string())});
  }
  if (statement.if_not_exists &&
      find_enum_label(definition, statement.label) != definition.labels.end()) {
    editor.send_notice(fmt::format("enum label \"{}\" already exists, skipping", statement.label),
                       sqlstate::kDuplicateObject);
  } else {
    insert_label(editor, definition, find_label_position(definition, statement), statement.label);
    store_enum(editor, definition);
  }
  if (!is_repair) return;
  const EnumLabel& label = *find_enum_label(definition, statement.label);
  distribution->choose_value(Value::from_integer(to_integer(label.id)));
  distribution->choose_value(Value::from_string(label.value));
}

void rename_enum_label(CatalogEditor& editor, const ast::RenameEnumLabel& statement) {
  EnumDefinition definition =
      *lock_enum(editor, statement.name, LockMode::kForUpdate, /*if_exists=*/false);
  const auto label = find_enum_label(definition, statement.old_label);
  if (label == definition.labels.end())
    throw_sql_error(sqlstate::kInvalidParameterValue,
                    quote_input(statement.old_label) + " is not an existing enum label");
  check_new_label(definition, statement.new_label);
  std::string& value = definition.labels[label - definition.labels.cbegin()].value;
  const std::string old_value = value;
  value.replace(value.size() - statement.old_label.size(), std::string::npos, statement.new_label);
  store_enum(editor, definition);
  replace_enum_value(editor, make_enum_type(definition.id), old_value, value);
}

void change_cast(CatalogEditor& editor, const ast::ChangeCast& statement) {
  for (const ast::TypeName& type : {statement.source_type, statement.target_type}) {
    if (statement.if_exists && !find_type(type.schema, type.name, editor.open_reader())) return;
  }
  const TypeId source = resolve_type_or_domain(statement.source_type, editor.open_reader()).type_id;
  const TypeId target = resolve_type_or_domain(statement.target_type, editor.open_reader()).type_id;
  const auto [string_type, enum_type] = std::minmax(source, target);
  if (!is_enum_type(enum_type) ||
      (string_type != TypeId::kText && string_type != TypeId::kVarchar) || statement.function ||
      statement.is_binary || find_declared_cast(source, target, editor.open_reader()))
    return change_cast_routine(editor, statement, source, target);
  const ast::TypeName& name = source == enum_type ? statement.source_type : statement.target_type;
  EnumDefinition definition = lock_altered_enum(editor, {name.schema, name.name});
  const bool has_existed = std::erase_if(definition.casts, [&](const EnumCast& cast) {
                             return cast.source_type == source && cast.target_type == target;
                           }) > 0;
  if (has_existed != statement.is_drop && !statement.if_exists) {
    throw_formatted_error(has_existed ? sqlstate::kDuplicateObject : sqlstate::kUndefinedObject,
                          "cast from type {} to type {} {}", format_type_name(source),
                          format_type_name(target),
                          has_existed ? "already exists" : "does not exist");
  }
  if (!statement.is_drop)
    definition.casts.push_back({editor.get_access().get_writer().allocate_id(), source, target,
                                statement.is_assignment, statement.is_implicit});
  store_enum(editor, definition);
}

void alter_type(CatalogEditor& editor, const ast::AlterType& statement) {
  if (const auto kind = find_defining_kind(editor, statement.name, statement.is_domain)) {
    if (!statement.new_owners.empty()) return warn_about_new_owners(editor, statement.new_owners);
    using enum ast::Rename::Target;
    const ast::RelationName& new_name = statement.new_name;
    return rename_object(editor, {.target = new_name.name.empty() ? kSchema : kRelation,
                                  .kind = *kind,
                                  .relation = statement.name,
                                  .new_name = new_name.schema + new_name.name});
  }
  EnumDefinition definition = lock_altered_enum(editor, statement.name);
  warn_about_new_owners(editor, statement.new_owners);
  const std::string old_key = make_type_name_key(definition.schema, definition.name);
  if (!statement.new_name.name.empty()) {
    definition.name = statement.new_name.name;
  } else if (!statement.new_name.schema.empty() && statement.new_name.schema != definition.schema) {
    definition.schema =
        editor.qualify_new_name({statement.new_name.schema, definition.name}).schema;
  } else {
    return;
  }
  add_type_name(editor, definition);
  editor.get_access().get_writer().erase_entry(kCatalogTree, old_key);
  store_enum(editor, definition);
}

void drop_types(CatalogEditor& editor, const ast::DropType& statement) {
  std::map<ObjectId, EnumDefinition> definitions;
  for (const ast::RelationName& name : statement.names) {
    if (const auto kind = find_defining_kind(editor, name, statement.is_domain)) {
      drop_relations(editor, {*kind, {name}, statement.if_exists, statement.is_cascade});
    } else if (const auto definition =
                   lock_enum(editor, name, LockMode::kForUpdate, statement.if_exists)) {
      definitions[definition->id] = *definition;
    } else {
      editor.send_notice(fmt::format("type \"{}\" does not exist, skipping", name.name));
    }
  }
  for (const auto& [id, definition] : definitions)
    drop_enum(editor, definition, statement.is_cascade);
}

void set_type_comment(CatalogEditor& editor, const ast::CommentOnType& statement) {
  if (const auto kind = find_defining_kind(editor, statement.name, /*is_domain=*/false)) {
    return set_comment(editor, {.kind = *kind, .relation = statement.name, .text = statement.text});
  }
  EnumDefinition definition = lock_altered_enum(editor, statement.name);
  definition.comment = statement.text;
  store_enum(editor, definition);
}

}  // namespace holdfast::sql
