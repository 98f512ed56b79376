# The last devices of a lost node (J1)

**Found by** the measurements of [the rule for crowds](../decisions/latecomers.md): under 32 stragglers, or any that began to arrive after their second was due, were `late`.

**Cause.** The loss of a node was inferred from the devices that came back, though every node knows of it.

**Fix.** The MQTT port reports each connection's first reading, so a node knows which streams have devices. When it loses a peer, it has their partitions expect latecomers for the seconds around that, for 12 s. As for a crowd, such a second waits only while more keys owe it than usual.

Doing so for every stream was simpler, but would let one departed plug delay a fleet that has no MQTT at each fault.

**Cost.** If a device never returns, or keys keep no rhythm, results wait until 12 s after a node's loss.

**Left.** A device that takes longer, with no crowd, is late. So are those of a stream whose devices were all on the lost node. The notice is not logged.

**Test.** `LatecomersTest.aLoneStragglerIsAwaitedIfANodeWasLost` failed for a kill and for a pause.

## It was undone

An independent test stopped a node that had no devices, cleanly. A stream whose keys keep no rhythm stalled: ten results passed a 7 s ceiling, the slowest at 16 s, with no fallback and a false cause. In a steady fleet, one home that was switched off did it. Every rolling restart would have paid that.
The test also found that a connection was awaited only in the first stream that it wrote to.

The fix still guessed, since the survivors do not know whose devices the lost node had. A cure needs each node to declare that beforehand, and such waits to close early under `keys: silent`. That was not tried. The code is in `3b4c92a0`.

`LatecomersTest.aLostNodeDelaysNoResultThoughAHomeIsSwitchedOff` failed with it, by 8.3 s. The test above is marked, so J1 is open again.

## Declaring the streams was not enough

In `143ce025`, each node tells its peers which streams it has devices of, and only those streams wait when it is lost. It was tried in the simulation only.

| the lost node had | outcome |
| --- | --- |
| a straggler that returns after 9 s | Nothing is refused, after a kill or a pause. |
| no devices, and a home is switched off | No result waits. |
| some devices, and a home is switched off | Eight results wait, the slowest for 8.0 s. |

In a fleet over MQTT every node has devices, so the last row is the stall that had the first fix undone. It was not kept.

The sessions cannot supply a finer fact: devices with their own times usually have none, and a session names no keys. Each node would have to declare its keys, and a partition wait only while one of those owes. That was not built. It would still wait for a device of that node which is switched off at that moment, since that looks like a straggler until one returns.
