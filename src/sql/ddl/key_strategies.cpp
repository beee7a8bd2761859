#include "sql/ddl/key_strategies.h"

#include <absl/strings/str_replace.h>

#include "sql/types/operator_classes.h"
#include "sql/types/type_info.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum IndexMethod;

void check_method_features(const IndexDefinition& index) {
  const IndexMethod method = index.method;
  const auto reject_feature_if = [&](bool is_used, std::string_view feature) {
    if (!is_used) return;
    throw_formatted_error(sqlstate::kFeatureNotSupported,
                          "access method \"{}\" does not support {}",
                          kIndexMethodNames[to_integer(method)], feature);
  };
  if (method == kBtree) return;
  reject_feature_if(index.is_unique, "unique indexes");
  reject_feature_if(!index.included_columns.empty() && method != kGist && method != kSpGist,
                    "included columns");
  reject_feature_if(index.keys.size() > 1 && method == kSpGist, "multicolumn indexes");
  reject_feature_if(index.has_exclusion() && (method == kGin || method == kBrin),
                    "exclusion constraints");
  for (const IndexKey& key : index.keys) {
    reject_feature_if(key.is_descending, "ASC/DESC options");
    reject_feature_if(key.is_nulls_first, "NULLS FIRST/LAST options");
  }
}

const OperatorClass* find_listed_class(IndexMethod method, const IndexKey& key) {
  const std::string_view name = get_declared_class_name(key.clauses);
  return name.empty() ? find_default_operator_class(key.type_id, method)
                      : find_operator_class(method, name);
}

// btree_gist, btree_gin and BRIN have classes that are named after that of each scalar type.
std::optional<OperatorClass> find_scalar_class(IndexMethod method, const IndexKey& key) {
  const OperatorClass* btree_class = find_default_operator_class(key.type_id);
  if (btree_class == nullptr || is_array_type(key.type_id) || key.type_id == TypeId::kJsonb ||
      get_type_info(key.type_id).family == TypeFamily::kRange ||
      (method != kGist && method != kGin && method != kBrin)) {
    return std::nullopt;
  }
  const std::string_view name = get_declared_class_name(key.clauses);
  const std::string btree_name =
      method == kBrin
          ? absl::StrReplaceAll(std::string(name),
                                {{"_minmax_multi", ""}, {"_minmax", ""}, {"_bloom", ""}})
          : absl::StrReplaceAll(std::string(name), {{"gist_", ""}});
  if (!name.empty() &&
      (btree_name != btree_class->name || (btree_name == name) != (method == kGin)))
    return std::nullopt;
  return OperatorClass{
      .input_type = btree_class->input_type,
      .is_default = method != kBrin || name.ends_with("_minmax_ops"),
      .strategy = method == kGin ? KeyStrategy::kWholeValue : KeyStrategy::kOrdered,
      .extension = method == kGist  ? "btree_gist"
                   : method == kGin ? "btree_gin"
                                    : ""};
}

std::optional<OperatorClass> find_key_class(IndexMethod method, const IndexKey& key) {
  const OperatorClass* listed_class = find_listed_class(method, key);
  return listed_class != nullptr ? *listed_class : find_scalar_class(method, key);
}

void resolve_key_class(IndexMethod method, IndexKey& key, CatalogReader& catalog) {
  const std::string_view name = get_declared_class_name(key.clauses);
  const std::string_view method_name = kIndexMethodNames[to_integer(method)];
  const TypeCategory category = get_type_info(key.type_id).category;
  key.strategy = KeyStrategy::kOrdered;
  if (name.empty() && method <= kHash && is_comparable_type(key.type_id) &&
      category != TypeCategory::kPseudo)
    return;
  const std::optional<OperatorClass> entry = find_key_class(method, key);
  if (!entry || (!entry->extension.empty() && !catalog.find_extension(entry->extension))) {
    throw SqlException(
        {.sqlstate = sqlstate::kUndefinedObject,
         .message =
             name.empty()
                 ? fmt::format(
                       "data type {} has no default operator class for access method \"{}\"",
                       format_type_name(key.type_id), method_name)
                 : fmt::format(R"(operator class "{}" does not exist for access method "{}")", name,
                               method_name),
         .hint = entry ? fmt::format("Run CREATE EXTENSION {}.", entry->extension) : ""});
  }
  const bool is_other_string_class =
      !entry->is_default && category == TypeCategory::kString &&
      (method <= kHash || (key.type_id == TypeId::kCitext && entry->input_type == TypeId::kText));
  if (entry->input_type != get_class_input_type(key.type_id) && !is_other_string_class) {
    throw_formatted_error(sqlstate::kDatatypeMismatch,
                          "operator class \"{}\" does not accept data type {}", name,
                          format_type_name(key.type_id));
  }
  key.strategy = entry->strategy;
  if (!name.empty() && entry->is_default) key.clauses.resize(key.clauses.rfind(' '));
}

void apply_exclusion_operator(IndexMethod method, IndexKey& key) {
  const std::string_view name = kExclusionOperatorNames[to_integer(key.exclusion_operator)];
  if (key.strategy >= KeyStrategy::kWholeValue ||
      (get_class_input_type(key.type_id) == TypeId::kInet && name == "&&")) {
    throw_unsupported(fmt::format("an exclusion constraint with {} on type {}", name,
                                  format_type_name(key.type_id)));
  }
  if (key.exclusion_operator == ExclusionOperator::kEqual) {
    key.strategy = KeyStrategy::kOrdered;
  } else if (key.exclusion_operator == ExclusionOperator::kNotEqual && method == kGist &&
             key.is_ordered()) {
    key.strategy = KeyStrategy::kTested;
  } else if (key.exclusion_operator == ExclusionOperator::kNotEqual || key.is_ordered()) {
    throw_formatted_error(
        sqlstate::kWrongObjectType,
        "operator {} is not a member of the operator family of type {} for access method \"{}\"",
        name, format_type_name(key.type_id), kIndexMethodNames[to_integer(method)]);
  }
}

}  // namespace

void resolve_key_strategies(IndexDefinition& index, CatalogReader& catalog) {
  check_method_features(index);
  for (IndexKey& key : index.keys) {
    resolve_key_class(index.method, key, catalog);
    if (index.has_exclusion()) apply_exclusion_operator(index.method, key);
  }
  const bool is_inverted =
      std::ranges::max(index.keys, {}, &IndexKey::strategy).strategy >= KeyStrategy::kWholeValue;
  bool has_interval = false;
  for (IndexKey& key : index.keys) {
    if (is_inverted) key.strategy = std::max(key.strategy, KeyStrategy::kWholeValue);
    if (key.strategy == KeyStrategy::kInterval && std::exchange(has_interval, true))
      key.strategy = KeyStrategy::kTested;
  }
}

std::string_view get_class_extension(const IndexDefinition& index, const IndexKey& key) {
  return find_key_class(index.method, key).value_or(OperatorClass()).extension;
}

}  // namespace holdfast::sql
