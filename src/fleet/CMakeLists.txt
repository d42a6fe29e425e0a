find_package(nlohmann_json REQUIRED GLOBAL)
pkg_check_modules(fleet_zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
add_kestrel_module(fleet kestrel_engine nlohmann_json::nlohmann_json PkgConfig::fleet_zstd)
