#include "sql/catalog/catalog_encoding.h"

#include <fmt/format.h>

#include "common/numbered_fields.h"
#include "common/sql_error.h"
#include "sql/catalog/dependency_entries.h"
#include "sql/catalog/event_triggers.h"
#include "sql/catalog/logged_changes.h"
#include "sql/catalog/publications.h"
#include "sql/catalog/role_defaults.h"
#include "sql/catalog/routine_definition.h"
#include "sql/catalog/subscriptions.h"

// Never change or reuse a number.
namespace holdfast {

using namespace sql;

template <>
constexpr std::tuple kNumberedFields<Refusal>{
    Field{1, &Refusal::message},
    Field{2, &Refusal::detail},
    Field{3, &Refusal::hint},
    Field{4, &Refusal::sql_text},
    Field{5, &Refusal::referenced_columns},
};

template <>
constexpr std::tuple kNumberedFields<StoredExpression>{
    Field{1, &StoredExpression::bytes},
    Field{2, &StoredExpression::refusal},
};

template <>
constexpr std::tuple kNumberedFields<StoredQuery>{
    Field{1, &StoredQuery::bytes},
    Field{2, &StoredQuery::refusal},
};

template <>
constexpr std::tuple kNumberedFields<SchemaDefinition>{
    Field{1, &SchemaDefinition::id},         Field{2, &SchemaDefinition::name},
    Field{3, &SchemaDefinition::comment},    Field{4, &SchemaDefinition::is_usage_revoked},
    Field{5, &SchemaDefinition::is_dropped},
};

template <>
constexpr std::tuple kNumberedFields<NotNullConstraint>{
    Field{1, &NotNullConstraint::id},
    Field{2, &NotNullConstraint::name},
    Field{3, &NotNullConstraint::comment},
    Field{4, &NotNullConstraint::is_local},
};

template <>
constexpr std::tuple kNumberedFields<ColumnDefinition>{
    Field{1, &ColumnDefinition::name},
    Field{2, &ColumnDefinition::number},
    Field{3, &ColumnDefinition::type_id},
    Field{4, &ColumnDefinition::type_modifier},
    Field{5, &ColumnDefinition::is_not_null},
    Field{6, &ColumnDefinition::is_dropped},
    Field{7, &ColumnDefinition::default_expression},
    Field{8, &ColumnDefinition::generation_expression},
    Field{9, &ColumnDefinition::identity},
    Field{10, &ColumnDefinition::missing_value},
    Field{11, &ColumnDefinition::default_id},
    Field{12, &ColumnDefinition::collation},
    Field{13, &ColumnDefinition::comment},
    Field{14, &ColumnDefinition::not_null},
    Field{20, &ColumnDefinition::is_only_inherited},
    Field{21, &ColumnDefinition::domain_id},
};

template <>
constexpr std::tuple kNumberedFields<IndexKey>{
    Field{1, &IndexKey::column_number},  Field{2, &IndexKey::expression},
    Field{3, &IndexKey::type_id},        Field{4, &IndexKey::is_descending},
    Field{5, &IndexKey::is_nulls_first}, Field{6, &IndexKey::clauses},
    Field{7, &IndexKey::strategy},       Field{8, &IndexKey::exclusion_operator},
};

template <>
constexpr std::tuple kNumberedFields<IndexDefinition>{
    Field{1, &IndexDefinition::id},
    Field{2, &IndexDefinition::name},
    Field{3, &IndexDefinition::tree_id},
    Field{4, &IndexDefinition::is_primary},
    Field{5, &IndexDefinition::is_unique},
    Field{6, &IndexDefinition::constraint_id},
    Field{7, &IndexDefinition::keys},
    Field{8, &IndexDefinition::predicate},
    Field{9, &IndexDefinition::referenced_columns},
    Field{10, &IndexDefinition::included_columns},
    Field{11, &IndexDefinition::function_version},
    Field{12, &IndexDefinition::needs_rebuild},
    Field{13, &IndexDefinition::method},
    Field{14, &IndexDefinition::storage_parameters},
    Field{15, &IndexDefinition::comment},
    Field{16, &IndexDefinition::constraint_comment},
    Field{17, &IndexDefinition::has_equal_nulls},
    Field{18, &IndexDefinition::is_deferrable},
    Field{19, &IndexDefinition::is_initially_deferred},
    Field{20, &IndexDefinition::is_deferrable_key},
    Field{21, &IndexDefinition::parent_index_id},
    Field{22, &IndexDefinition::reads_session_abbreviations},
};

template <>
constexpr std::tuple kNumberedFields<CheckDefinition>{
    Field{1, &CheckDefinition::id},
    Field{2, &CheckDefinition::name},
    Field{3, &CheckDefinition::expression},
    Field{4, &CheckDefinition::referenced_columns},
    Field{5, &CheckDefinition::is_validated},
    Field{6, &CheckDefinition::needs_revalidation},
    Field{7, &CheckDefinition::comment},
    Field{8, &CheckDefinition::is_no_inherit},
    Field{9, &CheckDefinition::is_only_inherited},
};

template <>
constexpr std::tuple kNumberedFields<ForeignKeyDefinition>{
    Field{1, &ForeignKeyDefinition::id},
    Field{2, &ForeignKeyDefinition::name},
    Field{3, &ForeignKeyDefinition::columns},
    Field{4, &ForeignKeyDefinition::referenced_table_id},
    Field{5, &ForeignKeyDefinition::referenced_columns},
    Field{6, &ForeignKeyDefinition::referenced_index_id},
    Field{7, &ForeignKeyDefinition::is_match_full},
    Field{8, &ForeignKeyDefinition::on_update},
    Field{9, &ForeignKeyDefinition::on_delete},
    Field{10, &ForeignKeyDefinition::is_deferrable},
    Field{11, &ForeignKeyDefinition::is_initially_deferred},
    Field{12, &ForeignKeyDefinition::is_validated},
    Field{13, &ForeignKeyDefinition::comment},
    Field{14, &ForeignKeyDefinition::parent_id},
    Field{15, &ForeignKeyDefinition::padded_columns},
};

template <>
constexpr std::tuple kNumberedFields<ForeignKeyReference>{
    Field{1, &ForeignKeyReference::table_id},
    Field{2, &ForeignKeyReference::constraint_id},
};

template <>
constexpr std::tuple kNumberedFields<PartitionLimit>{
    Field{1, &PartitionLimit::values},
    Field{2, &PartitionLimit::has_max_values},
};

template <>
constexpr std::tuple kNumberedFields<PartitionBound>{
    Field{1, &PartitionBound::is_default}, Field{2, &PartitionBound::list_values},
    Field{3, &PartitionBound::lower},      Field{4, &PartitionBound::upper},
    Field{5, &PartitionBound::modulus},    Field{6, &PartitionBound::remainder},
};

template <>
constexpr std::tuple kNumberedFields<ChildTable>{
    Field{1, &ChildTable::id},
    Field{2, &ChildTable::bound},
};

template <>
constexpr std::tuple kNumberedFields<TriggerDefinition>{
    Field{1, &TriggerDefinition::id},
    Field{2, &TriggerDefinition::name},
    Field{3, &TriggerDefinition::routine_id},
    Field{4, &TriggerDefinition::timing},
    Field{5, &TriggerDefinition::events},
    Field{6, &TriggerDefinition::is_row_level},
    Field{7, &TriggerDefinition::state},
    Field{8, &TriggerDefinition::columns},
    Field{9, &TriggerDefinition::condition},
    Field{10, &TriggerDefinition::arguments},
    Field{11, &TriggerDefinition::old_table_name},
    Field{12, &TriggerDefinition::new_table_name},
    Field{13, &TriggerDefinition::constraint_id},
    Field{14, &TriggerDefinition::is_deferrable},
    Field{15, &TriggerDefinition::is_initially_deferred},
    Field{16, &TriggerDefinition::comment},
    Field{17, &TriggerDefinition::parent_id},
};

template <>
constexpr std::tuple kNumberedFields<PolicyDefinition>{
    Field{1, &PolicyDefinition::id},       Field{2, &PolicyDefinition::name},
    Field{3, &PolicyDefinition::command},  Field{4, &PolicyDefinition::is_restrictive},
    Field{5, &PolicyDefinition::role_ids}, Field{6, &PolicyDefinition::filter},
    Field{7, &PolicyDefinition::check},    Field{8, &PolicyDefinition::comment},
};

template <>
constexpr std::tuple kNumberedFields<PublicationMember>{
    Field{1, &PublicationMember::id},
    Field{2, &PublicationMember::publication_id},
    Field{3, &PublicationMember::columns},
    Field{4, &PublicationMember::filter},
};

template <>
constexpr std::tuple kNumberedFields<TableDefinition>{
    Field{1, &TableDefinition::id},
    Field{2, &TableDefinition::schema},
    Field{3, &TableDefinition::name},
    Field{4, &TableDefinition::kind},
    Field{5, &TableDefinition::tree_id},
    Field{6, &TableDefinition::columns},
    Field{7, &TableDefinition::indexes},
    Field{8, &TableDefinition::checks},
    Field{9, &TableDefinition::foreign_keys},
    Field{10, &TableDefinition::referencing_foreign_keys},
    Field{11, &TableDefinition::owned_sequence_ids},
    Field{12, &TableDefinition::view_query},
    Field{13, &TableDefinition::storage_parameters},
    Field{14, &TableDefinition::comment},
    Field{20, &TableDefinition::triggers},
    Field{21, &TableDefinition::policies},
    Field{22, &TableDefinition::has_row_security},
    Field{23, &TableDefinition::forces_row_security},
    Field{30, &TableDefinition::shard_column},
    Field{40, &TableDefinition::parent_ids},
    Field{41, &TableDefinition::is_partition},
    Field{42, &TableDefinition::children},
    Field{43, &TableDefinition::partition_strategy},
    Field{44, &TableDefinition::partition_keys},
    Field{45, &TableDefinition::is_unpopulated},
    Field{46, &TableDefinition::commit_action},
    Field{60, &TableDefinition::publications},
    Field{61, &TableDefinition::replica_identity},
    Field{62, &TableDefinition::replica_identity_index_id},
    Field{63, &TableDefinition::is_being_populated},
    Field{70, &TableDefinition::is_read_only_view},
    Field{71, &TableDefinition::is_refreshed_under_policies},
};

template <>
constexpr std::tuple kNumberedFields<SequenceDefinition>{
    Field{1, &SequenceDefinition::id},
    Field{2, &SequenceDefinition::schema},
    Field{3, &SequenceDefinition::name},
    Field{4, &SequenceDefinition::counter_id},
    Field{5, &SequenceDefinition::pending_counter_id},
    Field{6, &SequenceDefinition::first_value},
    Field{7, &SequenceDefinition::type_id},
    Field{8, &SequenceDefinition::start},
    Field{9, &SequenceDefinition::increment},
    Field{10, &SequenceDefinition::minimum},
    Field{11, &SequenceDefinition::maximum},
    Field{12, &SequenceDefinition::is_cyclic},
    Field{13, &SequenceDefinition::owner_table_id},
    Field{14, &SequenceDefinition::owner_column_number},
    Field{15, &SequenceDefinition::is_identity},
    Field{16, &SequenceDefinition::cache_size},
    Field{17, &SequenceDefinition::comment},
    Field{18, &SequenceDefinition::bound_counter_id},
};

template <>
constexpr std::tuple kNumberedFields<EnumLabel>{
    Field{1, &EnumLabel::id},
    Field{2, &EnumLabel::value},
};

template <>
constexpr std::tuple kNumberedFields<EnumCast>{
    Field{1, &EnumCast::id},          Field{2, &EnumCast::source_type},
    Field{3, &EnumCast::target_type}, Field{4, &EnumCast::is_assignment},
    Field{5, &EnumCast::is_implicit},
};

template <>
constexpr std::tuple kNumberedFields<EnumDefinition>{
    Field{1, &EnumDefinition::id},      Field{2, &EnumDefinition::schema},
    Field{3, &EnumDefinition::name},    Field{4, &EnumDefinition::labels},
    Field{5, &EnumDefinition::comment}, Field{6, &EnumDefinition::casts},
};

template <>
constexpr std::tuple kNumberedFields<RoutineParameter>{
    Field{1, &RoutineParameter::name},      Field{2, &RoutineParameter::type_id},
    Field{3, &RoutineParameter::mode},      Field{4, &RoutineParameter::default_expression},
    Field{5, &RoutineParameter::domain_id},
};

template <>
constexpr std::tuple kNumberedFields<RoutineDefinition>{
    Field{1, &RoutineDefinition::id},
    Field{2, &RoutineDefinition::schema},
    Field{3, &RoutineDefinition::name},
    Field{4, &RoutineDefinition::kind},
    Field{5, &RoutineDefinition::language},
    Field{6, &RoutineDefinition::parameters},
    Field{7, &RoutineDefinition::result_type},
    Field{8, &RoutineDefinition::returns_set},
    Field{9, &RoutineDefinition::volatility},
    Field{10, &RoutineDefinition::is_strict},
    Field{11, &RoutineDefinition::is_security_definer},
    Field{12, &RoutineDefinition::settings},
    Field{13, &RoutineDefinition::body},
    Field{14, &RoutineDefinition::is_leakproof},
    Field{15, &RoutineDefinition::parallel_safety},
    Field{16, &RoutineDefinition::cost},
    Field{17, &RoutineDefinition::row_estimate},
    Field{18, &RoutineDefinition::is_executable_by_public},
    Field{19, &RoutineDefinition::comment},
    Field{20, &RoutineDefinition::result_domain_id},
    Field{21, &RoutineDefinition::stored_body},
    Field{22, &RoutineDefinition::body_form},
    Field{23, &RoutineDefinition::function_id},
    Field{24, &RoutineDefinition::cast_context},
    Field{25, &RoutineDefinition::final_function_id},
    Field{26, &RoutineDefinition::state_type},
    Field{27, &RoutineDefinition::initial_state},
};

template <>
constexpr std::tuple kNumberedFields<EventTriggerDefinition>{
    Field{1, &EventTriggerDefinition::id},         Field{2, &EventTriggerDefinition::name},
    Field{3, &EventTriggerDefinition::event},      Field{4, &EventTriggerDefinition::command_tags},
    Field{5, &EventTriggerDefinition::routine_id}, Field{6, &EventTriggerDefinition::state},
    Field{7, &EventTriggerDefinition::comment},
};

template <>
constexpr std::tuple kNumberedFields<PrivilegeGrant>{
    Field{1, &PrivilegeGrant::object_id},     Field{2, &PrivilegeGrant::column_number},
    Field{3, &PrivilegeGrant::grantor_id},    Field{4, &PrivilegeGrant::privileges},
    Field{5, &PrivilegeGrant::grant_options},
};

template <>
constexpr std::tuple kNumberedFields<RoleMembership>{
    Field{1, &RoleMembership::role_id},
    Field{2, &RoleMembership::role_name},
    Field{3, &RoleMembership::inherits_privileges},
    Field{4, &RoleMembership::has_admin_option},
    Field{5, &RoleMembership::grantor_id},
};

template <>
constexpr std::tuple kNumberedFields<RoleDefinition>{
    Field{1, &RoleDefinition::id},           Field{2, &RoleDefinition::name},
    Field{3, &RoleDefinition::can_log_in},   Field{4, &RoleDefinition::is_administrator},
    Field{5, &RoleDefinition::verifier},     Field{6, &RoleDefinition::privileges},
    Field{7, &RoleDefinition::grants},       Field{8, &RoleDefinition::memberships},
    Field{9, &RoleDefinition::is_noinherit}, Field{10, &RoleDefinition::bypasses_row_security},
    Field{11, &RoleDefinition::valid_until}, Field{50, &RoleDefinition::can_replicate},
};

template <>
constexpr std::tuple kNumberedFields<PublicationDefinition>{
    Field{1, &PublicationDefinition::id},
    Field{2, &PublicationDefinition::name},
    Field{3, &PublicationDefinition::has_all_tables},
    Field{4, &PublicationDefinition::member_ids_by_schema_id},
    Field{5, &PublicationDefinition::events},
    Field{6, &PublicationDefinition::is_via_root},
    Field{7, &PublicationDefinition::comment},
};

template <>
constexpr std::tuple kNumberedFields<SubscriptionDefinition>{
    Field{1, &SubscriptionDefinition::id},
    Field{2, &SubscriptionDefinition::name},
    Field{3, &SubscriptionDefinition::version},
    Field{4, &SubscriptionDefinition::encrypted_connection},
    Field{5, &SubscriptionDefinition::publications},
    Field{6, &SubscriptionDefinition::slot_name},
    Field{7, &SubscriptionDefinition::is_enabled},
    Field{8, &SubscriptionDefinition::history_count},
    Field{9, &SubscriptionDefinition::is_binary},
    Field{10, &SubscriptionDefinition::is_disabled_on_error},
    Field{11, &SubscriptionDefinition::skips_other_origins},
    Field{12, &SubscriptionDefinition::runs_as_administrator},
    Field{13, &SubscriptionDefinition::skipped_position},
    Field{14, &SubscriptionDefinition::initial_position},
    Field{15, &SubscriptionDefinition::progress_ids_by_table_id},
    Field{16, &SubscriptionDefinition::comment},
    Field{17, &SubscriptionDefinition::is_streaming},
    Field{18, &SubscriptionDefinition::synchronous_commit},
};

template <>
constexpr std::tuple kNumberedFields<DescribedPublication>{
    Field{1, &DescribedPublication::name},   Field{2, &DescribedPublication::events},
    Field{3, &DescribedPublication::level},  Field{4, &DescribedPublication::columns},
    Field{5, &DescribedPublication::filter},
};

template <>
constexpr std::tuple kNumberedFields<TableDescription>{
    Field{1, &TableDescription::lineage},
    Field{2, &TableDescription::publications},
};

template <>
constexpr std::tuple kNumberedFields<RelationEntry>{
    Field{1, &RelationEntry::kind},     Field{2, &RelationEntry::id},
    Field{3, &RelationEntry::table_id}, Field{4, &RelationEntry::schema},
    Field{5, &RelationEntry::name},
};

template <>
constexpr std::tuple kNumberedFields<DependencyEntry>{
    Field{1, &DependencyEntry::referenced_id},     Field{2, &DependencyEntry::referenced_kind},
    Field{3, &DependencyEntry::referenced_column}, Field{4, &DependencyEntry::table_id},
    Field{5, &DependencyEntry::dependent_kind},    Field{6, &DependencyEntry::dependent_id},
    Field{7, &DependencyEntry::dependent_column},
};

template <>
constexpr std::tuple kNumberedFields<SessionDefaults>{
    Field{1, &SessionDefaults::role_id},
    Field{2, &SessionDefaults::is_in_database},
    Field{3, &SessionDefaults::values},
};

template <>
constexpr std::tuple kNumberedFields<DefaultPrivileges>{
    Field{1, &DefaultPrivileges::id},
    Field{2, &DefaultPrivileges::creator_id},
    Field{3, &DefaultPrivileges::schema_id},
    Field{4, &DefaultPrivileges::kind},
    Field{5, &DefaultPrivileges::privileges_by_grantee},
};

namespace {

// Makes a message of any value.
template <typename Content>
struct Envelope {
  Content content;
};

}  // namespace

template <typename Content>
constexpr auto kNumberedFields<Envelope<Content>> =
    std::tuple{Field{1, &Envelope<Content>::content}};

}  // namespace holdfast

