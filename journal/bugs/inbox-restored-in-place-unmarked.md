# An inbox that was restored in place, without a reboot, was not noticed

**Found by** a review of [the inbox id](repeated-file-loses-mark.md) (by a model). An unconfirmed file could repeat without its mark, and a running
`kestrel send` would not have sent the lost files again.

**Cause.** The inbox id came from the boot and the ledger's inode, which such an image keeps.

**Fix.** The ledger counts its commits, and two files beside the control socket hold that count and a random generation. A lower count draws a new
generation, which is part of the id. A count in the id itself would not do: a second restore of the same image would bring back an earlier id.

**Tests.** `ReceiverTest.OnlyALedgerThatIsRestoredInPlaceGetsAnotherId`.
