holdfast_add_library(protocol holdfast_common OpenSSL::Crypto)
