find_package(Boost REQUIRED)
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(tomlplusplus REQUIRED)
add_kestrel_module(lab kestrel_engine Boost::headers CLI11::CLI11 nlohmann_json::nlohmann_json
                   tomlplusplus::tomlplusplus)
if(BUILD_TESTING)
  target_compile_definitions(lab_test PRIVATE KESTREL_SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/scenarios")
endif()
