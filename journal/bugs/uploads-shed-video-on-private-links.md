# Drones on private links lost 40% of their video while they uploaded

**Found by** an independent tester (a model), as `overload-uploads-shed-video-on-private-links`. Five drones each had a 10 Mbit/s LTE link, 4 Mbit/s of video and an
upload. Only 25 to 63% of the frames were decodable, and all of them without the uploads.

**Cause.** The streams starve together at their start, so the receiver takes the links for one medium and grants leases. Under a lease, video sends within a window
of its admitted rate, but the bytes in flight that count against it included the sender's own upload. Keyframes then missed their deadline, the streams stayed starved, and
that kept the lease alive. The same happens on a medium that really is shared.

**Fix.** The window grows by the path's elastic rate, beyond 24 kbit/s, times its round trip. Over 6 simulated seeds of 20 s, decodable frames rose from 78% to 99.8%, and on the worst seed from 27% to 98.9%.

**Left.** The false lease still starts, and in some runs holds the uploads at 1.5 to 3 of 17 Mbit/s. That is part of LOSS38. The finder proposed starting no lease without a sign of a common queue, but
media with a queue for each node give none.

**Test.** The scenario `video-private-uploads`.
