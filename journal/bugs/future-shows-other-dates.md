# The detail of a `future` showed other rows' dates

**Found by** an independent test of the Kafka sink: 1 of 12 dead letters showed a range of dates that did not hold its own.

**Cause.** Neighbouring `future` rows shared one detail with their range of dates. `Verdicts.Builder` then joined runs from different partitions, and kept the first one's detail.
The sink and MQTT merge many senders' rows into one batch, so a row got a stranger's date.

**Fix.** Rows share a detail only if they have the same time, and runs are joined only if their details are equal. Past 10,000 dates in a batch the detail has none, which bounds a reply.
An HTTP reply still lists neighbouring `future` rows of its own request as one rejection, with the date of the first.

**Cost.** Up to 1 MB of details for a batch of misdated rows.

**Test.** `ChangingTermsTest.aFutureRowShowsItsOwnDateOrNone` and `VerdictsTest`.
