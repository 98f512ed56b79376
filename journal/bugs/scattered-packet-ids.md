# Resends counted twice if packet ids had gaps

**Found by** an independent test of MQTT.

**How it showed.** Paho with 1,000 in flight sent arrival-time readings at QoS 2, each followed by a message at QoS 0. After one broken link and a move to another node, about 70 of 600 counted twice.

**Cause.** `FreedIds` kept 64 runs of ids, and past that took every id for freed, so the other node's memory was ignored. Paho spends an id on each QoS 0 message, so each PUBREL that opened the new connection was a run.

**Fix.** Ids that fit in no run go into a set of bits. One for every connection would take 480 MB for 60,000 devices, so a node's sets share 1/64 of its heap. The oldest gives way, since resends come at a connection's start.

**Cost.** That share of the heap, at 8 KiB for each such connection: about 2,000 of them for each GiB.

**Tests.** `MappedFaultsTest.soDoesOneThatFollowsTheReleaseOfManyScatteredIds`, and `FreedIdsTest` for the bound.
