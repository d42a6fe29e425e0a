if(BUILD_TESTING)
  find_package(GTest REQUIRED)
  find_package(rapidcheck REQUIRED)
  include(GoogleTest)
endif()

# Defines the library kestrel_NAME from every .cpp file under the current directory except main.cpp, and the
# executable NAME_test from tests/NAME/*.cpp. The arguments after NAME are the libraries that it depends on.
#
# Headers are included as "NAME/file.hpp" through a directory that holds one symbolic link, so a header of a module
# that is not a declared dependency cannot be included.
function(add_kestrel_module name)
  set(include_root ${PROJECT_BINARY_DIR}/layers/${name})
  file(MAKE_DIRECTORY ${include_root})
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR} ${include_root}/${name} SYMBOLIC)

  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(kestrel_${name} STATIC ${sources})
  target_include_directories(kestrel_${name} PUBLIC ${include_root})
  target_link_libraries(kestrel_${name} PUBLIC ${ARGN})

  file(GLOB test_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/${name}/*.cpp)
  if(BUILD_TESTING AND test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE kestrel_${name} GTest::gmock_main rapidcheck)
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120
                         PROPERTIES LABELS ${name} ENVIRONMENT "RC_PARAMS=seed=1" TIMEOUT 900)
  endif()
endfunction()

# Runs the tests of a module that match `filter` again, with three shards on each node.
function(add_sharded_tests name filter)
  if(BUILD_TESTING)
    add_test(NAME ${name}.sharded COMMAND ${name}_test --gtest_brief=1 --gtest_filter=${filter})
    set_tests_properties(${name}.sharded PROPERTIES LABELS ${name} TIMEOUT 1800 COST 2
                         ENVIRONMENT "RC_PARAMS=seed=1;KESTREL_TEST_SHARD_COUNT=3")
  endif()
endfunction()
