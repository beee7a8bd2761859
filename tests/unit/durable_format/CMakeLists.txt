holdfast_add_test(durable_format holdfast_engine holdfast_failover holdfast_fleet)
target_compile_definitions(durable_format_test
                           PRIVATE GOLDEN_FILE="${CMAKE_CURRENT_SOURCE_DIR}/golden_bytes.txt")
