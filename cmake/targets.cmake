# Defines the library holdfast_<name> from the sources under the current directory.
# The remaining arguments are its public dependencies.
function(holdfast_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.h)
  add_library(holdfast_${name} STATIC ${sources})
  set_target_properties(holdfast_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(holdfast_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(holdfast_${name} PUBLIC ${ARGN})
endfunction()

# Defines the GoogleTest program <name>_test from the sources in the current directory.
# The remaining arguments are its dependencies.
function(holdfast_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE holdfast_test_support GTest::gmock_main ${ARGN})
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 900)
endfunction()

# Links the program `target` with jemalloc, unless a sanitizer replaces the allocator.
function(holdfast_use_jemalloc target)
  if(NOT HOLDFAST_SANITIZER)
    target_sources(${target} PRIVATE ${PROJECT_SOURCE_DIR}/src/allocator_hooks.cpp
                                     ${PROJECT_SOURCE_DIR}/src/allocator_options.cpp
                                     ${PROJECT_SOURCE_DIR}/src/heap_reserve.cpp)
    target_link_libraries(${target} PRIVATE PkgConfig::jemalloc)
  endif()
endfunction()
