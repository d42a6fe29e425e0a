# One lost frame cost an idle peer 25 s of commands

**Fixed. Found** when a change of timing moved it onto a fixed seed of `nat-metered-rebinding`. It showed in 4 of 100 simulated seeds.

**Cause.** After a NAT had changed its mapping, the post challenged the vehicle's new endpoint. The acknowledgement in that frame revived the vehicle's path, so the vehicle stopped probing.
If its response was lost, nothing made the post ask again until the keepalive of the metered link.

**Fix.** While its path is dead, a node repeats a challenge twice for each frame from the new endpoint. None of the 100 seeds fails.

**Test.** Seed 3 of `nat-metered-rebinding` failed without the fix when it was made.
