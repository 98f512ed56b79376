# Slow receivers ran a node out of heap (B50)

An independent test of limits ended a node of 256 MB with ten slow or failing webhooks on a result of 22 MB.

**Cause.** When a node drops a subscriber for room, it stops counting its lines. A sender kept them through its request and its pause. The JDK's client also copied each body.

**Fix.** A drop cancels the request or ends the pause, and the sender waits only after letting the lines go. [The new client](webhook-http-client.md) writes from the line itself.

**Cost.** When heap is short, a slow receiver's request may be cut off and repeated, and the status says why.

**Test.** `SendersTest.aDeliveryIsLetGoWhenTheNodeNeedsItsHeap`.
