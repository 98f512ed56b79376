# After a kill, notices never went to the one good node

**Found by** a tester. With one of three nodes dead and the link to a second slow, on-time readings were `late`, though the third was a millisecond away.

**Cause.** A notice's second copy went to the node whose turn it was. Dead nodes had turns, and all lanes shared one counter. So with three lanes held up and three nodes, each lane got the same node every time.

**Fix.** The turn goes by time and partition, among the live nodes that do not get the notice anyway. With the [two sockets for notices](notices-behind-a-large-send.md), every live node of three hears each one.

**Test.** `NoticesTest.withOneNodeDeadAndOneSlowNoticesReachTheThird` fails in all six cases with the old turn and no such sockets. [On real nodes](../measurements/the-writers-scripts-again.md), the tester's script and its control pass.

**Cost.** Up to four copies of a notice, where there were two.
