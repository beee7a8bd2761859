holdfast_add_library(io holdfast_common OpenSSL::SSL)
