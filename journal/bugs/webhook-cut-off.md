# A webhook stayed with a node that reached only the controller (B82)

An independent test of webhooks cut the sender of five nodes off from all but the controller, for 70 s. Nothing was delivered, and about 30 results expired.

**Cause.** Two rules judged the same node. It stopped sending because it had no majority, and the controller left it the duty because it answered.

**Fix.** A node that is cut off hands its duties on, as after six failures. It may call no leader itself, so it sends the report through any neighbour that answers. If none does, the controller finds it down.
Counting such a node as down was rejected: that also starts promotions and rebuilds of its replicas.

**Cost.** One small request each half second, while a cut-off node has duties. No format changes.

**Test.** `WebhookCursorTest.aSenderThatReachesOnlyTheControllerHandsOn`.
