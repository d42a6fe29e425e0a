# `kestrel bulk redirect` did not look up its target

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** Each attempt failed, although the target was connected to the post.

**Cause.** Only a name in the path of a request was looked up.

**Fix.** So is the parameter `to` of a redirect.

**Tests.** `PeerLookupTest.RedirectLooksUpItsTarget`. Cases: `client-redirect-refuses-unmet-target`.
