holdfast_add_library(test_support holdfast_io holdfast_protocol holdfast_common)
target_include_directories(holdfast_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(holdfast_test_support PRIVATE
                           HOLDFAST_TEST_DIRECTORY="${PROJECT_SOURCE_DIR}/tests")
