find_package(CLI11 REQUIRED)
find_package(tomlplusplus REQUIRED)

holdfast_add_library(cli holdfast_node holdfast_gateway holdfast_bench absl::time
                     CLI11::CLI11 tomlplusplus::tomlplusplus)

add_executable(holdfast ${PROJECT_SOURCE_DIR}/src/main.cpp)
target_link_libraries(holdfast PRIVATE holdfast_cli)
# A sanitizer replaces the allocator itself.
if(NOT HOLDFAST_SANITIZER)
  target_sources(holdfast PRIVATE ${PROJECT_SOURCE_DIR}/src/allocator_options.cpp)
  target_link_libraries(holdfast PRIVATE PkgConfig::jemalloc)
endif()
set_target_properties(holdfast PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
install(TARGETS holdfast)
