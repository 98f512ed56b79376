# Noticing a lost call

## The problem

An audit run failed `majority_carries_on`: for 13 s no HTTP send got its verdicts, although two nodes were in touch, every partition had a
leader, and results flowed. It began in a spell of 30% packet loss, and outlasted that by nine seconds.

A connection that breaks loses what was in it. A call failed early only if its node fell silent, but ingest has a connection of its own, which can
break and return while pings go on. The call then waited out its 10 s. Small requests are merged, one batch at a time for each partition, so one lost message
held up every request at that node that had a row for the partition. I inferred this from the timing and the code, and a test then reproduced the wait.

The simulation loses messages all the time, but it allows 40 s for recovery, and it does not run the server's merging.

## Options

| option | why not |
| --- | --- |
| A timeout of 2 s for ingest | It cannot tell a lost call from a slow disk. Under overload every batch would be sent again, which adds to the load. |
| Fail a connection's calls when it breaks | Replies travel on a connection that the other node opened, so each end knows only half. |
| Several batches in flight for each partition | Only the lost batch's senders would wait, but still for 10 s, and log entries would multiply. |

## The choice

After 1.2 s the caller asks whether the other node is still at work on the call, and fails it if not. The question follows the request on its connection,
and the answer follows the reply, so neither can overtake a large message. A slow call goes on waiting. Were the answer ever wrong, it would only
say "send again". Calls that wait for the next slide end within about a second, so a healthy cluster seldom asks.

## A call that is not lost, but stuck

A later run (seed 31002) failed the same check under a hung disk. The node gave up the lead at once, but a batch was on a worker that was stuck on the
disk, and only that worker could fail it. The node truthfully said that it was still at work, so the merged requests behind it waited until the disk woke.
Now the main loop looks at each waiting call twice a second, and fails it if the replica no longer leads.
