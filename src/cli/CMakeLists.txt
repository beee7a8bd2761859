find_package(CLI11 REQUIRED)
find_package(tomlplusplus REQUIRED)

holdfast_add_library(cli holdfast_node holdfast_gateway holdfast_bench absl::time
                     CLI11::CLI11 tomlplusplus::tomlplusplus)

add_executable(holdfast ${PROJECT_SOURCE_DIR}/src/main.cpp)
target_link_libraries(holdfast PRIVATE holdfast_cli)
holdfast_use_jemalloc(holdfast)
set_target_properties(holdfast PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
