# A file that was confirmed but not yet released went to the name's next holder

**Found by** the files' random test of swaps and spares. If a name passed to another vehicle in the second after a confirmation, or while the
confirming peer was out of range, the new holder got that file too.

**Cause.** The check of a directory's addressee ignored staged files, whose names start with a dot. The new holder knew nothing of the file, so it
counted as lost and was offered again.

**Fix.** A staged file holds the directory back, as a waiting one does. A directory that is held back also keeps its marks of unconfirmed files, which
a scan used to delete.

**Tests.** `RandomSuccessionTest`, `FileRedirectTest.UnconfirmedFileKeepsItsMarkWhileItWaits`.
