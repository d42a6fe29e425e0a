// The datagrams of one MAVLink flow, and Cursor on Target events.
#include "fuzz_target.hpp"
#include "traffic/cursor_on_target.hpp"
#include "traffic/mavlink_flow.hpp"

namespace kestrel {

void run_input(ByteView input) {
  MavlinkFlow flow;
  for (ByteReader reader(input); reader.get_remaining_size() > 0;) {
    flow.parse_datagram(read_chunk(reader));
    if (!flow.is_recognized()) continue;
    const PacketTraits traits = flow.get_traits(flow.get_datagram_class(0));
    KESTREL_CHECK(!traits.is_unordered && !(traits.is_urgent && traits.supersession_key != 0));
  }
  get_cot_traits(input);
}

}  // namespace kestrel
