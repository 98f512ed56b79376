# On low disks a task that regroups stopped (B74)

**Found by** an independent test of disks, with 200 MB free everywhere.

**Cause.** `Deriver` logged nothing under 256 MB, not even an empty second, and told nobody.

**Fix.** Empty seconds always pass, and rows pass within a [ration](steps-that-fill-the-disk.md). Past that the status names the disk. A split's imports still wait for 256 MB.

**Test.** `GreedyTaskTest.aTaskThatRegroupsItsReadingsGoesOnWhileDisksAreLow`.
