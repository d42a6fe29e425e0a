# A renumbering gave a queued file to the wrong vehicle

**Found by** an independent tester (a model). The former engine-7 returned as engine-8, and got the file that waited for the absent engine-8.

**Cause.** The directory's record of its key held files back only while that key was a peer, and the new certificate had just removed it.

**Fix.** The outbox and the kept files ask `find_addressee`, as the store does. The files wait with an alert, and `kestrel bulk redirect` moves them
([The receiver of stored data](../stored-data-receiver.md)).

**Tests.** `FileRedirectTest`; the case `store-renumbering-misdelivers-file`.
