# The example bridge replayed retained messages, and stayed with a silent node

**Found by** an independent test against the MQTT standards (B31, B63).

**How it showed.** Ten retained readings counted 70 times over three restarts. With a silent node, 1,190 of 1,430 readings were late.

**Cause.** Mosquitto subscribes anew at each connection, and a replay has the same flags as a live retained message. It waits twice its keep-alive, which is 60 s by default.

**Fix.** The bridge uses shared subscriptions, which get no retained messages. Between two Mosquitto 2.0.20 brokers, a plain topic was replayed and a shared one was not. Older versions were not tried. The keep-alive is 5 s, and the manifests have `outage`.

Dropping a retained message that equals the last was rejected: a steady plug sends just that.

**Cost.** An example's results can wait two minutes if half its fleet leaves. Other bridges still replay.

**Tests.** The project has none that runs a broker. With Mosquitto 2.0.20 the first scripts now count 10 of 10, and 290 of 290 with a move after 12 s.

## `outage` was not enough

Those plugs reported every second. Shelly and Zigbee plugs report changes, so they have no rhythm, and nothing shows that a second lacks them. A bridge took about 12 s to move, so the examples' `lateness` is now 20 s, and they ask for a keep-alive of 5 s.

Sixty devices of all three kinds sent about every 10 s, at QoS 1 and 2, to three nodes. These are single runs.

| | `lateness` | late readings |
| --- | --- | --- |
| bridge, its node killed | 10 s | 0 of 373 |
| bridge, its node silent | 10 s | 3 of 373 |
| bridge, its node silent | 20 s | 0 of 397 |
| direct, a node killed | 20 s | 0 of 400 |
| direct, a node silent, left after 11 s | 20 s | 0 of 398 |
| direct, a node silent, left after 40 s | 10 s | 29 of 555 |

**Cost.** The examples' results come 10 s later. A device whose keep-alive cannot be shortened needs a longer `lateness`, or the bridge.

## Debian 12's Mosquitto replays through a shared subscription

With 2.0.11, ten retained readings counted 70 times again. Mosquitto stopped sending retained messages to a shared subscription in 2.0.13.

| option | why not |
| --- | --- |
| A setting that stops the replay | We found none. In 2.0.11's source, a bridge queues the retained messages of every outgoing topic at each connection. MQTT 5 changed nothing: 3 copies for 1 over two reconnections, as with 3.1.1. |
| Have the node drop replays | A replay has the flags and QoS of a live retained message. |
| A first bridge from the broker to itself, which drops the flag | Not tried. It would replay at each start of a broker with persistence. |
| Retained markers before and after the replay | A protocol of our own, with replicated state, for one old broker. |
| **Have such a broker refuse the example** | Chosen. |

The same release first accepted `max_keepalive 0`, so the example begins with that line. 2.0.11 exits with `Invalid max_keepalive value (0)` and the line's number, where a comment says why, and when the line can go. 2.0.20 starts, and sends each retained message once.
