# With low disks, refusals depended on who led

**Found by** an independent test of [the fix for one nearly full disk](nearly-full-disk.md).

**How it showed.** With two low followers and a leader that had room, nothing was refused. Both followers filled up and exited, and then nothing could be deleted to make room.
With one low disk, an ordinary restart of another node let the low one win the lead, and it refused on-time readings until they were late.

**Cause.** A leader judged by its own disk alone.

**Fix.** It already hears of its followers' disks. It now refuses when most of the voters' disks are low, its own or not, as the manual said.

**Cost.** One low disk goes on filling while another node is down. If it fills up, that partition stops until the other is back.

**Tests.** `BadDiskTest.aLeaderWithRoomRefusesReadingsWhenBothItsFollowersAreNearlyFull` and `oneNearlyFullDiskRefusesNothingWhileAnotherNodeIsDown` failed before.
