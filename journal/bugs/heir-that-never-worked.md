# A stalled node was excused as overloaded

**Found by** the simulation, during [the work on late readers](../decisions/late-readers.md).

**How it showed.** All nodes' workers stalled for 1.1 s, and one node's stayed stalled. Leaders handed over to that node, and a result was 3 s late.

**Cause.** An heir that turns slow at once is taken to be slowed by the lead, and may stall for 2 s longer before it resigns. That keeps the lead from going round under overload.

**Fix.** An overloaded worker finishes tasks all the time. One that has finished none since its node inherited the lead was not slowed by it, and gets no extra time.

**A failed attempt.** Counting from each group's own election gave 1,929 ms, against a limit of 1,500. The excuse belongs to the node, so it also covered the groups that the node had led all along, and those had worked since their elections.

**Test.** `LateReadersTest.orToAStallOfAllWorkersThatBeginsWithItsOwn`, which was marked.

**Cost.** An heir whose worker is in one step of over 0.4 s as it takes over can pass the lead on once more.
