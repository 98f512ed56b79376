# A task that fitted again stayed on its fallback

**Found by** an independent review of the tests, with `OverloadTest`'s three tasks on seed 1. From a calm start at 80 ms a slice, `tolerant` was exact and on time in 58 of 59 slides.
After 30 s at 106 ms and then 80 ms, it stayed on its fallback for all of 240 s, and was often late too.

## Cause

A task moves to its fallback when it stays late. But it came back only if a lower priority was on time, or if it was well clear of its ceiling and twice its cost would fit.
Between those limits lies a band of loads at which it kept whichever quality it had, for ever.

## Test

`OverloadTest.aTaskLeavesItsFallbackOnceItJustFits`, which is expected to fail.
