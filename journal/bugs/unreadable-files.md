# An unreadable sector in a snapshot stopped a start

**Found by** reading the code, after the same fault had been mended in [logs](copies-that-were-not-safe.md).

**How it showed.** `Disk.read` threw, and the node halted at every start, although a snapshot or checkpoint with a wrong checksum is simply fetched or computed again.

**Cause.** Whole files were read by another call than logs, and the simulated fault reached only open files.

**Fix.** `Disk.read` gives zeros for a page that it cannot read, as logs are read, and the checksum does the rest. That covers `identity` and kept pages too.
Catching the exception in `CheckedFile` was shorter, but would also have taken a file with the wrong owner, or a failed force of its directory, for damage, and overwritten good data. Those still stop the node.

**Tests.** `HostDiskTest.aWholeFileIsReadWithZerosWhereItCannotBe` reads a directory, which opens and then fails every read. `CheckedFileTest.soIsAnUnreadableSector` uses the simulated fault. No real device was made to fail.

**Cost.** None.
