find_library(PG_QUERY_LIBRARY pg_query REQUIRED)
find_path(POSTGRESQL_SERVER_INCLUDE_DIR nodes/parsenodes.h
          PATHS /usr/include/postgresql/15/server NO_DEFAULT_PATH REQUIRED)

# Object libraries, because a few functions are defined above the library that declares them.
add_library(holdfast_sql STATIC)
file(GLOB_RECURSE unassigned_sources RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} CONFIGURE_DEPENDS *.cpp)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS libraries.txt)
file(STRINGS libraries.txt library_lines REGEX "^[a-z]")
foreach(line IN LISTS library_lines)
  string(REPLACE " " ";" patterns "${line}")
  list(POP_FRONT patterns name)
  list(JOIN patterns "|" path_regex)
  string(REPLACE "." "\\." path_regex "${path_regex}")
  string(REPLACE "*" ".*" path_regex "${path_regex}")
  set(sources ${unassigned_sources})
  list(FILTER sources INCLUDE REGEX "^(${path_regex})$")
  list(REMOVE_ITEM unassigned_sources ${sources})

  add_library(holdfast_sql_${name} OBJECT ${sources})
  target_link_libraries(holdfast_sql_${name}
                        PUBLIC holdfast_txn holdfast_common fmt::fmt absl::flat_hash_map
                               absl::flat_hash_set absl::inlined_vector absl::strings absl::time
                        PRIVATE ${PG_QUERY_LIBRARY} Threads::Threads crypt holdfast_protocol
                                OpenSSL::Crypto PkgConfig::gmp PkgConfig::icu)
  target_link_libraries(holdfast_sql PUBLIC holdfast_sql_${name})
endforeach()

# PostgreSQL's headers define many unprefixed macros, so only the converter can include them.
file(GLOB converter_sources CONFIGURE_DEPENDS parser/converter/*.cpp)
set_source_files_properties(${converter_sources} PROPERTIES
                            COMPILE_OPTIONS "-isystem;${POSTGRESQL_SERVER_INCLUDE_DIR}")
