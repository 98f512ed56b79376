# One quiet thread turned stalls of 0.7 s into results 21 s late

**Found by** a tester. One thread fed a writer, and a second sent a row a second without ever waiting.

**Cause.** Once any thread had offered nothing for 0.4 s with a send unanswered, the writer claimed no progress for the rest of its spell. It could then never catch up, and on an uneven fleet stragglers renewed each second's notice for 20 s. A wait of nearly the lateness latched in the same way.

**Fix.** The latch for a silent thread is gone. That for a long wait had to stay. `Program` works out [how far behind the program may be](../decisions/how-far-a-program-has-got.md), and the writer claims the rest.

**Tests.** With the latch put back, `NoticesTest.aQuietThreadDoesNotProlongStalls` has results 19.7 s late, against its limit of 1.5 s. The backlogs that the latch saved have tests there too, which fail without the threads or without the waits. They replace three in `StreamWriterTest` that slept, and asserted that no progress was claimed.

[On real nodes](../measurements/the-writers-scripts-again.md), the latest result then took 1.6 s.

**Cost.** For a few seconds after a stall, results on an uneven fleet stay as late as it made them.
