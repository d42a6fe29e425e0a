# The checkers passed late packets and silence

**Found by** a review of the tests (a model). The lab's and the engine tests' checkers took a one-way link for down, so
they passed a command of 1.4 s, and the random engine test passed when nothing was delivered.

**Fix.** Both checkers judge a link by the packet's direction, and the random test ends by requiring every class to flow
between every pair. Simulations run on three seeds.

**Left.** The metrics that miss their bounds are listed in `tests/lab/floors.txt`.

**Tests.** `PacketChecker.JudgesALinkByThePacketsDirection` and `tests/engine/delivery_checker_test.cpp`.
