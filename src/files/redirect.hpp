// Gives the outbox files of a removed peer to another peer. Every function throws FileError.
#pragma once

#include "files/kept_files.hpp"

namespace kestrel {

// Moves the waiting and the kept files of `source`, which is no peer's name, into the directory of `target`. `source`
// can be `NAME~NUMBER`, for the files that wait for a former key of NAME. Returns their number. No PeerOutbox of either
// name may exist.
std::uint64_t redirect_files(const OutboxContext& context, KeptFiles& kept_files, const std::string& source,
                             const std::string& target);

}  // namespace kestrel
