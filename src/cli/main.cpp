#include <unistd.h>

#include <iostream>

#include "cli/program.hpp"

int main(int argument_count, char** arguments) {
  return kestrel::run_program({arguments + 1, arguments + argument_count},
                              {std::cin, std::cout, std::cerr, isatty(STDOUT_FILENO) == 1, STDOUT_FILENO});
}
