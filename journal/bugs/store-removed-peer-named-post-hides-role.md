# A removed peer named `post` blocks uploads to the role

**Open. Found by** a review (by a model). While a removed `[[peer]]` named `post` has messages in the outbox, a POST for `post` gets 404,
"no longer configured", although a post is connected.

**Cause.** `OpenStore::find_peer` leaves the name to the removed peer while it has messages, so that they can be listed and redirected. New
messages use the same look-up.

**Not attempted.** A POST could resolve the name to the role whenever the peer is not configured.

**Test.** The case `store-removed-peer-named-post-hides-role`. It passes without the backlog.
