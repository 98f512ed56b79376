# A short stop left no doubt in a sparse stream

**Found by** reading, and then shown by a tester to be wider: `lateness: 45s` under `outage`, and all nodes down for 12 s.

**How it showed.** Sparse streams closed the missed seconds empty, as `exact` with no `stop`.

**Cause.** A second that closed before its deadline counted as filled, unless leaders had announced it as empty. They announce only what they hold, and these seconds came due long after the leaders were back, with nothing expected of them.

**Fix.** A leader closes an empty second of a stop only once another partition has shown readings for it, or its map shows the doubt as final. That is the path which `senders: declared` already took. The controller still takes announced empty seconds for unfilled, which 0.4.0's leaders need, and which saves the wait.

**Cost.** The first such second closes up to 3 s later, once. A sparse stream has the doubt even if its senders kept every reading, until `surety confirm`.

**Test.** `DoubtsTest.andThoseOfASparseStreamWithALongLateness`, whose three cases failed before.
`RandomLossesTest` draws sparse streams through a return of all disks, and all its six seeds fail without the fix.

**What is left.** The second in which the stop began may have some of its readings. If the rule for holds finds it no shorter than usual, it counts as filled. The seeds of `RandomLossesTest` leave that second empty, and `evenTheSecondInWhichTheyWereCopied` is expected to fail.
