# After a swap or a renumbering, confirmed messages went to the wrong vehicle

**Found by** an independent tester (a model). Two certified vehicles swapped names, or engine-7 took the name that engine-8 had just left. A third
vehicle gave its waiting messages to the name's new holder, and they read `acknowledged`.

**Cause.** Certificates arrive one at a time. The first removed the name's former key from the peers, and the store took the renamed node for its
spare.

**Fix.** A certificate lists the former keys whose spare it is, and `find_addressee` alone decides who gets stored data ([The receiver of stored
data](../stored-data-receiver.md)). A spare that has had another name now needs `--spare`.

**Tests.** `BulkSuccessionTest.MessageWaitsForItsKeyWhenTwoVehiclesSwapNames`, `BulkRandomFaultSuccessionTest`, `SpareSigningTest`; the cases
`member-name-swap-misdelivers` and `operator-renumbering-misdelivers-with-certificates`.
