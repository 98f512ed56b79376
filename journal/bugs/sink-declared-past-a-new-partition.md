# The Kafka sink declared past records that it could not yet see

**Found by** two testers. A topic gained a partition, and 2,880 of 6,200 readings that were written on time became `late`. An open transaction did the same to its own and later records, which had been listed as a limit.

**Cause.** A task asked only for the ends of its own partitions. A consumer hears of new ones every five minutes, and under `read_committed` a partition ends at its first open transaction.

**Fix.** With each mark, `Brokers` has the consumer refresh its metadata, and asks for the ends past open transactions. The task enrols every partition that it does not know to be enrolled, and declares nothing until that is answered. The new partition's own sender then holds the seconds, and the refresh starts the rebalance at once.

`listTopics` would have needed no private part of the consumer. But it lists the whole Kafka cluster, can wait half a second behind an idle fetch, and does not tell the group.

**Cost.** A metadata request a second for each task. At its start a task enrols all partitions, 64 at a time. An open transaction now delays results. Thousands of partitions were not tried.

**Tests.** `DeclarationsTest.nothingIsDeclaredUntilEveryPresentPartitionHasASender`, and `SinkIT.noSecondIsGivenUpForANewPartitionOrAnOpenTransaction`.
