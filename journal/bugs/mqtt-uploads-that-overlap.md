# MQTT uploads that overlap are dropped, or starve each other

**Found by** a tester, on 0.4.0. **Open.** The causes were read in the code and fit the controls. No patch has confirmed them.

A node with a heap of 400 MB has 25 MB for MQTT messages.

- **QoS 0.** 160 gateways each upload one message of 200 KB over 4 s. None counts, and none is in `/v1/refused`. With 40 gateways, all count.
- **QoS 1.** 400 gateways each have one message of 200 KB on a link of 20 KB/s. Each finishes its write before it reads, and resends a second after a disconnection. None is acknowledged in 90 s. If they close at once on the DISCONNECT, all are through in 40 s.

**Cause.** `Packets.step` takes room for a packet piece by piece, so all hold a part and none can finish. When the room is full it throws, and skips the rest of the connection. `Turns` counts only whole messages, so nobody is made to wait first. The refused packet's lease stays until its channel closes, up to 2 s later. `Outcomes.save` seems to drop a whole QoS 0 message likewise, if `lease.take` fails.

**Suggested fix.** Reserve a packet's whole length at its header, as the binary port does, and leave the connection unread until that fits.

**No test.** One that sent a message larger than the room showed the loss in only 11 runs of 25, since a message that comes in one read is kept.
