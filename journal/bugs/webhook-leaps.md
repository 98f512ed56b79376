# Webhooks and sources crawled through empty and failed results (B83)

An independent test of the connectors loaded history from 2012 and went live. The webhook was 468 million empty results behind, at 49,000 a second. A source by row needed an hour for 30 days. And 600 failed results took so long that the alert after them expired.

**Cause.** Both read every idle second. A failed result ends a subscription, so each cost a new one, and a sleep of 250 ms.

| option for webhooks | verdict |
| --- | --- |
| `empty=skip` | It also skips results whose globals or label changed, which a receiver is promised. |
| Probe ahead in doubling steps | A good result between two failures would be missed. |
| **Let the node's reader leap** | It knows the first slide at which anything can differ. It sends an idle run's first and last results, so the cursor still moves. |

After a failure, the sender asks the reader to pass those that follow, in one view. The newest is never passed, or the cursor would stand still and a new sender would report results as missed.
A first draft summed the changes over a leap. There are none to sum, and webhooks of one task would no longer have shared their lines.

The source comes by HTTP and has no use for globals. After 100 results that leave its topic empty, it finds the run's end with `empty=skip`.

At first the source still opened a subscription for each failed result, since HTTP had no way to ask for a leap. On three overloaded cores, 600 took 37 s. That outruns a wall clock, but under a manual one the source can fall past `retain`, and then fails aloud. A source by row now asks for the webhooks' leap with `after_failure=true` (`ByRowTest.aLongRunOfFailedResultsIsPassedInAStep`, `HttpTest.aSubscriberMayAskToLeapFailures`). A node of 0.3.0 refuses that parameter, so nodes are upgraded before plugins.

**Left.** A source of whole results owes each failed result a record with its own cause, so it still takes them one at a time.

**Tests.** `SkippedResultsTest.idleYearsAreLeaptWithNoChangeMissed` and `aRunOfFailuresIsLeaptButNotTheNext`, `SendersTest.runsOfLikeResultsAreLeaptAndNotMissed`, `ByRowTest.aLongRunOfEmptyResultsIsPassedInAStep`.

## Slow receivers (J15)

A receiver that is slower than the slide, or away for longer than `retain`, still misses results, and is told which. Holding them for it would let one dead receiver fill the disks. Requests side by side would lose the order, and batches would change what 0.3.0's receivers parse. None was built.
