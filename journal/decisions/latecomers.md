# The last devices to come back

## The problem

With 60,000 homes over MQTT, faults got on-time readings refused as `late`, [with TLS](mqtt-rounds.md#through-faults) and [without](../measurements/the-speed-work-measured.md#cost-and-the-fleet-over-mqtt), though the stream declares `outage`.

## Where the five seconds went

The benchmark's homes were made to note each step. These are the means for a sample of the messages that took over 3 s, in one run of `4112ade8` on a quiet host.

| ms until | plain | TLS and mapped JSON |
| --- | --- | --- |
| the home has the reading, from the start of its second | 429 | 975 |
| it tires of a silent node, or finds it gone | 1,009 | 434 |
| it tries a node, and the next when that is full | 838 | 953 |
| it tires of a node that has not welcomed it | 0 | 1,261 |
| the handshake is done | 6 | 2,095 |
| the CONNACK | 773 | 995 |
| the PUBACK | 792 | 1,315 |

- **A lost node's homes all go to one other.** Four nodes only just hold the fleet, and nothing moves a device back. So three are full, and the one with room is the one that failed last. After a kill it is also cold.
- **A cold node takes 500 to 1,500 TLS devices a second, and a warm one over 3,000.** Its compilers had 29% of its two cores, and warming the vector loops 11%. The MQTT loops had no hot spot.
- **With TLS the work was then done twice.** Thousands of handshakes began at once, so each later step waited seconds for its turn. 16,738 attempts timed out, and so did homes that were connected already.
- **The benchmark adds most of a second.** One thread serves 15,000 homes, and a home that is turned away waits for its next round. Real devices back off too, so that was left as it is.
- Neither the accept queues nor sessions showed. On a crowded host the homes' threads also fall seconds behind.

**Why no second was held.** One is held if 5% of it is missing when it is due. The refusals were a fraction of a percent. Often they were of the second in which the fault struck: a kill in its last 50 ms catches a few hundred homes, and that second closed while the next was held.

## The rule

A node counts the connections whose first reading is over half the lateness old, by second. Once one second has 32, each further one makes the partitions expect more, in that second and the two on either side. That lasts 2 s, plus the reading's age up to 10 s, as devices back off.
An expected second stays open while more keys owe it than owed the last ordinary one. Where keys keep no rhythm nobody can tell, and it stays open all that time.

| option | outcome |
| --- | --- |
| Hold just the second that a crowd brings, whatever it lacks (`a15c04a6`) | Built first. It refused 2,715 and 2,053 readings in two of five runs, at the fault's first second. And where the old code refused nothing within 0.3 s, results took 2.8 and 5.0 s. |
| **The seconds nearby too, but only while keys owe them** | Kept. |
| Hold every second while a full node turns devices away | Most get in elsewhere at once, so every fault would cost seconds. |
| Hold from a crowd's oldest second until the crowd ends | In a large fleet with bad links it never ends. |
| Raise `below` in the manifest | A fleet always lacks a few keys. |
| Move devices back to an empty node | Cutting a connection loses messages at QoS 0, and the device may know no other node. |

## Handshakes in turn

A loop now begins 25 ms of handshakes between two looks at its sockets, the newest first, and none whose client has gone. On three two-core nodes, 15,000 homes moved to one that had just restarted. These are single runs on a busy machine, and the rule above does not bear on these columns.

| | attempts that timed out | messages over 3 s | slowest acknowledgement, s |
| --- | --- | --- | --- |
| before | 15,737 | 102,000 | 14.7 |
| after, twice | 9,237; 8,450 | 55,732; 55,802 | 13.0; 13.7 |

So the waste is halved, but the cold JVM still sets the pace. Training the AOT cache on MQTT and TLS, and putting off the vector loops, were not tried: both would change how soon a node is warm for the main job.

## Measured

`surety bench faults --faults 7 --node-count 5 --node-cores 2 --window 20 --check-homes 300` ran on sixteen cores, with `--protocol mqtt` beside `--protocol mqtt_json --tls`. `8fcf53d6` and `e7089402` took turns, trained, on seeds 825371 to 825373.
The homes were traced, and otherwise as before. No answer was wrong. The host was crowded only in the first run of the old code. The scripts are in `e7089402`.

| | | before | after |
| --- | --- | --- | --- |
| plain | **refused though on time** | 6,379; 33; 0 | **0, 0, 0** |
| | slowest acknowledgement, s | 9.8, 6.3, 5.2 | 4.4, 4.6, 5.2 |
| | slowest result, ms | 9,364; 183; 158 | 171, 178, 324 |
| TLS | **refused though on time** | 7,910; 5,915; 16,137 | **0, 0, 0** |
| | attempts that timed out | 24,120; 17,893; 16,392 | 11,709; 11,922; 13,121 |
| | slowest acknowledgement, s | 27.3, 16.4, 20.0 | 14.4, 13.7, 14.1 |
| | slowest result, s | 34.7, 16.6, 19.6 | 16.8, 15.4, 16.5 |

The plain runs of the new code hardly needed the rule. **With TLS, results wait about 16 s** for the homes, and are labelled as delayed. That node has twice the devices for each core that the manual advises.

With everything on eight cores of a busy machine, the old code refused 0 and 34,683 without TLS, and 16,836 with it. The new refused none in two runs of each. There the homes' own threads fell behind with TLS, and results waited 20 and 33 s.

## What is left

- Under 32 stragglers, or a crowd that stops coming for longer than it has been away, are still `late`. So are devices for which no node has room.
- A crowd must begin to arrive before its second is due, or be large enough to make it short.
- A node that is still starting holds a CONNECT for up to 5 s.

`LatecomersTest` has the rule and its price, `MqttFleetTest` the port's count, and `HandshakesTest` the turns.
