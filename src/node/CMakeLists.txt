holdfast_add_library(node holdfast_io nlohmann_json::nlohmann_json)
