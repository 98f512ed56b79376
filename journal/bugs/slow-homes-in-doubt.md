# Healthy slow homes were withheld (B77)

**Found by** an independent test of `keys: silent`: 1,883 of 2,000 homes counted as silent, where 200 were.

**Cause.** Uneven phases made a second seem to lack more than its owing keys explained. Every home without a reading in it then counted as silent, due or not, and had no backlog to be settled by.

**Fix.** Doubt reaches only keys that could have reported: those with no rhythm, and those whose gap has room for a reading.

**Test.** `RandomSilencesTest.silencesThatOverlap` lets no healthy home be withheld, at periods up to 10 s with uneven phases.
