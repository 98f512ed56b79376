# A second reading of the tests changed since `a82ebbd6`

By a reader who wrote none of the changes.

| change | verdict |
| --- | --- |
| `RpcTest`: the start of a message in place of all of it | Weaker, needlessly. It checks the whole message again. |
| `checks/upgrade/run`: no kill after finalizing | Dropped only for time, and put back. |
| The same: 40,000 plugs in place of 4,000 | A workload changed after a failure. The limits stay. The likely cause is the known needless holds of tiny fleets, but no run without an upgrade has shown that. |
| `ResourceLimitsTest`: sizes doubled | As strict. It pins the unit of log, which was doubled on purpose. |
| `RebuildPlanTest`: `filling()` | As strict: that is the old `learners()`. No test uses the new one. |
| `BackgroundPaceTest`: a timed cost | As strict: 3 × 20 ms is the old 5 MiB × 12 ms. |
| `StreamWriterTest`: ignores `holdUp` | As strict. The field is new, and random. |
| `SlowNoticesTest`, `AwaitedSlidesTest`, `FrameTest`, `LearnedIdsTest`, `MergerTest`, fakes | New arguments, and the same assertions. |
| `SlowNoticesTest`'s cut-off node, which is new: one notice in place of 23 | Stricter. |
| `StreamWriterTest`'s writer that catches up, which is new | A tighter bound on progress, but it no longer checks that a hold-up ends under the id that it began with. |
| `RandomGraphsTest` | Stricter: it also finds gaps. Which revision made a result is the cluster's word there, and `RevisionsTest` checks that. |
| The audit's rolling upgrade | Stricter: it rolls back and finalizes, and allows no doubt after a restart. |
| The audit: after an upgrade, a result with no `revision` equals one of revision 1 | As strict. Earlier releases lack the field, and any other difference still fails. |
| `ShardedBenchmarkTest`: 12 gateways | As strict. |
| `FillingVoterTest`, which is new: seeds 1-2 in place of 1-4 | Hides nothing: 3 and 4 pass. |
| MQTT homes: 5,000 to a process in place of 15,000 | The same devices and messages, and a quicker reconnection. Figures through faults do not compare with earlier ones. |
| `bench-shard` corrects delays for its clock, and keeps `wild` mixed after a rise | Truer, and harder. Its figures do not compare with earlier ones either. |
| The simulation's crowd | Adds coverage, but no seed has it with `outage`, and that pair hid a loss. |

## The loss

Seed 2022 of [that trial](where-a-reading-goes.md) was the rule's fault, not the check's. The crowd's partition had borrowed all of nine others' shares of `max_rate`. A partition with no allowance left counted as having no room, even with no readings, so it could not find a second short by itself. The sum of all partitions had room, but showed no fall: two stray readings had made its least count 1, and no rhythm was proven after 12 s.

A partition now has room if any that it asks has. `LentShareTest` gets `late` without that. Seed 2022 passes with it at `687b4d97`, and so do seeds 2001 to 2040 today, with meters and a crowd in every cluster that may have meters.

Two earlier forms of the test did not reach the bug, since a lender keeps what it usually needs unless the borrower would otherwise refuse a reading.

Still open: the sum alone misses such a fall in a young fleet, and the usual seeds still never pair a crowd with `outage`.
