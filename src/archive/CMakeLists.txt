pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
holdfast_add_library(archive holdfast_failover holdfast_io PkgConfig::zstd)
