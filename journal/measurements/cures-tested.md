# The cures of 0.4.0, tested on real processes

Someone who wrote none of them listed their promises, and ran three nodes with senders that recorded every verdict. Each count in a result was compared with that record.

| promise | tried | outcome |
| --- | --- | --- |
| Replaced keys delay nothing. | 100 of 1,000 plugs, in the same second and 2 s either way, with the controller killed 3 s later | Exact, and at most 5.1 s after the window's end. |
| An outage keeps its backlog. | 100 plugs away for 22 s, beside 11 patterns of new keys, on 0.3.1 too | **0.3.1 saved all 11, and the new rule 6.** |
| No reading past a sender's progress is late. | With and without `senders: declared` and `keys: silent`, through a kill and a pause of the controller, a split and a stop of all | None was. Senders that kept up were delayed only by the stop. |
| An upgrade keeps everything. | A table, a join, its reader and MQTT sessions with a message in flight; one node upgraded alone; the backup restored; 0.3.1's client and command line | All held. The lone node exited with its directory unchanged. |
| A stop leaves a doubt unless it is filled. | 13 streams: filled, run out, partly filled, given up, sparse, young and declared | Every refusal had a doubt, and readers had it too. **Its time was wrong.** |

## Finds

**55 new keys hid an outage of 100.** New keys had only to be over half as many as those that stopped. The other 45 were then too few to be held for, so 1,700 readings were `late`. So they were with 70 new keys, and in a fleet that began to grow by 12 keys a second.

| new keys needed | effect |
| --- | --- |
| over half | The losses above. |
| **four fifths** | Chosen. Fewer are held, as in 0.3.1, which costs time and no reading. |
| all | Not tried. The leavers and newcomers of a large partition [differ by chance](../decisions/replaced-keys.md). |

Growth that brings 80 keys within 5 s of the outage still hides it. Until the second is due, that is the log of a replacement.

**A stop of 25 s was labelled as one of 1 s.** Its end is found by a survey, and the results that had waited were decided before the first. They named a time that their windows did not even overlap. While the end is unknown, a label now reaches as far as if the stop ended then.

**Open: declared progress hides a return to old disks.** A stop leaves no doubt if its held seconds close before their deadline. Under `senders: declared` they close on the sender's word, which covers readings that the lost disks had acknowledged. The results are empty, `exact` and unlabelled, unless a directory has `seal.broken`. Doubting every stop of such a stream would also label each one that was filled. `DoubtsTest` has the case.

**The manual promised too much.** `surety confirm` does not end a doubt in a task that reads results which already have it. Deleting a sender closes a stop's seconds with no doubt. It now says both.

## A short second that closed, found by a seed

Seed 134 of `--silent` refuses a backlog in a stream's eleventh second, with no fault, and did so in 0.3.1 too. That second has 103 of about 126 readings, and is first judged short, since 121 of 133 keys keep a rhythm. Partitions that lack nothing then close it, and answer later roll calls with their newer census: 122 of 136, which is under nine in ten. No rhythm is proven yet, so the second closes.

Each replica now remembers the census from before every closed second that another partition may ask about, and the leader answers with that. A leader's memory alone would not outlast an election. The rule is unchanged. `YoungFleetTest` builds the case from two partitions, and failed without the mend.
