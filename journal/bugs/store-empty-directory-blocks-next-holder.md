# An empty directory of a renamed peer blocked the name's next holder

**Found by** an independent tester (a model). A file for the new engine-8, stored before their first contact, waited for good, and the status said to
give it to the renamed vehicle.

**Cause.** A directory whose name is no peer was not scanned, so it kept the renamed key.

**Fix.** The record is cleared when that key is known under another name and the directory has no files.

**Tests.** `FileRedirectTest.OnlyAnEmptyDirectoryForgetsItsRenamedPeer`; the case `store-empty-directory-blocks-next-holder`.
