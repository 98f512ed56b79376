# A backlog that outgrew the heap was lost unless it came oldest first

**Found by** reading [Held seconds](../decisions/held-seconds.md#the-heap) against the promise that a backlog is saved.

**How it showed.** A backlog that came newest first, or home by home, let no second close. Once the heap was full its sender got 429, until the oldest seconds closed short. With 2 GB, that was five minutes of Voltline.

**Cause.** Held readings stayed on the heap, and every snapshot copied them.

**Fix.** The log decides when packed pages go to disk, so spill number N has the same bytes at every replica. Only a bit for each key, and the place of each page, stay on the heap.
**Applying an entry never reads a spill,** so a damaged file cannot make replicas differ, or halt one.

| need | how |
| --- | --- |
| Finding a resend | The leader searches its own copy before it proposes, and the entry names the last spill searched. A row that may be in a later one is handed back. |
| Closing a second | The leader proposes its pages again, up to 8 seconds ahead of the close [if there is room](recalled-spills-fill-the-room.md). |
| Taking a snapshot | The receiver first copies and forces all the spills that it names. |
| Damage | It is scrubbed for, and copied from a peer. Until then the replica says that it is not caught up. |

| not built | why |
| --- | --- |
| Keeping the log in place of snapshots | It is on the heap too. |
| Closing full seconds out of order | It refuses their stragglers, and does nothing for a backlog that comes home by home. |
| Each replica reading its own spill at the close, as [the redesign](../measurements/the-redesign.md) did | A lost spill becomes a hole in the blocks, which is one more way for a copy to be missing. |

**Two wrong steps.**

- A backlog in thin slices left up to 511 unpacked readings in every second, and those alone filled the room. When the room is half full, they are now packed too.
- Spills were dropped as soon as their pages were back, and a receiver was told to do without them. With every held reading made to spill, seeds 217, 690 and 1408 never recovered.
  The one replica with a log had restarted from a snapshot that named dropped spills. It could not commit without the others, so could not learn that they were needless.
  Now a stored snapshot is always whole. That needs a leader to replace a snapshot that is declined, where it used to send the same bytes for ever.

**On real processes.** Three nodes with 256 MB heaps took 200 seconds of 100,000 readings, a quarter of the keys at a time and newest first. Each node was killed in turn, and one lost its disk.
None was refused, and every count and sum was right. The spills were 98 MB a node. Two runs agreed, one before and one after the second step above was mended.

**What stays.** The heap still takes about 0.45 bytes for each held reading of a fleet like Voltline's, where it took 4.4. By that reckoning 2 GB holds some 50 minutes, and past it senders get 429 as before.
A spill that is lost on all three disks stops its partition at that second.

**Cost.** Spilled readings pass through the log twice. A resend of them reads the disk at the leader. A new replica copies them before it follows the log. They stay on disk until two snapshots after their seconds have closed.

**Tests.** `SpillTest`, the cases of spills in `OutageTest`, and `OldDiskTest.aLeaderReplacesASnapshotThatIsDeclined`. The simulation's own seeds never fill a heap, so those with `outage` were run once with the thresholds at zero.
