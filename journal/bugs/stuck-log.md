# A node whose log was stuck answered nothing

**Found by** an independent test of hung disks. `657357e` has it too.

**How it showed.** `cluster up` keeps a node's log beside its data. With both hung, that node's status, `/health` and ingest never answered, where the status should say within 20 s that the disk hangs.

**Cause.** Loops wrote their log lines themselves, and the main loop logs that it gives up a lead. A pipe that nobody reads did the same with a healthy disk.
From reading, a halt also logged its reason before it ended the process, so a node that could not be trusted would have stayed up.

**Fix.** A node's lines go through Logback's bounded queue, which drops new ones when it is full. A halt or an exit waits 2 s at most for the queue.
Other commands still write at once, so that their lines stay in order with their output.

**Left.** The free space is asked for on the main loop. A shim that hangs that call stops the node in the same way. I left it, since a local file system answers it from memory.

**Test.** `ClusterUpTest.aNodeWhoseLogIsStuckServes` timed out before.

**Cost.** One thread. `kill -9` can lose the lines of the last moment.
