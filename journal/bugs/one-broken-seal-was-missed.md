# One control node's broken seal was missed

**Found by** a tester, who put five control nodes back to copies, and started the only one with `seal.broken` last.

**How it showed.** A revoked token worked again, and a join was wrong with no doubt. The seal was deleted as if it had been honoured.

**Cause.** A node stopped comparing directories once three of the four others had answered. Raft waited for the fifth, but nobody asked it about its seal.

**Fix.** After a stop of all, a node goes on asking until each has answered, and takes no node's report of its log before that. It cannot lead without every voter's report, so the first controller knows of every seal, and notes the return in its first commit, before anyone is admitted.

**What was not built.** A seal in the request to join needs a new format, and the others would serve the revoked token until that request came. A controller that waited for every answer would stop for a node that died just after the election.

**Cost.** The first election after a stop of all can be a second later, if a question to the last node was lost while that was down.

**Test.** `IssuedTokensTest.oneBrokenSealIsEnoughInAnyOrderOfStart`. All six orders with the seal last failed before.

**What the fix broke.** It also held up the first election of a new cluster, which has no seal to miss. That changed every simulated history, and two cases of `OverloadTest` no longer degraded their tolerant task, as they require. A cluster in which no directory has joined now does not wait, and both pass unchanged. They sit close to that edge, and I did not trace which part of the history tips them.
