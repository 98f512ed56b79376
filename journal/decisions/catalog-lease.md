# Acting only on a catalog that is current

## The problem

A node saved and served while it was in touch with a majority of nodes, whether or not it still heard from the control group. A change was answered after
a second's wait for whichever nodes could be reached. On `7152a46`, with `CatalogChangeTest`:

| cut | what happened |
| --- | --- |
| two nodes of five from the control nodes, 350 ms before a stream is deleted | The deletion was answered. Then 24 of 40 readings were acknowledged for the deleted stream. |
| the controller and one more control node from the other three | The two committed a deletion and answered it. The three went on with the old stream. |
| the same, with `max_rate` going from 5,000 to 20 | After the heal the controller halted: `no bound for 2203 present and -230 missing`. |
| one node of seven from the control nodes | It never heard that a stream had been created again, and gave out the old route. |
| the controller's first reply lost | `apply` answered `unchanged` for the change that it had made. |

`NOTICE_SLIDES = 3` was meant to cover "the time for which a leader that has not heard of a change can go on saving". There was no such time.

## Options

Only the last was built. The others fell on paper, so they have no numbers.

| option | why not |
| --- | --- |
| A lease from the controller | It must outlast an election, and a change must wait it out. However long it is, losing two control nodes would then stop saving, and readings would turn late. Without it that costs only results, which catch up. |
| Terms that are final through a named slide, as value-range boundaries are | The same: ingest stops when commits do. It also says nothing about a deletion under a manual clock, where no slide passes. |
| Answer only when every node has confirmed | One dead node would block all changes. |
| **The catalog's version rides on the majority lease** | Chosen. |

Every node already hears from a majority each 1.2 s, directly or by hearsay. Each answer to a ping now carries the newest catalog version that its sender has heard of,
so hearing of a node at some time means knowing all that it knew then. Once the nodes that have a change meet every majority, and one lease has passed,
a node has either no lease or the news. There are no new messages, and an answer to a ping grows by about four bytes.

Three things were needed beyond that sentence. Each is a variant in `models/catalog-lease.pml` that fails without it.

- **A restarted node has forgotten what it confirmed**, and its disk may be an old copy. It must answer pings, or no controller could be elected for it to join. So it counts for
  the majority lease, but for the catalog's only once it has joined. Hearsay carries one more bit for each member, which is nearly always no bytes.
- **A node that missed a change may have missed joins too**, and so counts a majority of a shorter list. Members keep their order, so the announcer checks every prefix, from the
  shortest that any node may still hold. The survey raises that length. Treating a join as a catalog change would have been simpler, but would hold verdicts back at every join.
- **A node passes on what it has heard**, and not only what it holds.

The check is made where a verdict leaves the gateway, and not at the partition. Saving into a deleted stream harms nobody unless it is acknowledged. So no close waits for the lease,
and the cost is a few volatile reads for each batch.

## A lease is not enough for `max_rate`

A minority can commit a change that is never answered. The majority rightly goes on by the old limit, and after the heal the catalog says that those slides had the new one.

| option | why not |
| --- | --- |
| Commit a hold on the slides from F, wait out the lease, then commit the limit | If the control group fails between the two, ingest stops. And that no stale leader has reached F still rests on its clock. |
| **Each partition commits the limit, and reports the newest slide that it has used** | Chosen. Nothing waits, and no clock is involved. |

The controller records the slide past all those reports, and the reply names it. Until then bounds use the higher limit. A loan counts as use of a slide: `LOANS_ARE_NOT_REPORTED` shows why.
The price is that after a fault there are slides, before the named one, in which some partitions have the old limit and some the new. The simulation's check was widened to allow that,
and a directed test holds the exact slide when nothing fails.

`lateness`, `ahead`, `remember` and `outage` can change the same way. `StreamEntry.changes()` counts the entries of `rateLimits`. Make those entries hold all the terms, and `Adoptions` and the
reply need no change. A partition must then begin the new terms no earlier than its own first unused slide, so that no closed second reopens.

A contract had a smaller hole of the same kind. Its first slide is chosen when the change is drafted, but results went on being decided while the commit was prepared. With the controller's loop held for 2.9 s,
the first two results under an exact contract were approximate. The roots now decide nothing between the draft and the commit of a changed definition.

## Copies of a request

A gateway repeats a call whose reply is lost, so each request has a random id, and the map keeps the last 64 outcomes. A request also names a version from before it was made. If a receipt newer
than that has been dropped, it gets 503 and is not taken for a new one. So the limit of 64 can cost a retry, but not a wrong answer.

At first only successes had receipts, since a refusal changes nothing. That was wrong. A deletion is refused because a task reads the stream, the user deletes the task, and then the first copy arrives over a healed link:
the test lost the stream. A refusal is now committed before it is answered.

## Learning through another node

A node that knows that it is behind must be able to catch up. Answers to pings also carry the version of the sender's whole state. If the tree has not brought that version 150 ms later, the node asks that neighbour.
A call to a leader goes through a third node when most replicas are silent, or when some are and it has failed for 600 ms. An earlier detour could wait 300 ms at a node that has yet to notice
the same dead leader, and so slow an ordinary failover.

- The first detour let the go-between choose among all replicas. It chose the caller itself, whose replica had no leader. It is now given only those that the caller cannot reach.
- One cut link was known to make a node answer most sends with 503. My first test sent new readings, and passed on the old code. Resends showed a cause: the node tried its own leaderless replica first, every time.
  So every batch counted as sent twice, and any with a duplicate was turned into a 503. It now remembers which replica passed the last request on.

## Checks

| model | states | result |
| --- | --- | --- |
| the lease, of 2 ticks | 42,819,800, in 344 s | holds |
| the lease, of 1 tick, as CI runs it | 4,204,664 | holds; 7 weakened variants fail |
| `max_rate`, 2 slides | 480,708 | holds; 3 weakened variants fail |

The first attempts ran out of memory: the lease by breadth-first search, keeping confirmations after they had ceased to matter, and `max_rate` with three slides.

The random scenarios now delete a second stream and its task just after cuts, and try every node as soon as that is answered. Of 200 seeds, 28 fail on `7152a46`, and 21 with only the wait for the lease taken out.
They did **not** notice, in 200 seeds, when the partitions' reports were ignored. That needs five nodes, a commit by a minority, and a cut of over six seconds. `aRateThatAMinorityLoweredBreaksNoBound` does notice.

## Cost

Changing `max_rate` over HTTP, on five local nodes just after their start. The machine was busy, and these are single calls, so only the last row says much.

| | `7152a46` | with the lease |
| --- | --- | --- |
| all nodes up | 0.10 to 0.15 s (3 calls) | 0.19 to 0.35 s (5 calls), with one more commit |
| one node dead | 0.09 s (2 calls) | 1.6 s (2 calls) |
