# A waiting backup stopped every manual clock

**Found by** two independent readings of the backup's code, and then shown in the simulation.

**Cause.** A backup's pin stops all manual clocks until its snapshots are taken, for 3 s at most. If one partition has no leader, the cut fails after 3 s and is tried again a third of a second later, with a new pin. So for two minutes the clocks of healthy streams could move only in those short gaps.

**Fix.** While any node is down, a cut first has every partition commit an empty entry, and pins only once all have. A longer gap between tries would have eased the stall, but not ended it.

Asking first on a healthy cluster too moved the cut past the loans in `BackupFaultsTest`, which then no longer met its case.

**Cost.** One more commit at each partition, for each such try.

**Left.** The group of kept MQTT messages is not asked first, nor is a partition that is stuck while all nodes are up.

**Test.** `WaitingBackupTest` failed before the fix.
