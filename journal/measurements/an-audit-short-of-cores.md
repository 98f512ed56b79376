# A regression that was an audit short of cores

The audit failed on the fixes from `b7caea54` to `f8ce26f5`, and `7efd3f72` took them all out again. `f8a27dac` put them back unchanged.

## What failed, at `1f0d8084`

The linter, the tests, the release, the models and 2,000 seeds passed. So did 13 of the audit's 17 runs.

| run | what showed |
| --- | --- |
| `faults`, seed 4, five nodes | No recovery within 90 s of a kill of all. Batches stayed unsettled, and results held more readings than the record knew to be saved. |
| `faults --wide`, seed 4, and `contracts` `scaling`, both five nodes | Leaders kept resigning from the cold start on, and most sends timed out for 100 s. Results of the first slides held more readings than the record knew to be saved. |
| `contracts` `overload` | Two degraded results blamed a slow commit, and not the overload. That was [a real bug](../bugs/held-median-blamed-on-a-commit.md), and an older one. |

**The wrong guess.** One more run of `scaling` never became warm in six minutes, and one of `4a90345b`, from before the fixes, did in 77 s. I took that for a regression, and listed six suspects.
But the two ran one after the other, beside different work.

## The comparison that settled it

`4a90345b`, `f8a27dac` and six commits between them ran `scaling` at the same moment on 32 cores. None became warm in two minutes, and the old commit and the new had used the same CPU to within 5%, thread by thread.
Three of the runs were then stopped. The other five were all warm within 11 s, and passed all 52 checks.

| side by side | `4a90345b` | `f8a27dac` |
| --- | --- | --- |
| `scaling`: leaders' resignations until warm | 268 | 274 |
| `scaling`: warm after the cores were freed | 11 s | 7 s |
| `faults`, seed 4 | passed, 2,445 CPU-seconds | passed, 2,554 CPU-seconds |
| `faults --wide`, seed 4 | passed | passed |

So starved nodes [collapse](../bugs/cold-start-and-many-partitions.md) alike before and after the fixes, which is a known issue. The two starved minutes also test for a double count, with sends timing out and leaders changing throughout.
Once every batch had its verdict, every sum was right. A run that is given up stops with batches unsettled, and those are the readings that the record did not know.

## The cause, and the fix

The audit allowed three cores for a cluster. Sampled over 20 s at a time, clusters of either size used four to six for most of a run, and up to eight. `.ci/run` started ten on 32 cores, so any other work tipped the five-node ones over.
It now starts at most six at once (`3bcc463f`). The 17 runs, their seeds, loads, lengths and limits are the same, and the whole takes about ten minutes longer.

Six still need the machine to themselves. The first run of this kind shared it with eight other jobs, and seven of the ten `faults` seeds failed `majority_carries_on`.
Each breach was in the cold start, before the first fault, and every other check of those runs passed.

**Lesson.** Near a cliff, compare two commits at the same moment and not in turn.

## It happened again, under a host that took the cores

A whole run of `3eb3122f` took 54 minutes, and four stages failed in the same few minutes: `overload`, `scaling`, `graphs-2` and a time-out in `LoadingFilesTest`. Shortly afterwards the host was stealing 30% of the CPU; it was not being sampled during the failures. With no steal and a lighter load, the three audits passed, unchanged, in one run each.

`scaling` looked like a wrong answer: six slides had more readings than were acknowledged. But their senders had no reply for longer than `remember`, and were then told that an earlier send may have counted. In each slide the excess was no more than those rows. The audit takes them for unsaved, which is right only while the cluster answers.

That cluster was hardly answering for minutes with no fault. Whether 0.3.1 does better when so starved was not tried.
