holdfast_add_library(coordination holdfast_io holdfast_fleet nlohmann_json::nlohmann_json)
target_compile_definitions(holdfast_coordination PUBLIC HOLDFAST_VERSION="${PROJECT_VERSION}")
