# Multicast copies starved commands

**Found by** an independent tester (a model): after short fades, with members that were switched off, and with a TAK feed of 384 kbit/s on a 1 Mbit/s mesh.

**Cause.** Broadcasts and the unicast copies that replace them had no rate control. [multicast.md](../multicast.md) describes the controllers that ended the first
two cases, and eight voice channels with default settings. The feed still made 5.5% of commands miss: with four copies it was twice the link's rate, the
controller started at 6 Mbit/s, and it took a second to come down.

**Fix.** Without voice, the rate is at most 1.5 times the mean of the last half second, and starts at 720 kbit/s. First copies are exempt.

That alone lost 1 to 4 packets of a burst of 40 at 10% loss, so a burst also gets the rate that its repeats need.

On real daemons the feed left 96.8 to 100% of commands on time in six runs, four of them on a loaded machine, and 100% without broadcasts.
The repeats still filled the link.

**Second fix.** The [group pacer](hang49-multicast-overloads-slow-mesh.md) keeps the mean queue at 5 ms, where the target had been 12, and grows by a tenth as much near it.
While a feed's repeats ramp up, a queue of 25 ms already ends the ramp. In the simulator the feed went from 0.987 of commands to 0.998.

**Cost.** A new feed has fewer repeats for about a second.

**Test.** `GroupDeliveryTest.TheRepeatsOfAPositionFeedDoNotDelayCommands`.
