holdfast_add_library(node holdfast_io holdfast_engine holdfast_failover holdfast_fleet
                     nlohmann_json::nlohmann_json)
target_compile_definitions(holdfast_node PUBLIC HOLDFAST_VERSION="${PROJECT_VERSION}")
