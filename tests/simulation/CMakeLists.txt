file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(holdfast_simulation STATIC ${sources})
target_link_libraries(holdfast_simulation PUBLIC holdfast_test_support holdfast_failover
                                                 holdfast_engine holdfast_client holdfast_fleet)

add_executable(holdfast_simulate runner/main.cpp)
target_link_libraries(holdfast_simulate PRIVATE holdfast_simulation)

add_subdirectory(suite)
