pkg_check_modules(idn REQUIRED IMPORTED_TARGET GLOBAL libidn)
holdfast_add_library(protocol holdfast_common OpenSSL::Crypto PkgConfig::icu PkgConfig::idn
                     nlohmann_json::nlohmann_json)
