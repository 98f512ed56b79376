# Two damaged logs lost readings, with no label

**Found by** a tester, who paused one node of three, stopped the other two, and flipped one bit in the middle of each one's log.

**How it showed.** 2,500 of 4,000 acknowledged readings were gone. Results were `exact`, and the status was healthy.

**Cause.** Start-up read a segment up to its first bad frame, and took the rest for a torn tail. The guard then believed a damaged log's end like any other's, so the two vouched for each other. Damage that left a gap was only logged.

**Fix.** Eight later frames prove damage, since no more writes overlap. If the first frame is the bad one, the stamp is taken from a later one. A damaged replica is blank to the guard, so two of them wait. The lost part may have held any group, so all of the node's count.
The segment stays until all groups have caught up, so a restart does not forget it. A note then says so: otherwise two repairs, months apart, could stop the next start of all nodes. The file is kept in `raft/damaged/`.

**What was not used.** "A later segment follows" proves nothing by itself, since every run begins a new segment after a torn tail. A group whose entries no longer chain is the evidence there. Piecing the log together from the frames past two different holes would have saved these readings, but needs replicas to exchange entries that they cannot place.

**What is left.** Damage in the last eight writes looks like a loss of power among overlapping ones. A frame that named the last durable write would narrow that to one, and is a new format. With all replicas damaged the way out is a salvage.

**Cost.** Two nodes that are damaged at once need an operator, even if the third has everything. A lone node refuses to start. No message changes: the answer to a probe already had the flag.

**Tests.** `OldDiskTest.twoDamagedLogsDoNotElectAStaleThird` ("replicas disagree" before), and the two after it. `WriteAheadLogTest` checks that 300 losses of power among overlapping writes are never taken for damage.
`RandomLossesTest` draws such damage in whole clusters, and follows the manual from there. Without the fix, its four seeds with two damaged nodes give wrong results with no label.

**Still open under a manual clock.** A tester followed the manual after the fix. An open second then had 1,100 of its 4,000 readings, as `exact` with no gap, since a removal labels only a manual clock's closed seconds. The reply to `remove` does not speak of damage either. A doubt over the open seconds, until `surety confirm`, might mend it. It was not tried, and has no test.
