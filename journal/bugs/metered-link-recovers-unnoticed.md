# Commands stayed on a satellite after metered LTE became fast

**Found by** an independent tester (a model): metered LTE fell from 500 to 30 ms beside a satellite, and about 600
commands arrived 315 ms old during the next 15 s.

**Cause.** A metered path that is alive but unused is pinged every 25 s, so both ends kept its old delay.

**Fix.** While a real-time class has traffic on a slow path, a slower metered one is pinged every 200 ms.

**Not kept.** The same for links that are not metered: `restart-satellite` then missed its bound in 2 of 40 seeds
instead of none. They are pinged every 1.2 s, so voice or video can stay on a slow path for about 0.2 s too long.

**Cost.** Five pings a second on the metered link during that traffic.

**Test.** `SlowPathTest.MeteredLinkThatBecomesFastTakesOverWithinASecond`.
