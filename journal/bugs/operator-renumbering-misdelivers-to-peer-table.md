# A renumbered vehicle with a `[[peer]]` table got another's data

**Found by** an independent tester (a model), in the first version of the fix for swapped names. The name's new holder had an endpoint, and so a table
at the sender. It got five messages and a file of the former holder, which had no table.

**Cause.** Only certificates said who is a spare, and a table is bound before its peer has shown one.

**Fix.** `kestrel fleet` writes the certificate's list into the table as `replaced_keys`. A table that is written by hand needs that key too.

**Tests.** `SpareFleetTest`; the case `operator-renumbering-misdelivers-to-peer-table`.
