# Each NAME_fuzzer.cpp is a libFuzzer target. Other builds only compile them, so that they stay current and are linted.
set(tests ${PROJECT_SOURCE_DIR}/tests/engine)
file(GLOB sources CONFIGURE_DEPENDS *_fuzzer.cpp)
add_custom_target(fuzzers)
foreach(source IN LISTS sources)
  cmake_path(GET source STEM name)
  if(KESTREL_FUZZ)
    add_executable(${name} ${source})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  else()
    add_library(${name} OBJECT ${source})
  endif()
  target_link_libraries(${name} PRIVATE kestrel_config)
  add_dependencies(fuzzers ${name})
endforeach()

# Linking kestrel_files would also build the HTTP server, which takes longer than all the rest.
target_include_directories(file_protocol_fuzzer PRIVATE ${PROJECT_BINARY_DIR}/layers/files)
target_include_directories(file_channel_fuzzer PRIVATE ${PROJECT_BINARY_DIR}/layers/files)
target_link_libraries(file_protocol_fuzzer PRIVATE PkgConfig::zstd)
target_link_libraries(file_channel_fuzzer PRIVATE kestrel_platform PkgConfig::zstd)
target_link_libraries(bulk_channel_fuzzer PRIVATE kestrel_storage)
target_link_libraries(bulk_store_fuzzer PRIVATE kestrel_storage)
target_compile_definitions(bulk_store_fuzzer PRIVATE KESTREL_BULK_TEST_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/bulk")
target_include_directories(link_trace_fuzzer PRIVATE ${PROJECT_BINARY_DIR}/layers/lab)
target_link_libraries(node_summary_fuzzer PRIVATE kestrel_fleet)
target_link_libraries(host_packet_fuzzer PRIVATE kestrel_platform)

if(KESTREL_FUZZ)
  target_sources(file_protocol_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/src/files/protocol.cpp)
  target_sources(link_trace_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/lab/core/link_trace.cpp)
  target_sources(file_channel_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/src/files/channel_multiplexer.cpp
                 ${PROJECT_SOURCE_DIR}/src/files/file_channel.cpp ${PROJECT_SOURCE_DIR}/src/files/file_channel_role.cpp
                 ${PROJECT_SOURCE_DIR}/src/files/protocol.cpp)
  target_sources(faulty_peer_fuzzer PRIVATE ${tests}/delivery_checker.cpp ${tests}/engine_network.cpp
                 ${tests}/faulty_peer.cpp ${tests}/faulty_peer_script.cpp ${tests}/test_host.cpp)
endif()
