#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "common/sql_error.h"
#include "fuzz/fuzz_target.h"
#include "sql/binder/definition_binder.h"
#include "sql/catalog/catalog_encoding.h"
#include "sql/catalog/dependency_entries.h"
#include "sql/catalog/role_defaults.h"
#include "sql/migration/released_format.h"

namespace holdfast::fuzz {
namespace {

using namespace sql;

constexpr ObjectId kId{20000};

template <typename Content>
void decode_as(std::string_view input) {
  std::string bytes;
  if (!run_allowing<SqlException>(
          [&] { bytes = encode_catalog_entry(decode_catalog_entry<Content>(input)); }))
    return;
  check_equal(encode_catalog_entry(decode_catalog_entry<Content>(bytes)), bytes,
              "a decoded catalog entry has a stable encoding");
}

void run_catalog_entry(std::string_view input) {
  decode_as<StoredDefinition>(input);
  decode_as<RelationEntry>(input);
  decode_as<DependencyEntry>(input);
  decode_as<SchemaDefinition>(input);
  decode_as<EnumDefinition>(input);
  decode_as<RoleDefinition>(input);
  decode_as<SessionDefaults>(input);
  decode_as<DefaultPrivileges>(input);
  decode_as<ObjectId>(input);
}

Strings make_catalog_seeds() {
  const TableDefinition table{
      .id = kId,
      .name = "seats",
      .columns = {{.name = "id",
                   .number = 1,
                   .default_expression = make_nextval_expression(kId),
                   .missing_value = ""}},
      .indexes = {{.id = kId,
                   .keys = {{.column_number = 1}},
                   .referenced_columns = {1},
                   .storage_parameters = {{"fillfactor", "70"}}}},
      .checks = {{.id = kId,
                  .expression = {.refusal = Refusal{.sql_text = "id > 0",
                                                    .referenced_columns = {{kId, 1}}}}}},
      .foreign_keys = {{.id = kId, .columns = {1}}},
      .referencing_foreign_keys = {{kId, kId}}};
  return {
      encode_catalog_entry<StoredDefinition>(table),
      encode_catalog_entry<StoredDefinition>(SequenceDefinition{.id = kId, .increment = -2}),
      encode_catalog_entry(make_relation_entry(table)),
      encode_catalog_entry(DependencyEntry{.referenced_id = kId, .referenced_column = 1}),
      encode_catalog_entry(EnumDefinition{.id = kId, .labels = {{kId, "m first"}}}),
      encode_catalog_entry(RoleDefinition{.id = kId, .privileges = {{kId, kSelectPrivilege}}}),
      encode_catalog_entry(SessionDefaults{.values = {{"timezone", "UTC"}}}),
      encode_catalog_entry(DefaultPrivileges{.privileges_by_grantee = {{"app", kUsagePrivilege}}})};
}

void run_released_definition(std::string_view input) {
  std::string bytes;
  if (!run_allowing<DecodeError>([&] { bytes = encode_value(released::decode_definition(input)); }))
    return;
  check_equal(encode_value(released::decode_definition(bytes)), bytes,
              "a released definition decodes alike with its omitted fields");
}

Strings make_released_seeds() {
  const released::Table table{.id = kId,
                              .columns = {{.name = "id"}},
                              .indexes = {{.keys = {{.expression = "id + 1"}}}},
                              .checks = {{.expression = "id > 0"}},
                              .foreign_keys = {{.columns = {1}}},
                              .annotations = {{kId, {}}}};
  return {encode_value<released::Definition>(table),
          encode_value<released::Definition>(released::Sequence{.id = kId})};
}

}  // namespace

std::vector<FuzzTarget> make_catalog_targets() {
  return {{"catalog_entries", run_catalog_entry, make_catalog_seeds},
          {"released_definitions", run_released_definition, make_released_seeds}};
}

}  // namespace holdfast::fuzz
