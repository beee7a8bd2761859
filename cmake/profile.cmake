# The two stages of a profile-guided build, which scripts/build runs with GCC.
# journal/profile-guided-build.md has the measurements behind each flag.
set(HOLDFAST_PROFILE_STAGE "" CACHE STRING "generate, use, or empty for a build without a profile")
set(HOLDFAST_PROFILE_DIRECTORY "" CACHE PATH "Directory of the .gcda files")

if(HOLDFAST_PROFILE_STAGE STREQUAL "generate")
  set(profile_flags -fprofile-generate=${HOLDFAST_PROFILE_DIRECTORY} -fprofile-update=atomic)
elseif(HOLDFAST_PROFILE_STAGE STREQUAL "use")
  set(profile_flags
      -fprofile-use=${HOLDFAST_PROFILE_DIRECTORY}
      # Code that the training did not execute is optimized for speed instead of size.
      -fprofile-partial-training -Wno-missing-profile
      # A fiber or thread may be inside a function at exit, so the counters need not add up.
      -fprofile-correction
      # All executed code counts as hot. By default the loops over rows dominate the counts, and
      # code that runs once a statement may be optimized for size.
      --param=hot-bb-count-ws-permille=1000
      -flto=auto -Wno-stringop-overflow)
  if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
    # With a profile, GCC would replace short calls of memcpy with the slower "rep movs".
    list(APPEND profile_flags -mstringop-strategy=libcall)
  endif()
elseif(HOLDFAST_PROFILE_STAGE)
  message(FATAL_ERROR "HOLDFAST_PROFILE_STAGE is ${HOLDFAST_PROFILE_STAGE}; expected generate or use")
endif()

if(HOLDFAST_PROFILE_STAGE)
  # The plain build enforces the warnings. Those that depend on inlining vary with the stage.
  list(APPEND profile_flags -Wno-error)
  # The names of the .gcda files omit the build directory, which differs between the stages.
  add_compile_options(${profile_flags} -fprofile-prefix-path=${PROJECT_BINARY_DIR})
  add_link_options(${profile_flags})
endif()
