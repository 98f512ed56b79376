# Slide logs gained cuts with no new version

**Found by** a review of the formats that had changed since the last release.

**How it would show.** A [cut](feeds-ahead-of-logs.md) is a file that the release does not look for. Started on such a directory, it would believe the slides that were cut.
It would usually halt at a newer entry of a Raft log, but only once that was replayed, and a node with only value ranges has none.

**Fix.** Segments have version 2, and version 1 is still read. That is not enough, since a cut can stand beside old segments alone.
So `identity` has version 2 as well. It is read first and now written at every start, so an earlier release stops before it has touched anything.

**Tests.** `StoredDataTest` reads version 1 of both, and `CheckedFileTest` has the refusal of a later version. No test starts the release on a new directory.

**Cost.** One small forced write at each start.
