# Spills that came back early took the room of an older backlog

**Found by** an independent test of [spills](backlog-past-the-heap.md), on real processes with 192 MB heaps. It came with `64cd9d39`.

**How it showed.** A fleet was silent for 20 s. The next ten seconds came first, as a burst of wide rows, and spilled. The silence's backlog was then sent oldest first.
From its 16th second it got 429, and went on getting it.

**Cause.** The leader recalled every page of the next 8 to 16 seconds, whatever the room. Those could neither spill again nor close before the oldest second, which had no room left to fill.

**Fix.** A recall is of one second. It runs ahead of the close only while half of the room is free. Otherwise it waits until its second is the next, and is ready to close.
Only what the leader proposes has changed, so logs replay as before.

**Cost.** Each spilled second takes an entry of its own. With a room over half full, recalls no longer overlap the wait for a close.

**Test.** `OutageTest.aBurstThatHasSpilledLeavesRoomForTheBacklogBeforeIt`, which got 429 without the fix.
