holdfast_add_test(bench holdfast_bench)
target_compile_definitions(bench_test
                           PRIVATE WORKLOAD_DIRECTORY="${PROJECT_SOURCE_DIR}/bench/workload")
