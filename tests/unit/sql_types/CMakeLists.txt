holdfast_add_test(sql_types holdfast_sql)
target_compile_definitions(sql_types_test PRIVATE DATA_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/data")
