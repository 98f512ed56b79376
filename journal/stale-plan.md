# A plan was stored against another stream of the same name

**Found by** independent tests of the record and of contracts, each by itself.

**How it showed.** While one node compiled a task, which takes 1.5 s when it is cold, the stream was deleted and created again with other columns. All three calls got 200.
With the columns in another order, `SUM(load)` gave the sum of `volts`, labelled exact. With one column fewer, [every node halted](exceptions-in-a-task.md).
Two applies that raced could also leave an early contract on a stream with no `max_rate`.

**Cause.** A node compiled against the catalog that it had read, and the controller looked the stream up again by name. Nothing checked that the two agreed.
A plan names its columns by position.

**Fix.** An apply takes a [ticket](stale-delete.md) before it reads the catalog. The controller refuses it if a stream that it declares or reads, or one of its own tasks,
has changed since, or any task if it changes a stream. The node then compiles again. Comparing whole catalog versions would be simpler, but then two users
who add different tasks would keep undoing each other's work.

**Cost.** An apply that is overtaken is compiled again, up to 32 times, and then gets 503.

**Tests.** `TicketTest.aPlanForAnEarlierStreamIsRefused` and `anEarlyContractAndTheEndOfItsMaxRateCannotBothBeApplied`, which fail when the controller ignores the ticket.
