add_executable(sql_benchmark sql_benchmark.cpp)
target_link_libraries(sql_benchmark PRIVATE holdfast_sql holdfast_io)
target_compile_definitions(sql_benchmark PRIVATE
                           HOLDFAST_BENCH_DIRECTORY="${PROJECT_SOURCE_DIR}/bench")
