# Uploads to different receivers on one mesh cost commands

**Open. Found by** the author of [the assured rate](../assured-rate.md#state), which raised the misses of eight disjoint pairs from 0.01 to 0.12%.

**Test.** The case `shared-disjoint-uploads-lose-commands` is a new scenario of that kind, in which the uploads offer 1.6 times the rate of a mesh with
10% loss. It misses 0.5 to 1.6% of the commands (three seeds). The cause was not traced, and no fix was attempted.
