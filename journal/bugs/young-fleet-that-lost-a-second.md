# A small outage was not held in a fleet's first minute

**Found by** the audit of graphs, with seed 11. Four of 48 homes fell silent, and the first 11 s of their backlog were refused.

It was nearly missed. The loop that ran ten audits printed the exit code of `date`, so all seemed to pass.

**Cause.** A pause had cost a third of the homes two readings, so their keys now skipped. Such a key needed a minute before it counted as keeping a rhythm, and the fleet was 50 s old. A fleet without rhythms needs five silent homes, or an unusual count, and those lost readings had made 132 of 144 usual. The hold began in the very second that the fleet turned 60.

A split 4 s before the silence was the first suspect, and had nothing to do with it.

**Fix.** There were two ages at which a rhythm could not be luck: a minute here, and elsewhere the lesser of a minute and 15 times the longest gap. Both are now the second. All 22 rows of `HoldTrials 1` are unchanged, though their outages begin after the first minute.

**What is left.** After a loss of one second, such an outage is still missed in a fleet's first 30 s. After two it is 45 s, and after more a minute. Until then the log is that of keys which report on change, and [trusting those](../decisions/keys-that-owe.md) held healthy fleets 15% of the time. The audit does not excuse this case, so some of its seeds can fail on it.

**Test.** `RandomSilencesTest.aSmallSilenceInAYoungFleetThatHasLostAFewSeconds` failed. Its case of four seconds is marked.
