// The roster's file: the fleet file, each node's public key and the revoked keys, under the operator's signature.
#pragma once

#include "config/config.hpp"
#include "fleet/signature.hpp"

namespace kestrel {

using RosterPointer = std::shared_ptr<const Roster>;

// Returns `body` after a line that holds its signature.
std::string sign_roster(std::string_view body, const SigningKey& key);

// Fails unless `operator_key` signed `text`, and parses nothing before it has checked that. Without `operator_key`,
// trusts the key that the roster names. `path` is used in errors.
Result<RosterPointer> parse_roster(std::string text, const std::filesystem::path& path,
                                   const std::optional<Key>& operator_key);
Result<RosterPointer> load_roster(const std::filesystem::path& path, const std::optional<Key>& operator_key);

// Adds the keys that `roster` revokes. Makes it the current roster unless that is newer, and replaces the peers that
// came from a roster. A [[peer]] table stays, and overrides its node's entry, unless its key is revoked or the roster
// gives its name to another key or its key to another name.
void apply_roster(const RosterPointer& roster, Config& config);
// Carries the revoked keys of a running configuration, and its roster if the operator is the same, into a reloaded one.
void inherit_roster(const RosterConfig& running, Config& config);

// Appends the peers of `node`, which is an element of roster.nodes. Returns the first reason why a path was left out.
Result<> add_roster_peers(const Roster& roster, const RosterNode& node, Config& config);

}  // namespace kestrel
