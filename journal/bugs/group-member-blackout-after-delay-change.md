# A member gets no group voice although a link could carry it (HANG101)

**Open. Found** by `GroupAsymmetryTest`, in one of 3,000 seeds, after the fix of [the repeats' deadline](repeats-outlive-direct-deadline.md). That fix removed six other such runs.

**Symptom.** The links are idle, and their delays differ in each direction and change every 6 s. In one of these phases a member gets less than a quarter of the speech that is sent 3.5 to 5.2 s after
its start. The satellite could carry all of it within `max_deadline_ms`.

**Cause.** Not traced.

**With [the trees](../group-tree.md),** 2 of 800 seeds fail, which is more often. In both, the member has just lost its cellular link, and the talker's own is down or has a downlink of 500 ms.

Later, 15 of 3,000 seeds had a blackout, and 2 also late packets. On the 2,000 seeds that hold all of those, a build from before the changes for [the whole campaign](../campaign-scale.md#the-whole-campaign) and for routes had 6 and 3. The rise was not traced.

**Test.** The case `group-member-blackout-on-satellite` runs the failing seeds. A change to the engine can move the failure to other seeds, so judge a fix on thousands:

    KESTREL_SEED_COUNT=3000 build/release/bin/engine_test --gtest_filter='Seeds/GroupAsymmetryTest.*'

## Traces

Four of 1,500 fresh seeds had a blackout.

- **Fixed** (5000188 and 5001107). After the fallback, a search finds a route that is slower than the satellite, and so stays idle and unconfirmed. Any unconfirmed path made the hop count as fast, which no packet
  over the satellite could meet. As for unicast, only the quickest path's confirmation now counts.
- **Open** (5001238 and 5001292). A node changes to a parent that is nearer by its round trip, but further in the speech's direction. The talker's own copies then start seconds later.
