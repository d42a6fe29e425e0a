// Replaces a damaged database with a new one that holds everything still readable. Both functions require a closed
// store, and throw StoreError if they fail. A read error fails the repair, so it never costs a message.
#pragma once

#include "bulk/volume.hpp"

namespace kestrel {

// Reads the store whole, and returns a description of the result for the log.
std::string repair_store(Volume& volume);

// Completes a replacement that a crash or an error has interrupted. Must precede each opening of the store.
void finish_repair(Volume& volume);

}  // namespace kestrel
