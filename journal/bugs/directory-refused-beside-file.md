# A directory was refused while the inbox had a file of its name

**Found by** a review of the code (a model). After a file `photos` had arrived, every file in a directory `photos` failed until someone
at the receiver removed it.

**Cause.** Only the last component of a name had an alternative.

**Fix.** Such a directory gets a name that depends only on its own, so its files stay together. The reply and the ledger say which components
changed. A whole path there would not fit: a reply has up to 1,024 results in 320 KiB. A symbolic link is still refused, and the tests
that need a refusal now use one.

**Cost.** If the file is removed during the transfer, the later files arrive in the directory of the original name.

**Test.** `DirectoryNameTest`.
