holdfast_add_library(common Boost::headers Boost::context fmt::fmt spdlog::spdlog
                     absl::flat_hash_map absl::flat_hash_set absl::btree absl::strings
                     PkgConfig::xxhash Threads::Threads)
