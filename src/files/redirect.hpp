// Gives the outbox files of a removed or renamed peer to their addressee.
#pragma once

#include "files/kept_files.hpp"

namespace kestrel {

// Moves the waiting and the kept files of `source`, which is no peer's name, into the directory of `target`. `source`
// can be `NAME~NUMBER`, for the files that wait for a former key of NAME. Returns their number. No PeerOutbox of either
// name may exist. Throws FileError.
std::uint64_t redirect_files(const OutboxContext& context, KeptFiles& kept_files, const std::string& source,
                             const std::string& target);

// If the key of the directory `name` has another name now, keeps its staged files for that peer. Once the directory
// has no files, later ones are for the name's next holder. Ignores errors, which a later call repeats.
void follow_rename(const OutboxContext& context, KeptFiles& kept_files, const std::string& name);

}  // namespace kestrel