namespace holdfast::sql {

// The first byte of a value. A release that adds a field or an enumerator increments it.
constexpr std::uint8_t kFormatVersion = 1;

template <typename Content>
std::string encode_catalog_entry(const Content& content) {
  return encode_value(kFormatVersion) + encode_numbered_fields(Envelope<Content>{content});
}

template <typename Content>
Content decode_catalog_entry(std::string_view bytes) {
  try {
    Decoder decoder(bytes);
    const auto version = decoder.read_value<std::uint8_t>();
    if (version > kFormatVersion) {
      throw SqlException(
          {.sqlstate = sqlstate::kFeatureNotSupported,
           .message = fmt::format(
               "a catalog entry has format version {}, but this program reads at most version {}",
               version, kFormatVersion),
           .hint = "Run the release that wrote the data, or a later one."});
    }
    return decode_numbered_fields<Envelope<Content>>(decoder.get_remaining_bytes()).content;
  } catch (const DecodeError& error) {
    throw_sql_error(sqlstate::kDataCorrupted,
                    fmt::format("malformed catalog entry: {}", error.what()));
  }
}

template std::string encode_catalog_entry(const bool&);
template bool decode_catalog_entry(std::string_view);
template std::string encode_catalog_entry(const ObjectId&);
template ObjectId decode_catalog_entry(std::string_view);
template std::string encode_catalog_entry(const RelationEntry&);
template RelationEntry decode_catalog_entry(std::string_view);
template std::string encode_catalog_entry(const StoredDefinition&);
template StoredDefinition decode_catalog_entry(std::string_view);
template std::string encode_catalog_entry(const TableDefinition&);
template TableDefinition decode_catalog_entry(std::string_view);
template std::string encode_catalog_entry(const DependencyEntry&);
template DependencyEntry decode_catalog_entry(std::string_view);
template std::string encode_catalog_entry(const SchemaDefinition&);
template SchemaDefinition decode_catalog_entry(std::string_view);
template std::string encode_catalog_entry(const EnumDefinition&);
template EnumDefinition decode_catalog_entry(std::string_view);
template std::string encode_catalog_entry(const RoutineDefinition&);
template RoutineDefinition decode_catalog_entry(std::string_view);
template std::string encode_catalog_entry(const EventTriggerDefinition&);
template EventTriggerDefinition decode_catalog_entry(std::string_view);
template std::string encode_catalog_entry(const std::vector<ObjectId>&);
template std::vector<ObjectId> decode_catalog_entry(std::string_view);
template std::string encode_catalog_entry(const RoleDefinition&);
template RoleDefinition decode_catalog_entry(std::string_view);
template std::string encode_catalog_entry(const SessionDefaults&);
template SessionDefaults decode_catalog_entry(std::string_view);
template std::string encode_catalog_entry(const DefaultPrivileges&);
template DefaultPrivileges decode_catalog_entry(std::string_view);
template std::string encode_catalog_entry(const Publications&);
template Publications decode_catalog_entry(std::string_view);
template std::string encode_catalog_entry(const Subscriptions&);
template Subscriptions decode_catalog_entry(std::string_view);
template std::string encode_catalog_entry(const TableDescription&);
template TableDescription decode_catalog_entry(std::string_view);

}  // namespace holdfast::sql
