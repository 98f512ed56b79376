# The status blamed the disk of a node that was only busy

**Found by** an independent test under load, as a lead. Three real nodes on one core then logged `blocks-1-2 is not responding; its disk may be stuck`, with healthy disks.

**Cause.** That was the only reason given for a replica that took over a second to say how it stood.

**Fix.** If its worker has finished another step within that second, it `is waiting for a busy worker` (`6eee249a`). One long step cannot be told from a hung read, so that reason now names the CPU too.
The status is 503 either way, since nobody knows whether the replica has caught up.

**Test.** `CrowdingTest.theStatusBlamesNoDiskForABusyWorker` failed without it. It has no cost.
