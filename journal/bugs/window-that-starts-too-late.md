# An owner answered for a window that it had not counted

A seed of [the redesign](../measurements/the-redesign.md) halted a range's owner with "rank 41 is outside 1..0". Reading the released code showed the same gap there.

An owner that starts with no checkpoint takes every slide up to its ring's floor for empty. No undecided result needs those slides, and we had assumed that nobody asks about a decided one. A root that lags does. A rank then halts the owner. A total is worse: it comes back short, with no error.

The owner now refuses any window that reaches back past its first counted slide, unless the counts themselves begin there. The root turns to another owner, or catches up and asks about later slides. Catching the bad rank would have cured the halt and left the short totals.

The seed does not carry over, since the two designs draw their random numbers differently, and no seed of this code has shown it. **Tests.** `WindowOperatorTest` asks an owner directly; its two tests of a refusal failed before. **Cost.** None.
