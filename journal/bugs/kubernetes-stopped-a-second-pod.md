# A rollout stopped a second pod while one was down

**Found** by a tester of 0.4.0, under the real StatefulSet controller. Readings were refused as `late`. Kubernetes 1.33 also ignored `minReadySeconds`, and `kubectl port-forward` was refused.

**Cause.** Under `podManagementPolicy: Parallel` the controller does not look at the pods below the one that it updates, and a disruption budget does not bind a rollout. `OrderedReady` would leave the first pod waiting for its peers. Nodes listened only at the pod's address.

**Fix.** `updateStrategy: OnDelete`, with a loop in the manual that waits for `status --wait`. Nodes listen at every address of their pod.

**Cost.** Changing the image no longer upgrades by itself.

**Left.** A removed pod's name cannot join again. The list of removed ids is also a counter, and shuts out old disks, so taking an id off it needs a design of its own.

**Test.** `KubernetesTest` checks the two settings. It does not run the controller, and I did not run the new file or the loop under one. `RemovedNameTest` is expected to fail.
