pkg_check_modules(CLI11 REQUIRED IMPORTED_TARGET CLI11)
pkg_check_modules(SYSTEMD REQUIRED IMPORTED_TARGET GLOBAL libsystemd)
add_kestrel_module(daemon kestrel_config kestrel_platform kestrel_api kestrel_files spdlog::spdlog PkgConfig::SYSTEMD
                   resolv)

add_executable(kestreld main.cpp)
target_link_libraries(kestreld PRIVATE kestrel_daemon PkgConfig::CLI11)
target_compile_definitions(kestreld PRIVATE KESTREL_VERSION="${PROJECT_VERSION}")
if(BUILD_TESTING)
  add_dependencies(daemon_test kestreld)
  target_compile_definitions(daemon_test PRIVATE KESTRELD_PATH="$<TARGET_FILE:kestreld>")
endif()
add_sharded_tests(daemon "Kestreld*")
