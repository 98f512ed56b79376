# A split took one text key for another

**Found by** an independent reading of the code for short digests. It was not shown on real processes.

**Cause.** When a key's gap reaches a split's fence, the parent asks the children for its next reading, by a fingerprint. Texts entered that by their routing hash, of 32 bits. Among 100,000 names two usually share one, such as `meter-1463` and `meter-111150`, and those two are always in the same partition. If one reported, the other's silence was not owed, so under `keys: silent` its backlog could be refused.

**Fix.** Texts enter by their digest of 64 bits. Fingerprints are only sent between nodes, and never stored.

**The same mistake elsewhere.** Silent homes, and a table's choice between `duplicate` and `conflict`, go by that digest of 64 bits already. By chance, two of a partition's four million keys share one in about one partition of two million. It is not proof against a sender who looks for a pair, but that sender's token can write any key anyway.

**Test.** `SightingsTest` failed before the fix.
