#include "sql/catalog/absent_relations.h"

#include <algorithm>
#include <array>

namespace holdfast::sql {

bool is_absent_system_relation(std::string_view name) {
  static constexpr auto kNames = std::to_array<std::string_view>({
      "pg_aios",
      "pg_available_extension_versions",
      "pg_available_extensions",
      "pg_backend_memory_contexts",
      "pg_config",
      "pg_file_settings",
      "pg_group",
      "pg_hba_file_rules",
      "pg_ident_file_mappings",
      "pg_largeobject",
      "pg_parameter_acl",
      "pg_replication_origin",
      "pg_rules",
      "pg_seclabel",
      "pg_shdepend",
      "pg_shdescription",
      "pg_shmem_allocations",
      "pg_shmem_allocations_numa",
      "pg_stat_bgwriter",
      "pg_stat_checkpointer",
      "pg_stat_database",
      "pg_stat_database_conflicts",
      "pg_stat_gssapi",
      "pg_stat_io",
      "pg_stat_progress_analyze",
      "pg_stat_progress_basebackup",
      "pg_stat_progress_cluster",
      "pg_stat_progress_copy",
      "pg_stat_progress_create_index",
      "pg_stat_progress_vacuum",
      "pg_stat_recovery_prefetch",
      "pg_stat_slru",
      "pg_stat_ssl",
      "pg_stat_sys_indexes",
      "pg_stat_sys_tables",
      "pg_stat_user_functions",
      "pg_stat_wal",
      "pg_stat_wal_receiver",
      "pg_stat_xact_all_tables",
      "pg_stat_xact_sys_tables",
      "pg_stat_xact_user_functions",
      "pg_stat_xact_user_tables",
      "pg_statio_all_indexes",
      "pg_statio_all_sequences",
      "pg_statio_sys_indexes",
      "pg_statio_sys_sequences",
      "pg_statio_sys_tables",
      "pg_statio_user_indexes",
      "pg_statio_user_sequences",
      "pg_statistic",
      "pg_statistic_ext_data",
      "pg_stats",
      "pg_stats_ext",
      "pg_stats_ext_exprs",
      "pg_timezone_abbrevs",
      "pg_ts_config_map",
      "pg_user_mapping",
      "pg_user_mappings",
      "pg_wait_events",
  });
  return std::ranges::find(kNames, name) != kNames.end();
}

}  // namespace holdfast::sql
