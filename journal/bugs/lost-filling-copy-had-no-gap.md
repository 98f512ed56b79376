# Readings that were lost with a filling copy had no gap

**Found by** reading, and then shown by a tester. A partition was on A, B and L. N had L's vote while it filled, B was paused, and A and N acknowledged readings. A was destroyed and removed, and N returned empty.

**How it showed.** A second's readings were missing from an `exact` result with no `gap`.

**Cause.** `Mending.losesMajority` counted the replicas that were left. L had been voted out, and still counted as a holder.

**Fix.** It also counts the hosts that are lost, and takes each to have voted. A recovering group is listed once for each replica that it has lost, which 0.4.0 reads as before. A removal counts two of a swap's four voters as a majority too, since the swap may have ended after the furthest surviving log.

**What was not built.** The first plan was to store the voters that the removal finds in the logs. But the furthest log that answers may be L's, which never heard of N. So those are no fact either, and the count would still have needed the hosts.

**Cost.** A needless gap if a host that never voted restarts in the seconds for which a group recovers from a removal.

**Test.** `FillingVoterTest.whatIsLostWithItAndTheLeaderHasAGap`, which failed before.

**On real nodes, the fix is not confirmed.** Three runs of the tester's script on a crowded machine gave no verdict. One never seated N, and two had no result, as one of the tester's had. The second was traced: tasks had counted seconds that B lacked, and `LostSlides` gives those up only once every replica has answered, L included. The status says to start it. That wait is safe, but lasts until L is started or removed.
