# A stall of half a second made results 2 to 20 s late

## The problem

At 4 million plugs of `wild`, the worst delay through faults was either under 200 ms or [2 to 20 s](../measurements/uneven-fleets-measured.md), with little between. Four of six runs had a kill that cost 1.8 to 2.1 s, in both builds. That is the length of a notice.

[Notices](held-up-readings.md) name the seconds of a batch that has waited 0.5 s, and each keeps them open for 2 s. The design said: "a sender that is under 3 s behind delays nothing". That holds only for a tidy fleet, whose batches have the newest second alone. On `wild`, stragglers and resends put every open second into almost every batch. So:

1. Any stall of 0.5 s names the second that is about to be due, and holds it for 2 s.
2. The next notice finds it due, and holds it for the lateness, 5 s.
3. A writer that is still catching up keeps being offered stragglers of that second, for 20 s. Each renews the notice, though it would have been `late` on a healthy cluster.

**The wrong guess** was that [stragglers restart the wait of a short second](cold-starts.md). They do, and the promise about outages requires it. But these seconds were never short.

## The rule

A notice now belongs to one spell of one writer, which says how far it has got. A second is let go once every reading that the writer was offered up to 0.5 s before the second was due has its verdict. So a stall of D costs D - 0.5 s, where it cost 2 s or more. Readings offered in that last half second had no notice before either, unless an older one happened to be stuck.

Four things keep the backlogs that were saved before:

- **A program that waits for a verdict** offers its backlog late, though the writer never made it wait for room. So if one of its threads has offered nothing for 0.4 s while a send was unanswered, the writer claims no progress for the rest of that spell.
- **One that limits its sends in flight** may never be silent, and still fall behind. So the writer has got no further than the newest reading that it has been offered, leaving out those from the future.
- **Such a program has yet to name its later seconds.** A second that is let go therefore passes what is left of its wait to the next.
- **A second that was short** takes a backlog that is offered long after it was due. It ignores the writer's progress, and goes by the notices as before.

**The first version lost backlogs.** It went by the newest second alone. A tester paused two of three nodes for 7 s, six times, under a small gateway that waits for each verdict. Of its 435 readings, the client of 0.3.1 lost none in any case. The new one lost 25 after one row from the year 2100, 5 beside a device that was 9 s ahead, 12 beside a second thread that sent live, and 127 with a lateness of 0.5 s. Hence the rule about silent threads, and a margin of at most a tenth of the lateness.

What still cannot be seen is one thread that serves two sources, and holds one back until it has its verdicts. That source's late offers look like stragglers. [Most of that](three-refusals.md#one-thread-two-sources) has since been covered.

A lost word of progress costs only the old wait. A node's own notices carry the spell of their batch, so that the writer's word ends them too. Since notices of different writers no longer merge, a node sends all that it has for a peer in one call.

| option | why not |
| --- | --- |
| A node withdraws its notice when the batch is answered | The sender's next batch is waiting behind that one, and only the sender knows. |
| Name only the seconds that make up most of a batch | It refuses the on-time stragglers, which [were once lost so](a-sender-that-is-held-back.md). |
| A shorter notice | It has to outlast a sender's back-off, and the renewals would remain. |
| Close nothing while a writer is behind, whatever it names | A tidy fleet would then pay for every stall, where it now pays nothing. |
| `senders: declared` | A gateway cannot declare a second while its stragglers may come, which is 20 s. |

Senders over HTTP and MQTT, and the Java client of 0.3.1, say nothing of their progress. They keep the old waits.

## Measured

**Its own gain** was timed only on a small fleet, whose stragglers are too few to be in every batch. With 40,000 plugs, two of three nodes were paused for 1 s, four times. The builds ran side by side on a very busy machine, and the new one also had that hour's other changes.

| | worst delay, ms | wrong, or refused on time |
| --- | --- | --- |
| before | 2,030; 1,917; **6,562** | 0 |
| first version | 2,116; 1,634; 1,915 | 0 |

At 8 million plugs, [the spells of 20 s with no fault were gone](../measurements/where-the-time-goes.md#through-events), in one run of the first version.

**With all that had landed by `a964420a`**, against 0.3.1, alternately on a quiet machine, trained, with three two-core nodes:

```sh
surety bench faults --profile wild --plugs 4000000 --window 60 --fill 0 --settle 30 --faults 6 --node-cores 2 --check-homes 100 --seed 640217
```

| | 0.3.1 | new |
| --- | --- | --- |
| worst delay, ms | cut off; cut off; 2,309 | 333; 569; **3,316** |
| after a pause; a kill; a rejoin | | 199, 234; 333, 569; 240, 305 |
| median | | 106, 99 |
| servers, cores | | 3.09, 3.00 |
| servers; the sender, ns a reading | | 1,218, 1,182; 424, 391 |

My limit of 205 s a run was too short. It cut off all three of 0.3.1's runs and the new build's third, so their answers are unchecked and there is no ratio. The third figures are from the lines that they had printed. In that last run the host took 135 s of CPU, against under 2 s in the others. The two whole runs had no wrong answer, and refused no on-time reading. Two of 0.3.1's were still waiting for their last verdicts.
