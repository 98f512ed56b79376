# A second outage was not held (B59)

**Found by** an independent test of recovery. Some 25 s after other homes' power cuts, steady homes lost up to 616 of 1,440 readings.

**Cause.** Unless nine keys in ten keep a rhythm, owing keys counted only if the count was under the least of 90 s. An earlier outage breaks rhythms, and is that least.

**Fix.** Keys whose rhythms cannot be luck count by themselves: 15 like gaps or a minute of them, never more than two readings left out. They must lack more than `below` allows by three deviations, which is 12% of 400 keys.
So a small second outage of a small fleet can still be missed.

**Tried.** Two deviations held the healthy fleets "noisy" and "homes" of `OutageTest`. Three still held "homes", whose keys skip together for up to 6 s, and changed `outageThatIsAddedGoesByAFleetThatHasJustShrunk`. Hence the bound on skips.

**Test.** `RandomSilencesTest.aSilenceAfterOthersThatBroughtNoBacklog`: 13 of 16 seeds fail on 0.3.0.
