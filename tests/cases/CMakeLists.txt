# The cases compile these themselves. The target gives the linter their compile commands.
add_library(case_helpers OBJECT EXCLUDE_FROM_ALL lib/fault_shim.cpp lib/link_emulator.cpp lib/write_stall_shim.cpp)

add_test(NAME cases.table COMMAND /usr/bin/python3 -B test_table.py WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
