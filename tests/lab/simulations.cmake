# Registers the simulations of simulations.txt, and the tests of kestrel-lab's command line.

function(add_simulation_test name)
  add_test(NAME simulate.${name} COMMAND kestrel-lab compare ${ARGN})
  # COST starts these before the unit tests, which are short and fill the CPUs until the longest simulation ends.
  set_tests_properties(simulate.${name} PROPERTIES LABELS simulation TIMEOUT 1800 COST 1)
endfunction()

set(simulation_list ${CMAKE_CURRENT_LIST_DIR}/simulations.txt)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${simulation_list})
file(STRINGS ${simulation_list} lines REGEX "^[a-z]")
foreach(line IN LISTS lines)
  separate_arguments(words UNIX_COMMAND "${line}")
  list(POP_FRONT words scenario seed_count)
  # The sanitizers make a simulation several times slower, and need only one pass over the code.
  if(CMAKE_CXX_FLAGS MATCHES "-fsanitize")
    set(seed_count 1)
  elseif(NOT seed_count)
    set(seed_count 3)
  endif()
  set(options --jobs 1 --floors ${CMAKE_CURRENT_LIST_DIR}/floors.txt ${words})
  set(path ${PROJECT_SOURCE_DIR}/scenarios/${scenario}.toml)
  if(EXISTS ${path})
    foreach(seed RANGE 1 ${seed_count})
      add_simulation_test(${scenario}.${seed} ${path} --first-seed ${seed} --seeds 1 ${options})
    endforeach()
  else()
    add_simulation_test(${scenario} ${scenario} --seeds ${seed_count} ${options})
  endif()
endforeach()

add_test(NAME lab.command_line COMMAND ${CMAKE_CURRENT_LIST_DIR}/command_line_test.sh $<TARGET_FILE:kestrel-lab>
                                       ${PROJECT_SOURCE_DIR}/scenarios)
