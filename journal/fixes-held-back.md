# Fixes that are in history, and not in the product

The commits from `b7caea54` to `f8ce26f5` mend most of the README's known issues, and some that independent tests found since. Each has its journal file there.
The commit that added this file takes them all out again, because the audit failed on them and the cause is not known. Reverting it brings them back.

## What failed, at `1f0d8084`

The linter, the tests, the release, the models and 2,000 seeds passed. So did 13 of the audit's 17 runs.

| run | what showed |
| --- | --- |
| `faults`, seed 4, five nodes | No recovery within 90 s of a kill of all. Batches stayed unsettled, and results held more readings than the record knew to be saved. |
| `faults --wide`, seed 4, and `contracts` `scaling`, both five nodes | Leaders kept resigning from the cold start on, and most sends timed out for 100 s. Results of the first slides held more readings than the record knew to be saved. |
| `contracts` `overload` | Two degraded results blamed a slow commit, and not the overload. |

**A guess.** Starved nodes recover more slowly than before, so senders give up, or resend after `remember`, and the checker never learns that a reading was saved. A real double count has not been ruled out.
Other tests were using some cores, and earlier audits had run at a raised priority. But it showed again at `f8ce26f5`, beside only other audit runs and the linter:
the `scaling` cluster never became warm in almost six minutes. At `4a90345b` it did in 77 s, though its leaders resigned too. That is one run each, and points to a regression.

**Suspects,** none tried: `fc38aa8b` (a leader takes one batch at every turn), `b304e0ab` (smaller caches), `d2698356` (the order of a loop's steps), `d57febf7`, `3173bad9` and `9645a875`.
Compare the nodes' "stops leading" lines, and the time to "a warm cluster came", with `4a90345b`.

**The mistake.** The audit was first run on these commits beside every other test, on a machine with eight times as much work as cores. One run failed to recover there too, and I put that down to the load. It should have had an idle machine at once.

## What they cost

Three runs each of `bench faults`, alternating with `657357e`, with 400,000 plugs and a window of 120 s: the median delay went from 35-38 ms to 47-48 ms, and the nodes' cores from 1.77-1.87 to 1.98-2.05. Nothing was wrong or refused.
