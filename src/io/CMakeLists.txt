holdfast_add_library(io holdfast_common OpenSSL::SSL)
set_source_files_properties(address_space_holder.cpp PROPERTIES COMPILE_OPTIONS -fno-sanitize=all)
