#include "sql/parser/converter/storage_options.h"

#include <algorithm>
#include <array>

#include "sql/types/format_settings.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql::converter {
namespace {

// pg_dump 18 writes the column option pg_attver when it reads from Debian's PostgreSQL 15.20.
constexpr auto kTuningParameters = std::to_array<std::string_view>(
    {"deduplicate_items", "fillfactor", "log_autovacuum_min_duration", "n_distinct",
     "n_distinct_inherited", "parallel_workers", "pg_attver", "toast_tuple_target",
     "user_catalog_table", "vacuum_cleanup_index_scale_factor", "vacuum_index_cleanup",
     "vacuum_truncate"});

void check_default_name(const char* name, std::string_view default_name, const std::string& kind) {
  if (name == nullptr || name == default_name) return;
  throw_sql_error(sqlstate::kUndefinedObject, kind + " \"" + name + "\" does not exist");
}

}  // namespace

StorageParameters convert_storage_parameters(const List* options) {
  StorageParameters parameters;
  for (const DefElem* option : get_elements<DefElem>(options)) {
    const std::string name = option->defname;
    if (name == "security_invoker" || name == "security_barrier" || name == "oids") {
      reject_feature_if(parse_text_value(TypeId::kBool, get_option_text(*option), {}).get_bool(),
                        "the option " + name);
    } else if (name == "check_option") {
      throw_unsupported("the option check_option");
    } else if (!name.starts_with("autovacuum_") &&
               std::ranges::count(kTuningParameters, name) == 0) {
      throw_sql_error(sqlstate::kInvalidParameterValue, "unrecognized parameter \"" + name + "\"");
    } else if (option->defnamespace == nullptr) {
      parameters[name] = get_option_text(*option);
    }
  }
  return parameters;
}

void check_tablespace(const char* name) { check_default_name(name, "pg_default", "tablespace"); }

void check_table_access_method(const char* name) {
  check_default_name(name, "heap", "access method");
}

}  // namespace holdfast::sql::converter
