# A changed webhook's old delivery came after its new one (B39)

An independent test of webhooks pointed 32 at another task. Four or five receivers that followed the manual kept a row of the old task.

**Cause.** The changed webhook began at another node while the old sender still ran, or beside a request that had been abandoned. Ids only differed, so a receiver could not tell which was newer.

**Fix.** A changed webhook stays with its node, and that waits for the answer to the last old request. That puts receivers written for 0.3.0 right unless a node is paused or a request times out. For those cases each delivery has a `generation`, which rises, and the manual's rule uses it. `cluster` is there because a restored cluster may have a lower one.

**Cost.** The first new delivery can wait up to 30 s for an old receiver that hangs.

**Test.** `SendersTest.aChangedWebhookWaitsForTheAnswerToItsLastOldDelivery`.
