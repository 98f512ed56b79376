# A pipe's last refusals were never reported (B88)

**Found by** an independent test of senders.

**How it showed.** 100 rows were refused, and SIGTERM 15 s later left an empty `--refused` file.

**Cause.** Verdicts were looked at only when more rows came.

**Fix.** While the pipe is empty, the load collects its verdicts.

**Not chosen.** Waiting for them outright: one stalled partition would stop the reading. A signal still prints no summary.

**Cost.** A poll each millisecond while verdicts are out and no rows come.

**Test.** `PipeTest.verdictsAreCollectedWhileTheWriterPauses`.
