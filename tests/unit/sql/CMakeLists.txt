holdfast_add_test(sql holdfast_sql)
target_compile_definitions(sql_test PRIVATE
                           HOLDFAST_SQL_SCRIPT_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/scripts")
