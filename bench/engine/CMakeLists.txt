add_executable(engine_benchmark engine_benchmark.cpp)
target_link_libraries(engine_benchmark PRIVATE holdfast_engine holdfast_bench holdfast_io)
target_compile_definitions(engine_benchmark PRIVATE
                           HOLDFAST_WORKLOAD_DIRECTORY="${PROJECT_SOURCE_DIR}/bench/workload")
holdfast_use_jemalloc(engine_benchmark)
