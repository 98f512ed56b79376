# Many nodes joining at once

## The problem

Nodes must join with no ceiling missed. When 40 machines joined 10 under 2 million readings a second, one result took 1,776 ms, against the 1,000 that its ceiling allows.

## The wrong guess

I blamed cold JVMs. A move gives the newcomer the old replica's place, leadership included, about 4 s after its process starts, and all three replicas of a partition
can be replaced within 15 s. The plan was to keep newcomers from leading, and to rest each part between moves.

Doubling three one-core nodes at 200,000 readings a second showed nothing: the worst delay while they joined and took over was 125 ms. So I made it harsher. Nine nodes with
no AOT cache joined three, and shared three cores. That missed a ceiling, and the slow results did not line up with any move:

| delay | what happened in that second |
| --- | --- |
| 1,351 ms | The nine were admitted. The first move came 7 s later. |
| 956 ms | A split began, and [24 children all took their first step](partition-splits.md#pacing-by-spare-cpu). |
| 472 ms | Six moves began. |

The old nodes' logs had the cause: "cut off from the majority of nodes". A member counts towards the majority from the moment that it is admitted. It counts as heard only after
two answered pings, which takes a cold JVM a while. So three healthy nodes became a minority of twelve. Two of them gave up every group that they led, the control group too.

The simulation grew 10 nodes to 50 without a fault, because its nodes are never cold.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Take a newcomer as heard when it is admitted. | A node that is really cut off could serve past its 2 s on the word of members that it never reached. |
| Leave newcomers out of the majority until each node has heard of them. | Nodes would disagree for longer on what a majority is, which is the one thing that keeps two sides of a cut from both serving. |
| Admit one at a time. | Safe, but 1,000 nodes would take over half an hour at 2 s each. |
| Admit in waves that leave the rest a majority even if the whole wave is silent. | Chosen. Only the controller changes, and the rule for serving stays as it was. Three nodes reach 1,000 in nine waves. |

A wave is over once the controller has heard of its nodes and 2 s have passed, or after 15 s. One node may always join, or a cluster with a node down could not be repaired.
A new controller forgets the wave, but counts only the members that it hears of.

## What it gave

`ScalingTest` now stalls each of twelve joiners for 4 s as it is admitted. It fails without the waves. My first two versions passed either way: slow links did not
silence the joiners, and a stall of 2.5 s fitted within a ceiling.

On separate machines, 10 nodes then grew to 50 with a worst delay of 435 ms. That is one run, on a build that had also paced the split's start and shortened the way to the rows, so the
shares are unknown. Cold nodes still lead at once, since nothing showed that to matter.
