// Discovery frames and directory messages. What decodes must encode to bytes that decode to the same.
#include "engine/discovery/discovery_message.hpp"
#include "fuzz_target.hpp"

namespace kestrel {

void run_input(ByteView input) {
  if (const auto frame = decode_discovery_frame(input)) {
    KESTREL_CHECK(decode_discovery_frame(encode_discovery_frame(*frame)) == frame);
  }
  if (const auto message = decode_directory_message(input)) {
    KESTREL_CHECK(decode_directory_message(encode_directory_message(*message)) == message);
    if (const auto* listing = std::get_if<DirectoryListing>(&*message)) {
      std::ignore = listing->known_tags.contains_tag(static_cast<NodeTag>(input.size()));
    }
  }
}

}  // namespace kestrel
