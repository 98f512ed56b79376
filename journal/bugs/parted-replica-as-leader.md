# A replica with other spills called its readings lost

**Found by** the seventh of eight runs of `audit.leftovers`, which were made to show it stable enough for CI.

**How it showed.** After the upgrade, the leader closed some spilled seconds and was killed. The replica that [0.3.0 had left with other spills](replicas-that-part.md) took over. It said that the partition had lost readings which its tasks had counted, and answered 503 for good.

**Cause.** Such a replica closes those seconds when the leader's *next* entry says how far it got. There was none. As leader it would recall them itself, but a leader that is behind what tasks have counted is given no clock, in case its disk went back.

**Fix.** That guard now asks whether the slides could still change. If the log has made them due and late, they cannot.

**Tests.** `ReplicasAgreeTest.untilThenItKnowsThatTheyAreFinal` pins the bound. It passes with the old guard too. `FinalSecondsTest` fails with that: it puts a partition's disks back to when its final seconds were still spilled. The audit reaches the guard only when the kill and the election fall that way, since today's code cannot make replicas part. With the fix that case passed 12 runs. That replica took over in two of them, but the logs do not show whether it was still behind.
