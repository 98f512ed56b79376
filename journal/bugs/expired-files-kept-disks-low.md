# Expired readings kept small disks low

**Found** once by a test, and traced by a tester of 0.4.0. With disks of 560 MB and 12 partitions, senders stayed at 429 while 265 MB of expired blocks lay on each disk.

**Cause.** Only whole files are deleted, and one grew until it had 32 MB or 4,096 slides. The refusal also said "under 256 MB" of a disk that was waiting to regain 320.

**Fix.** With under 1 GB free, a feed ends a growing file that holds 64 KB of expired values. It begins well above the reserve, or readings would be refused for a few seconds at each round.

**Cost.** On such a disk, a stream that keeps only seconds makes a file and a force every few seconds for each partition.

**Tests.** `BadDiskTest.expiredReadingsLeaveADiskThatHasLittleRoom`, `SlideLogTest.aFileThatIsFarFromFullCanBeMadeToGoWithItsSlides`.
