# A stall of half a second made results 2 to 20 s late

## The problem

At 4 million plugs of `wild`, the worst delay through faults was either under 200 ms or [2 to 20 s](uneven-fleets-measured.md), with little between. Four of six runs had a kill that cost 1.8 to 2.1 s, in both builds. That is the length of a notice.

[Notices](held-up-readings.md) name the seconds of a batch that has waited 0.5 s, and each keeps them open for 2 s. The design said: "a sender that is under 3 s behind delays nothing". That holds only for a tidy fleet, whose batches have the newest second alone. On `wild`, stragglers and resends put every open second into almost every batch. So:

1. Any stall of 0.5 s names the second that is about to be due, and holds it for 2 s.
2. The next notice finds it due, and holds it for the lateness, 5 s.
3. A writer that is still catching up keeps being offered stragglers of that second, for 20 s. Each renews the notice, though it would have been `late` on a healthy cluster.

**The wrong guess** was that [stragglers restart the wait of a short second](cold-starts.md). They do, and the promise about outages requires it. But these seconds were never short.

## The rule

A notice now belongs to one spell of one writer, which says how far it has got. A second is let go once every reading that the writer was offered up to 0.5 s before the second was due has its verdict. So a stall of D costs D - 0.5 s, where it cost 2 s or more. Readings offered in that last half second had no notice before either, unless an older one happened to be stuck.

Three things keep every backlog that was saved before:

- **A program that waits for each verdict** offers its backlog late, though the writer never made it wait for room. So the writer has got no further than the newest second that it has been offered.
- **Such a program has yet to name its later seconds.** A second that is let go therefore passes what is left of its wait to the next.
- **A second that was short** takes a backlog that is offered long after it was due. It ignores the writer's progress, and goes by the notices as before.

A lost word of progress costs only the old wait. A node's own notices carry the spell of their batch, so that the writer's word ends them too. Since notices of different writers no longer merge, a node sends all that it has for a peer in one call.

| option | why not |
| --- | --- |
| A node withdraws its notice when the batch is answered | The sender's next batch is waiting behind that one, and only the sender knows. |
| Name only the seconds that make up most of a batch | It refuses the on-time stragglers, which [were once lost so](a-sender-that-is-held-back.md). |
| A shorter notice | It has to outlast a sender's back-off, and the renewals would remain. |
| Close nothing while a writer is behind, whatever it names | A tidy fleet would then pay for every stall, where it now pays nothing. |
| `senders: declared` | A gateway cannot declare a second while its stragglers may come, which is 20 s. |

Senders over HTTP and MQTT, and the Java client of 0.3.1, say nothing of their progress. They keep the old waits.
