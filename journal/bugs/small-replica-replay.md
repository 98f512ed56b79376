# A replica that came back with less heap ran out of it

**Known from** [any-second-spills.md](../decisions/any-second-spills.md). An entry holds the room of the nodes that the leader heard from, and every replica must apply it alike. So a node that came back with less heap took all that was saved meanwhile.

**A wrong belief.** The first note said that such a replica already refused a snapshot that does not fit. Only a newcomer did. One with a vote took any snapshot under a third of its heap, and a key takes about twenty times more on the heap than in a snapshot. That is the likelier way in, since a leader keeps only seconds of log.

**Fix** (`CatchUp`).

1. A follower that is catching up commits 64 kB of log at a time, and stops once it is *full*: its partition is past its own floor, and the node's partitions hold more than any leader would have been allowed, which is 75% of the budget. It refuses a snapshot by the same test, and asks the leader to spill.
2. It says so in its pulses, and is offered a new snapshot every 5 s. One that fits takes it past the entries, even those that its log already holds (`RaftCore.skipTo`). It keeps the later ones, which it may have acknowledged.
3. Each beat says whether the follower is *needed*: the others, less any that are full, are no quorum. It then takes everything, as before. So nodes that all restart with less heap do not wait for each other.

**What real nodes then showed.** One came back with 128 MB to 2,500,000 keys. 0.3.0 ran out of heap at once. The fix waited, but had two faults that the simulation had not shown.

- The waiting node warned its leader that it had no heap free, so senders got 429 for as long as it waited, and spills came back at 128 kB a second. It would have done less harm dead. A leader now sizes no entry for a replica that takes none (`whileItWaitsTheOthersSaveNewKeys`).
- In one run of three it ran out of heap later. Keeping the last key in use while the others expired repeated that: a snapshot priced each free id at a quarter of a key, and one takes nearly three quarters. That price is mended (`itTakesNoSnapshotWhoseFreeIdsDoNotFit`), and the old keys are dropped before the new are read.

**What lost, on paper.**

- *Holding entries back between the commit and the machine.* Snapshots and changes of leader share that queue, and a held snapshot keeps the node's turn from its other groups. A follower whose commit index lags is an ordinary thing.
- *Waiting even when needed.* A budget is 50 to 70% of the heap, and prices are worst cases, so this would stop clusters that get by today.
- *Judging by the room in each entry.* It says what was allowed, and not what was taken.

**Tests.** `TightChangesTest`: `aReplicaThatComesBackWithLessHeapStaysWithinItsBudget` had been marked to fail. `itCatchesUpOnceTheBacklogHasClosed` and `itCatchesUpRegardlessIfItsPartitionNeedsIt` are new.

**Cost.** A byte in each beat and pulse, and a trip between two loops for each 64 kB of catching up. A node whose partitions need between 75% of its budget and its whole heap now waits, and says why, where it came back with its tasks stopped.

**Not mended then.** [A later entry](one-heap-for-all-that-catch-up.md) has the first, and the case of several partitions.

- A node loaded its own stored snapshot whatever its size, and so did a needed replica. Two marked tests held 31 and 27 MB on a heap of 16 MiB.
- While a replica that has caught up has no heap free, spills come back at 128 kB a second.

**Several partitions.** An independent test returned a node with 96 MB to two partitions of 1.5 million keys, and with 128 MB to six. It ran out of heap, as on 0.3.0. With one partition it waited. The likely cause is that their steps overshoot together, and that a snapshot is fetched before it is judged.
