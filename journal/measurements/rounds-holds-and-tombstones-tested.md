# A test of MQTT's rounds, silent homes and tombstones

Three real nodes shared two cores. What clients sent and got back was checked against a brute force. These are single runs, with small loads.

| what | outcome |
| --- | --- |
| 2,000 devices, or 800 with TLS, at every QoS, with late, future and invalid rows. Mappings changed and partitions split in pauses and kills. | Each acknowledged row counted once or was refused, by a mapping that was current. Answers kept their order. |
| The controller killed just after a close, and all nodes just after a result | No result was revised. A node left alone fell silent in 1.5 s. |
| 12,000 random messages, here and at `53330b7e` | The same, but for 78 in which a number such as `1.500` is now refused on purpose. |
| Paho, `mosquitto_pub`, clients that do not read or leave at once, and a stream re-created while a node was paused | Nothing lost or misread. |
| The audit, with cuts, hung disks and power losses | 11 faults, and no failed check. |
| `keys: silent`: nine tasks, of which four read tasks, through kills, splits and changes of `outage` | Every row and label was true, also with `rows=changes` and `key`. One backlog was refused, as below. |
| Pipes that pause in mid-row or break | No row was cut or misread. |
| A killed cluster of the last release, opened and split | The 44 results that were sampled were exact. |

## Mended

**A tombstone deleted another row.** Connect's `JsonConverter` puts a schema's default for a null in a key, too. The sink now looks in the key's own JSON, and writes a dead letter. It cannot look in a binary key.

**Readings at QoS 0 were dropped after a pause.** For 2 s a node sends back rows that were past `ahead` when its pause began, since another node may have called them `future`.
Nobody sends QoS 0 again, so about 360 punctual readings were neither saved nor kept, also before rounds. Each retry at QoS 0 now has a new arrival, and the same run dropped none.

## A silence just before a fence

Two partitions split at one fence. Twelve keys of 132 fell silent two seconds before it: four at one parent, and eight at the other.
A gap that reaches the fence is owed only once the heirs have been asked. A parent does that for its own inquiry, but not in `Rolls.answer`.
So the first counted 4 of 124, which is not short, and closed. Its child then took the home to have left, and all 31 seconds of its backlog were `late`, in both runs. With `keys: all` three were.

Counting every such gap as owed would hold a fleet with uneven gaps for all of `outage.lateness`. So a parent now asks its heirs before it answers, as it does for itself, and gives them half of the asker's patience.
A gap that no heir ends in that time counts as owed, until the next review.

`SilenceAtTwoFencesTest` fails without that. Its first form passed even so, because a fleet with perfectly even counts is held by its count alone. On real nodes the same two runs then saved that home's whole backlog.
They still refused stragglers, and under `keys: silent` a gap of four seconds, which the rule tolerates. Only the fix's author has tried it.

**By the rule, and still a surprise.** A silent home that sends its backlog interleaved can leave a gap of one second just as that is due. It does not owe so short a gap, so that reading is `late`, while older ones are saved.
