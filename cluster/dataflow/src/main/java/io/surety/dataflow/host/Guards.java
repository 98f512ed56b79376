package io.surety.dataflow.host;

import io.surety.mesh.Defects;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.protocol.SuretyException;
import io.surety.storage.MissingSlidesException;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an exception in a task's own work from halting the node. Replicas compute alike, so it would halt them all, and
 * again at each start. The work is derived from stored input, so it can be dropped and later begun afresh.
 */
public final class Guards {
    private static final long RETRY_MS = 30_000;

    private final Platform platform;
    private final Map<Long, Fault> newestByOwner = new TreeMap<>();

    private record Fault(String cause, long retryAtMs) {}

    public Guards(Platform platform) {
        this.platform = platform;
    }

    /**
     * Makes a guard for one piece of work.
     *
     * @param ownerId of the task, or of the counts that tasks share
     * @param work for people, such as "the groups of TASK"
     */
    public Guard guard(long ownerId, String work) {
        return new Guard(ownerId, work);
    }

    /** Why work is stopped on this node, by its owner's id. Called on the main loop. */
    public SortedMap<Long, String> causes() {
        newestByOwner.values().removeIf(this::isOver);
        SortedMap<Long, String> causes = new TreeMap<>();
        newestByOwner.forEach((owner, fault) -> causes.put(owner, fault.cause));
        return causes;
    }

    private boolean isOver(Fault fault) {
        return platform.clock().monotonicMs() >= fault.retryAtMs;
    }

    /** Runs one piece of work until that throws, and none of it afterwards. Any loop may ask how it stands. */
    public final class Guard {
        private final long ownerId;
        private final String work;
        private volatile @Nullable Fault fault;

        private Guard(long ownerId, String work) {
            this.ownerId = ownerId;
            this.work = work;
        }

        public boolean isStopped() {
            return fault != null;
        }

        /** Whether it is time to begin the stopped work afresh, under a new guard. */
        public boolean mayRetry() {
            Fault known = fault;
            return known != null && isOver(known);
        }

        /** False if the step says so, or throws, or is not run. */
        public boolean step(BooleanSupplier step) {
            try {
                return fault == null && step.getAsBoolean();
            } catch (RuntimeException defect) {
                stop(defect);
                return false;
            }
        }

        public void run(Runnable step) {
            step(() -> {
                step.run();
                return true;
            });
        }

        /** Answers a request. Once the work is stopped, the caller is told to try another replica. */
        public <T extends @Nullable Object> T answer(Supplier<T> answer) {
            Fault known = fault;
            if (known != null) {
                throw SuretyException.unavailable(known.cause);
            }
            try {
                return answer.get();
            } catch (SuretyException | MissingSlidesException refusal) {
                throw refusal;
            } catch (RuntimeException defect) {
                throw SuretyException.unavailable(stop(defect).cause);
            }
        }

        /** The same loop, with each of its tasks under this guard. */
        public Loop over(Loop loop) {
            return loop.wrapping(this::run);
        }

        private Fault stop(RuntimeException defect) {
            String cause = Defects.contain(platform, work, defect).detail();
            Fault stopped = new Fault(cause, platform.clock().monotonicMs() + RETRY_MS);
            fault = stopped;
            platform.mainLoop().execute(() -> newestByOwner.put(ownerId, stopped));
            return stopped;
        }
    }
}
