# Runs during installation, when the prefix is known and the programs are built.
cmake_path(ABSOLUTE_PATH CMAKE_INSTALL_PREFIX OUTPUT_VARIABLE INSTALL_PREFIX)
# CPack installs into a staging prefix.
if(CPACK_PACKAGING_INSTALL_PREFIX)
  set(INSTALL_PREFIX ${CPACK_PACKAGING_INSTALL_PREFIX})
endif()
string(RANDOM suffix)
set(staging_directory ${build_bin_directory}/../install-${suffix})
file(MAKE_DIRECTORY ${staging_directory})

# Installs the output of the command in the further arguments as `path` under the prefix.
function(install_command_output path)
  cmake_path(GET path FILENAME name)
  cmake_path(GET path PARENT_PATH directory)
  execute_process(COMMAND ${ARGN} OUTPUT_FILE ${staging_directory}/${name} COMMAND_ERROR_IS_FATAL ANY)
  file(INSTALL ${staging_directory}/${name} DESTINATION ${CMAKE_INSTALL_PREFIX}/${directory} TYPE FILE)
  set(CMAKE_INSTALL_MANIFEST_FILES ${CMAKE_INSTALL_MANIFEST_FILES} PARENT_SCOPE)
endfunction()

set(kestrel ${emulator} ${build_bin_directory}/kestrel)
install_command_output(share/bash-completion/completions/kestrel ${kestrel} completion bash)
install_command_output(share/zsh/vendor-completions/_kestrel ${kestrel} completion zsh)

file(GLOB man_pages ${CMAKE_CURRENT_LIST_DIR}/man/*)
foreach(page IN LISTS man_pages)
  cmake_path(GET page FILENAME name)
  string(REGEX MATCH "[0-9]$" section ${name})
  install_command_output(share/man/man${section}/${name}.gz gzip -9 --no-name --stdout ${page})
endforeach()

foreach(unit kestrel.service kestrel-interface.service)
  configure_file(${CMAKE_CURRENT_LIST_DIR}/${unit}.in ${staging_directory}/${unit} @ONLY)
  file(INSTALL ${staging_directory}/${unit} DESTINATION ${CMAKE_INSTALL_PREFIX}/lib/systemd/system TYPE FILE)
endforeach()
file(REMOVE_RECURSE ${staging_directory})
