# MicroRaft only logged its handlers' exceptions

**Found by** reading [the notes on the library](../decisions/replication-library.md). No run had met it.

**How it showed.** In a unit test, two followers acknowledged more than the leader held. The handler failed, logged it, and the leader went on.

**Cause.** Every handler catches all that it throws. Only the one for appends had been wrapped.

**Fix.** `Handlers` wraps all six that are used, so that an exception halts the node like any other in the replication code.

**What is left.** The library's task that starts a pre-vote is final, and still catches its own exceptions. What it calls of ours keeps its failures already.

**Test.** `RaftCoreTest`.
