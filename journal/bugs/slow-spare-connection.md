# A slow spare connection ended a subscription that was up to date

**Found by** an independent test of the Java client and the Kafka source.

**How it showed.** With `connections(2)`, `retain: 10s` and a slow link to one node, `next` threw `gone` about results that the program had long had from the other.

**Cause.** Any connection's `gone` ended the subscription. And a connection counted every line as progress, so one that was behind never skipped ahead, even once it was the only one left.

**Fix.** A connection keeps its own position. If that is gone and the subscription is further on, it asks again from there. Lines that the program has had put off `overdue` only while the subscription advances.

**Cost.** None.

**Test.** `ResultReaderTest.resultsThatAnotherConnectionHasGivenMayBeGone` and `aConnectionThatIsBehindSkipsAheadOnceAResultIsOverdue`.
