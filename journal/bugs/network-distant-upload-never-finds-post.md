# An upload to `post` expired five hops from the post

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** A node without `[[peer]]` tables got 201 for a message to the role, which expired on a working mesh.

**Cause.** A look-up could not ask for a role, and a post's certificate spreads only from nodes that are connected to
it.

**Fix.** The role is a selector of a look-up, and a role with data and no carrier is a demand. [One
demand](../peer-demand.md) has the design and its costs.

**Tests.** `DemandTest.UploadFindsAPostFiveHopsAway`. Cases: `network-distant-upload-never-finds-post`.
