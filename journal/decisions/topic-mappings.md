# Reading devices' own messages

## The problem

No real plug's message was accepted. Tasmota nests its power, Shelly's second generation names a member `switch:0` and sends only what changed,
its first sends a bare number, and Zigbee2MQTT sends no time by default. All of them put the device's name in the topic.

## Decisions

Nothing here was a matter of speed, and no alternative was built.

| option | why not |
| --- | --- |
| A parser for each product | Three products' firmware versions to follow, and nothing for the fourth. |
| JSONPath or jq expressions | A new library, and a language whose cost a manifest controls, on the threads that serve every device. |
| Dotted paths | Members are named `switch:0` or hold dots, so it needs an escape that we would invent. |
| **JSON pointers, and one `*`** | Chosen. Jackson has them. One star covers arrays of objects, parallel arrays and numbered members. |

- **`when` says what is not a reading.** Devices use one topic for both. Taking any message that lacks a column for a status would make a typo in a pointer look harmless.
  Without `when` such a message is refused as `invalid`, and kept in the space that never gives way.
- **Arrival time is never a default.** Time is half of a reading's identity, so without the device's own, a resend counts twice. The node reads the clock once for a message,
  so that its own retries do not.
- **Subscriptions to other topics are granted.** They were refused, but all three products subscribe for commands as they connect, and we could not try how each takes a refusal.
- **A message that no stream takes costs no control commit.** Looking up a missing stream used to ask the controller, for each message. The node now matches against its own
  catalog, and before refusing checks that this is current, once for all the messages of 10 ms.

## What the examples rest on

No device was at hand. The tests send these shapes with Paho, directly and through Mosquitto 2.0.20 with the example's bridge.

| product | read |
| --- | --- |
| Tasmota | Its command reference, for `SetOption52`, and a `SENSOR` payload in its issue 1621. Arrays for several channels are from memory. |
| Shelly | The second generation's pages on notifications and MQTT. `apower` is from a sample payload, and the first generation's topic from programs that use it. |
| Zigbee2MQTT | Its page on topics and messages, and its settings for `last_seen`. |
