# B7: `remove` named no loss, and readings were lost

**Found by** an independent test of recovery.

**How it showed.** With one node behind, one emptied and one removed, 196 of 1,000 acknowledged readings went. Neither the dry run nor the reply said so.

**Cause.** A voter counted as lost only if its directory had never joined. An emptied node joins in seconds, long before its replicas have logs. Besides, a request that was repeated after a lost reply had nothing left to name.

**Fix.** Each log speaks for itself. A voter with none is lost, and one whose guard still doubts its disk gets a sentence with an "if". The command asks for a dry run first, and prints its lines even if the removal is not confirmed. That costs one more round of questions.

At first a log that was not open yet was not doubted, so an old copy went unnamed while there was no controller. It is now. Tokens could not settle it: a copy from the node's present run has the same one, and looks just like a disk whose node was cut off. The cost is that a removal after a stop of all nodes prints such an "if" for each group that it touches. `RemovalBesideAStaleNodeTest.soItCanInOneCommand` demanded silence there, and now demands those lines and no certain loss.

**Test.** `RemovalNamesItsLossTest`. No test covers the repeated request.
