holdfast_add_test(sql holdfast_sql)
set_source_files_properties(function_id_test.cpp PROPERTIES COMPILE_DEFINITIONS
                            GOLDEN_FILE="${CMAKE_CURRENT_SOURCE_DIR}/function_ids.txt")
set_source_files_properties(resolved_tree_test.cpp PROPERTIES COMPILE_DEFINITIONS
                            GOLDEN_FILE="${PROJECT_SOURCE_DIR}/tests/fuzz/seeds/trees.txt")
