# `kestrel send` exited with 0 although a wiped peer lacked half of the files

**Found by** two independent testers (models). The peer returned with an empty disk during the command, which still printed that it had all 40 files.

**Cause.** Confirmed files were sent again only when the role's post changed, and not when the inbox id did.

**Fix.** The command remembers which inbox id confirmed each file, and offers the others again as possible repeats. It keeps 32 bytes for a file, and
finds the file again by another walk. The first version kept the whole record of each file, and so the contents of every generated one. After the
peer's reboot, the command reads its confirmed files once more.

**Tests.** `SendToPeerTest.SendsAgainWhatAWipedPeerHadConfirmed` and `FailsIfTheSourceOfALostFileIsGone`; the cases `store-send-exits-zero-after-wipe`
and `record-send-succeeds-after-wipe`.
