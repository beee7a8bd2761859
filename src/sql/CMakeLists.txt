find_library(PG_QUERY_LIBRARY pg_query REQUIRED)
find_path(POSTGRESQL_SERVER_INCLUDE_DIR nodes/parsenodes.h
          PATHS /usr/include/postgresql/15/server NO_DEFAULT_PATH REQUIRED)

holdfast_add_library(sql holdfast_txn holdfast_common fmt::fmt absl::flat_hash_map
                     absl::flat_hash_set absl::inlined_vector absl::strings absl::time)
target_link_libraries(holdfast_sql PRIVATE ${PG_QUERY_LIBRARY} Threads::Threads crypt)
target_link_libraries(holdfast_sql PRIVATE holdfast_protocol OpenSSL::Crypto PkgConfig::gmp PkgConfig::icu)

# PostgreSQL's headers define many unprefixed macros, so only the converter can include them.
file(GLOB converter_sources CONFIGURE_DEPENDS parser/converter/*.cpp)
set_source_files_properties(${converter_sources} PROPERTIES
                            COMPILE_OPTIONS "-isystem;${POSTGRESQL_SERVER_INCLUDE_DIR}")
