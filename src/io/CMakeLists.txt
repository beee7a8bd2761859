holdfast_add_library(io holdfast_common OpenSSL::SSL)
target_link_libraries(holdfast_io PRIVATE PkgConfig::systemd)
set_source_files_properties(address_space_holder.cpp PROPERTIES COMPILE_OPTIONS -fno-sanitize=all)
