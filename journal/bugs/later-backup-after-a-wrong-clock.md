# After one wrong clock, a later backup was let in

**Found by** an independent test of backup and restore.

**How it showed.** One node of three started once with its clock an hour ahead. Backups A and B were taken, with a restart of that node between them, and the cluster went back to A.
Started from B, the node served B's readings as exact: a sum of 280 where the others had 4,000. A clock that was an hour behind at the restore did the same.

**Cause.** A directory is [superseded](abandoned-history.md) only if its node has since run on another, and that was taken to mean that the listed generation is higher than the directory's.
A generation is the greater of the clock and the stored one plus one. After a start ahead it is a mere counter, which a restore rewinds. The order of two histories' generations means nothing.

**Fix.** The map has the version at which each node was last admitted, and `provenance` copies it with the generations. The node has run elsewhere if that version is in an era that the directory has not been in, and the directory did not ask for that join itself.
This compares versions of one history, as long as the two share an era. If they share none, the version must also be past the start of the directory's oldest era, or one very old disk would object to every current one.
A higher generation still counts: it is proof, and a node that has not joined since the upgrade has no such version.

Having a directory keep all its own generations, and doubt any other, would have left the map alone. But the list has to end somewhere, and lacks those of a disk that was replaced, so it would set real disks aside.

**The same mistake** was in `beganAfter`, by which control nodes that have yet to join judge one that only the other history made a control node. It compared eras' ids, which are generations. It now compares versions, which start from cluster time.
[Very old directories](eras-ordered-by-one-clock.md) and [the record](refusals-counted-twice.md) had it too. The other comparisons of generations are within one history, but for the first below.

**Tests.** In `OnceWrongClockTest`, nine cases of four tests failed before: `aLaterBackupIsRefilledAfterOneStartAhead` and the two that follow it, and `aControlNodeOfTheGivenUpHistoryStaysOutIfTheClockWasBehindAtTheRestore`.
On real processes, the node is now set aside and refilled in both of the tester's forms.

**Cost.** The map has one more entry for each node, which travels as a patch. Neither format had been released, and a map or `provenance` without the field is read.

## What is left

- **A later backup makes another node exit.** It remembers the generations of the given-up history. If a wrong clock has left another node's present one lower, that node hears of a later process with its id, and exits with 70. It has to be started again.
  `aLaterBackupOfAnotherNodeIsRefilled` is expected to fail. No fix was built. The running node cannot tell this from a real successor, and the backup's node cannot drop what it remembers until it has been judged, perhaps by the very node that it refuses to hear.
  That changes the modelled [rule for ids](../../docs/internals/replication.md#one-process-for-each-id), which keeps two processes from voting as one node.
- **Versions can still come from one clock**, if an era begins while there is no cluster time, as at a removal by two nodes whose clocks disagree. If that clock is ahead, versions are a counter until time catches up, and `beganAfter` can be wrong after a restore.
  This is from reading, and has not been shown. Taking the lower of the two clocks would only move the fault to a clock that is behind.
