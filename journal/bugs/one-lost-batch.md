# One lost batch stops exact results

**Found by** an independent test that checked a record of clients' requests. A tenth of 300 plugs left out one reading and went on. No exact result came until `outage.lateness` had passed. 0.3.0 does the same.

**Cause.** No key owes such a second, but its count is far under `below`, and that holds it. The manual's rule said that counts matter only where keys have no rhythm. Its opening sentence, and the code, said otherwise. [An earlier entry](../decisions/keys-that-owe.md#what-is-impossible) was wrong to say that such a second waits only one more lateness.

**Not fixed.** Two histories are the same until the deadline. In one a gateway dropped the batch. In the other it is still retrying that batch, or sends its backlog after its live readings. Closing the second once its keys are back would refuse the batch for good, while waiting can be ended by hand. So the hold stays, and the manual now says so.

**Tests.** The two histories are `OwedSecondsTest.oneBatchThatLiveReadingsOvertookIsSaved` and `oneThatIsLostStopsNoResults`. The second is marked.
