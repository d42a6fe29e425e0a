add_test(NAME audit.checker COMMAND /usr/bin/python3 -B -m unittest tests.audit.test_checker
                 tests.audit.test_faults tests.audit.test_fleet_checks tests.audit.test_storage_checks
                 tests.audit.test_timestamps
         WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
set_tests_properties(audit.checker PROPERTIES TIMEOUT 300)
add_test(
  NAME audit.small_fleet
  COMMAND /usr/bin/python3 -B -m audit.run --drones 2 --vehicles 4 --posts 1 --scouts 0 --guests 0 --outboxes 0
          --deadline-ms 1000 --duration 30 --fault-interval 0.5 --safety-only
          --bin-directory ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}
  WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
set_tests_properties(audit.small_fleet PROPERTIES LABELS system RUN_SERIAL ON SKIP_RETURN_CODE 77 TIMEOUT 600)
