# Three things that stopped the Kafka sink

**Found by** independent tests of the sink. Nothing restarts a failed task, so each turned every later reading late.

| how it showed | cause | fix |
| --- | --- | --- |
| A record with the offset `+530` failed the task, again at each restart. | The time parser threw, and the sink caught only the errors that it expected. | The parser is mended. Any other defect in reading a record now makes that record a dead letter. |
| The task failed if its stream's manual clock was not yet set. | The client takes `conflict` as final. | The sink sends again every half second. Until its first verdicts it has one batch out at a time, or a later record could win an identity. |
| A restarted sink took nothing while any task was stopped for heap. | It learnt a node's address from a status of 200, which means "the next node may be restarted". | It takes the address of every node that answers. |

**Cost.** Connecting waits for each silent node in turn.

**Tests.** `aRecordThatBreaksTheReaderCostsNoOther` and `recordsWaitInOrderForAManualClockToBeSet` in `BacklogTest`, and `SinkTaskTest`. Each failed before.
