# A writer whose room was full overestimated its lag

**Found by** a tester. Every verdict came within 1.4 s, and results were 10.8 s late, until 20 s after the stalls had ended.

**Cause.** `SenderLag` gains a second for each in which any send waits for room. A writer whose room is full always has one waiting, even if it keeps up, and that lag was taken off its progress.

**Fix.** It counts against progress only up to the median age of the last 15 sends. A single slow thread shows [by its own readings](../decisions/how-far-a-program-has-got.md), and a send that is still waiting keeps the position at which it began to.

The tester's trial went by the newest reading. One device whose clock is ahead would then hide a real lag.

The full lag still decides whether notices are given, so none is left out that was given before. They cost nothing while the writer's progress passes them.

**Test.** `ProgramTest.oneThatKeepsUpIsNotBehindThoughItsRoomIsAlwaysFull` finds a lag of 8 s without the cap. [On real nodes](../measurements/the-writers-scripts-again.md), the latest result then took 1.7 s.
