# The example bridge dropped readings

**Found by** an independent test, once, on a busy machine. The load was blamed, wrongly: it needs none.

**How it showed.** At 1,000 messages a second, over half never reached a node.

**Cause.** Mosquitto sends 20 messages at a time, and a node answers once for each batch, every 30 ms or more. That is under 600 a second. Mosquitto has
already acknowledged the rest to the devices, and drops them once 1,000 wait.

**Fix.** The example raises both limits. Each row is one run of 20 s, with Tasmota's manifest and three local nodes on five or six shared cores.

| bridge | sent a second | counted | kept as late | the rest |
| --- | --- | --- | --- | --- |
| before | 1,000 | 8,636 of 20,000 | 0 | dropped |
| after | 1,000 | 20,000 of 20,000 | 0 | |
| after | 3,000 | 21,697 of 60,000 | 20,801 | still queued at the end |

So one bridge carries about 1,500 a second, and past that readings are late and kept, until a million wait.

**Cost.** The broker's memory, while Surety is away.

**Test.** `DevicesTest` sends a burst of 3,000 through a real Mosquitto, and timed out with the old example.
