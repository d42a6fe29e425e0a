pkg_check_modules(tomlplusplus REQUIRED IMPORTED_TARGET GLOBAL tomlplusplus)
find_package(Boost 1.74 REQUIRED GLOBAL)
add_kestrel_module(config kestrel_engine Boost::headers PkgConfig::tomlplusplus)
