# A restore ends every hold

It is open. **Found by** a tester. A steady fleet sends to a stream with `outage`. The cluster is restored, and the senders come back half a minute later with their backlog.

**How it shows.** The seconds past the gap close on time, so the backlog is `late`. Their results are empty, as `exact` with no label.

**Cause.** `Rolls` forgets every key up to the gap's end, so none owes a second. `Doubts.noteStop` gives a restored cluster's first start no doubt.

**What might fix it.** Let the backup's keys owe the seconds past the gap, or give those a `stop` until the stream has filled one. Neither was tried.

**Test.** `LostStateTest.theSecondsPastARestoresGapAreHeldOrLabelled` is expected to fail.
