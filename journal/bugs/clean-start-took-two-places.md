# A clean start with a token took two of the map's places

**Found by** a review of [the control group's standing in](sessions-that-did-not-end.md#the-control-group-stands-in).

**How it showed.** The manual lets 4,096 clean clients connect while their sessions have no majority. A secured cluster held the starts of half as many.

**Cause.** A client with a token ends two sessions: its own, and the one that 0.3.0 named after its id and token. The bound counted starts.

**Fix.** It counts devices. Both starts carry the same digest of id and token, so no format changed. A device whose first start is held always has room for its second.

**Cost.** In such an outage the map of a secured cluster can carry 8,192 starts.

**Test.** `SessionGroupsTest.itHoldsAsManyOfClientsWithTokens` failed before.

On five secured nodes with two killed, 6,000 clean clients kept trying for 70 s. Only some had a session in a group that was down. Before, 5,136 were welcomed. Now all were, within 36 s, with the nodes and clients sharing three cores. These are single runs. Thirty of them had unreleased pulses, and each one's new, equal pulse counted after the nodes' return.

## The bound stays

None of these was built. It takes more lost nodes than the cluster is set to survive to meet the bound.

| option | why not |
| --- | --- |
| Raise it to a fleet's size | Every change of the map sends all starts to every node, which stores them, while the cluster is already in trouble. |
| Past it, end the group's era, or keep a Bloom filter | Either forgets the messages of persistent clients, whose resends would count twice. |
| Leave the starts with a group that is up, and note only that in the map | It could work. But the returning group could open no session until it had drained that other one, so persistent clients would depend on two groups. |

`aLargerFleetStartsCleanWhileItsGroupIsDown` is marked. `MqttSessionsTest.itIsNotWelcomedIfTheControlGroupIsDownToo` pins the case that has no safe welcome.
