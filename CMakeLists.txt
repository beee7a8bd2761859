cmake_minimum_required(VERSION 3.25)
project(Holdfast VERSION 0.3.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

option(HOLDFAST_BUILD_TESTS "Build the test programs" ON)
set(HOLDFAST_SANITIZER "" CACHE STRING "Value of -fsanitize, such as address,undefined or thread")
option(HOLDFAST_LIBFUZZER "Add coverage instrumentation and link tests/fuzz with libFuzzer" OFF)

add_compile_options(-Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers)
# GCC 12 reports false positives for these inside std::string, std::optional and std::variant.
add_compile_options("$<$<CXX_COMPILER_ID:GNU>:-Wno-restrict;-Wno-maybe-uninitialized>")
# Clang 19 reports a deprecated call inside libstdc++ 12's std::stable_sort.
add_compile_options("$<$<CXX_COMPILER_ID:Clang>:-Wno-deprecated-declarations>")
if(HOLDFAST_SANITIZER)
  add_compile_options(-fsanitize=${HOLDFAST_SANITIZER} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  # UBSan's vptr check opens a pipe, so it misreports valid objects once descriptors are exhausted.
  add_compile_options(-fno-sanitize=vptr)
  add_link_options(-fsanitize=${HOLDFAST_SANITIZER})
  # Bounds checks for std::vector, std::span, std::string_view and std::optional.
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
  set(CMAKE_CXX_FLAGS_RELEASE "-O1 -g1 -DNDEBUG")
endif()
if(HOLDFAST_LIBFUZZER)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()

include(cmake/profile.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

# Each library depends only on libraries that precede it in this list.
foreach(directory common io protocol client distributed fleet coordination gateway stream storage txn
                  sql routines logical session request engine replication failover archive subscriber
                  node bench cli)
  add_subdirectory(src/${directory})
endforeach()
add_subdirectory(packaging)

if(HOLDFAST_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(bench/engine)
  add_subdirectory(bench/locks)
  add_subdirectory(bench/sql)
  add_subdirectory(bench/storage)
  add_subdirectory(bench/takeover)
endif()
