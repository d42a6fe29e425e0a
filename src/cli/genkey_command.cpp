#include <sys/stat.h>

#include "cli/command.hpp"
#include "crypto/keys.hpp"

namespace kestrel {

CommandAction define_genkey_command(CLI::App& /*command*/) {
  return [](CommandContext& context) -> Result<int> {
    struct stat status{};
    if (fstat(context.streams.output_descriptor, &status) == 0 && S_ISREG(status.st_mode) &&
        (status.st_mode & (S_IROTH | S_IWOTH)) != 0) {
      context.streams.error << fmt::format(
          "warning: the output file has mode {:03o}, so every user can access the private key; run `chmod 600` on "
          "it, and `umask 077` before the next `kestrel genkey`\n",
          status.st_mode & ACCESSPERMS);
    }
    SystemRandom random;
    const std::string key = encode_key(generate_private_key(random));
    context.print_result({{"private_key", key}}, key);
    return 0;
  };
}

}  // namespace kestrel
