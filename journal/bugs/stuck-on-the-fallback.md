# A task that fitted again stayed on its fallback

**Found by** an independent review of the tests, with `OverloadTest`'s three tasks on seed 1. From a calm start at 80 ms a slice, `tolerant` was exact and on time in 58 of 59 slides.
After 30 s at 106 ms and then 80 ms, it stayed on its fallback for all of 240 s, and was often late too.

## Cause

A task moves to its fallback when it stays late. But it came back only if a lower priority was on time, or if it was well clear of its ceiling and twice its cost would fit.
Between those limits lies a band of loads at which it kept whichever quality it had, for ever.

## Fix

On full nodes no measurement says whether the declared quality would fit, so `Relief` now tries it. A trial comes 32 surveys after the move, at the first survey
in which no task that it gives way to, itself included, is late. If it fails, the usual four late surveys take the task back, and its next trial waits twice as long, up to 512 surveys.

`Trials` keeps that wait apart from the others. Counted as a relapse, a few failed trials would have put off recovery by many minutes once the load really dropped.

| ms a slice, on seed 1 | from a calm start | after 30 s at 106 ms, before the fix | with the fix |
| --- | --- | --- | --- |
| 74, 76 | exact for 200 s | on its fallback for all of 170 s | back 48 slides later, and then exact and on time |
| 78 | exact for 200 s | the same | back 48 slides later; rows withheld in 2 of the next 127 |
| 80 | on its fallback after about 145 s | on its fallback for all of 240 s | two trials in 240 s, and both fail |
| 82 | not run | not run | late on its fallback, so no trial |

## Wrong guesses

- **"It fits at 80 ms."** Only for the first two minutes. `strict` takes 80% of every worker, and `tolerant`'s results come in the last 110 ms before the ceiling, or just after.
  A calm start ends on the fallback too, with some late results. So that load shows the limit of the machines, and 74 to 78 ms show the bug.
- **"Any load in the band will do for a test."** The first used 75 ms and passed without the fix. A run at 72 ms also came back, most likely because `background` was on time once.

## Tests

`OverloadTest.aTaskLeavesItsFallbackOnceItJustFits` failed before the fix (`282c835c`). `ReliefTest` checks the waits, and that a late task is not tried. The fix was not run on real nodes.

## Cost

A task that fits only on its fallback is late, or withholds rows, for about 8 s at each trial, and then has that backlog to clear. Trials come after 1, 2, 4 and 9 minutes, and then every 17.
