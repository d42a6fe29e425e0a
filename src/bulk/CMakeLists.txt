find_package(SQLite3 REQUIRED GLOBAL)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
add_kestrel_module(bulk kestrel_base SQLite::SQLite3 PkgConfig::isal Threads::Threads)

if(BUILD_TESTING)
  set(tests ${PROJECT_SOURCE_DIR}/tests/bulk)
  add_executable(bulk_benchmark EXCLUDE_FROM_ALL
    ${tests}/benchmark/main.cpp ${tests}/service_network.cpp ${tests}/test_network.cpp)
  target_link_libraries(bulk_benchmark PRIVATE kestrel_storage)
  target_link_libraries(bulk_test PRIVATE kestrel_storage)
  target_compile_definitions(bulk_test PRIVATE KESTREL_BULK_TEST_DIRECTORY="${tests}")
endif()
