# The last devices of a lost node (J1)

**Found by** the measurements of [the rule for crowds](latecomers.md): under 32 stragglers, or any that began to arrive after their second was due, were `late`.

**Cause.** The loss of a node was inferred from the devices that came back, though every node knows of it.

**Fix.** The MQTT port reports each connection's first reading, so a node knows which streams have devices. When it loses a peer, it has their partitions expect latecomers for the seconds around that, for 12 s. As for a crowd, such a second waits only while more keys owe it than usual.

Doing so for every stream was simpler, but would let one departed plug delay a fleet that has no MQTT at each fault.

**Cost.** If a device never returns, or keys keep no rhythm, results wait until 12 s after a node's loss.

**Left.** A device that takes longer, with no crowd, is late. So are those of a stream whose devices were all on the lost node. The notice is not logged.

**Test.** `LatecomersTest.aLoneStragglerIsAwaitedIfANodeWasLost` failed for a kill and for a pause.
