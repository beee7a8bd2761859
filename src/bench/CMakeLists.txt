holdfast_add_library(bench holdfast_io holdfast_protocol absl::random_distributions absl::time
                     PkgConfig::re2 nlohmann_json::nlohmann_json)
