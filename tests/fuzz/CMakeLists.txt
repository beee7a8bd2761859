file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(holdfast_fuzz_targets STATIC ${sources} ../unit/engine/engine_pair.cpp)
target_link_libraries(holdfast_fuzz_targets PUBLIC holdfast_test_support holdfast_engine
                                                   holdfast_archive holdfast_fleet holdfast_gateway
                                                   holdfast_subscriber)
target_compile_definitions(holdfast_fuzz_targets PRIVATE
                           HOLDFAST_FUZZ_SEED_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/seeds")

# Other builds compile the runner without linking it, so that the linters see it.
add_library(holdfast_fuzz_runner OBJECT runner/libfuzzer_hooks.cpp)
target_link_libraries(holdfast_fuzz_runner PUBLIC holdfast_fuzz_targets)
if(HOLDFAST_LIBFUZZER)
  add_executable(holdfast_fuzz)
  target_link_libraries(holdfast_fuzz PRIVATE holdfast_fuzz_runner)
  target_link_options(holdfast_fuzz PRIVATE -fsanitize=fuzzer)
endif()

add_subdirectory(suite)
