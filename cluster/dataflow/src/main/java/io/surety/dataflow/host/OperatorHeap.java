package io.surety.dataflow.host;

import io.surety.platform.HeapBudget;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Charges operators' state to the node's budget. A task needs all its parts, so those on this node share one claim. When
 * that is evicted they all drop their state, which delays one task, where keeping it would end every replica's node.
 * They start again once there is room for what they held. Any loop may call.
 */
public final class OperatorHeap {
    private static final Logger LOG = LoggerFactory.getLogger(OperatorHeap.class);
    private static final long RETRY_MS = 5_000;

    /** State that only just fits may be stopped again at once, so each such start doubles the wait for the next, up to this. */
    private static final long LONGEST_TIGHT_WAIT_MS = 600_000;

    /** State that starts again keeps its room for so long while it loads, or every stopped task would take the same. */
    private static final long RESERVED_MS = 60_000;

    private final Platform platform;
    private final Map<String, State> states = new HashMap<>();

    public OperatorHeap(Platform platform) {
        this.platform = platform;
    }

    /**
     * Adds one replica's part to some state.
     *
     * @param id parts with the same one stop and start together
     * @param onChange runs on the loop when the part may have been stopped or started
     */
    public synchronized Part join(String id, Loop loop, Runnable onChange) {
        State state = states.computeIfAbsent(id, State::new);
        Part part = new Part(state, () -> loop.execute(onChange));
        state.parts.add(part);
        return part;
    }

    /** Used on its operator's loop. */
    public final class Part {
        private final State state;
        private final Runnable notify;
        private long bytes;
        private long bytesWhenStopped;

        private Part(State state, Runnable notify) {
            this.state = state;
            this.notify = notify;
        }

        /** The name is for people, such as "the groups of TASK". */
        public void describe(String name, int priority) {
            synchronized (OperatorHeap.this) {
                state.name = name;
                state.priority = priority;
            }
        }

        /** Sets its size, and says whether it may go on. If not, it must drop its state and hold 0. */
        public boolean hold(long newBytes) {
            synchronized (OperatorHeap.this) {
                state.bytes += newBytes - bytes;
                bytes = newBytes;
                state.settle();
                return !state.stopped;
            }
        }

        /** What it holds, or what it held when it was stopped. */
        public long wantedBytes() {
            synchronized (OperatorHeap.this) {
                return state.stopped ? bytesWhenStopped : bytes;
            }
        }

        public boolean isStopped() {
            return state.stopped;
        }

        /** Why it is stopped, and what would help. */
        public String shortage() {
            return state.shortage();
        }

        public void leave() {
            synchronized (OperatorHeap.this) {
                state.parts.remove(this);
                if (state.parts.isEmpty()) {
                    states.remove(state.id, state);
                }
                state.reservedBytes = Math.max(0, state.reservedBytes - bytesWhenStopped);
                hold(0);
            }
        }
    }

    private final class State {
        final String id;
        final List<Part> parts = new ArrayList<>();
        final HeapBudget.Claim claim = platform.heap().claim(HeapBudget.Use.TASKS, this::evicted);
        String name;
        long bytes;
        long reservedBytes;
        long reservedUntilMs;
        long tightWaitMs = RETRY_MS;
        long nextTightStartMs = Long.MIN_VALUE;
        int priority;
        volatile boolean stopped;

        State(String id) {
            this.id = id;
            this.name = id;
        }

        void settle() {
            if (reservedBytes > 0 && platform.clock().monotonicMs() > reservedUntilMs) {
                reservedBytes = 0;
            }
            if (!stopped && !claim.hold(Math.max(bytes, reservedBytes), priority)) {
                stop();
            }
            if (bytes == 0 && (stopped || parts.isEmpty())) {
                claim.release();
            }
        }

        void evicted() {
            synchronized (OperatorHeap.this) {
                settle();
            }
        }

        void stop() {
            stopped = true;
            parts.forEach(part -> part.bytesWhenStopped = Math.max(part.bytes, reservedBytes / parts.size()));
            reservedBytes = 0;
            LOG.warn("Stopped operators: {}", shortage());
            parts.forEach(part -> part.notify.run());
            platform.mainLoop().execute(this::retryLater);
        }

        void retryLater() {
            platform.mainLoop().schedule(RETRY_MS, this::retry);
        }

        void retry() {
            synchronized (OperatorHeap.this) {
                if (parts.isEmpty()) {
                    return;
                }
                if (bytes > 0 || !mayStart()) {
                    retryLater();
                    return;
                }
                LOG.info("There is room again for {}", name);
                stopped = false;
                reservedBytes = neededBytes();
                reservedUntilMs = platform.clock().monotonicMs() + RESERVED_MS;
                settle();
                parts.forEach(part -> part.notify.run());
            }
        }

        boolean mayStart() {
            long nowMs = platform.clock().monotonicMs();
            if (platform.heap().admits(neededBytes() + neededBytes() / 8, priority)) {
                return true;
            } else if (nowMs < nextTightStartMs || !platform.heap().justFits(neededBytes(), priority)) {
                return false;
            }
            tightWaitMs = Math.min(2 * tightWaitMs, LONGEST_TIGHT_WAIT_MS);
            nextTightStartMs = nowMs + tightWaitMs;
            return true;
        }

        long neededBytes() {
            return parts.stream().mapToLong(part -> part.bytesWhenStopped).sum();
        }

        String shortage() {
            synchronized (OperatorHeap.this) {
                return name + " need more heap than this node has left for them, "
                        + Math.ceilDiv(neededBytes(), 1 << 20)
                        + " MiB or more; give the nodes more memory, add nodes, or delete a task";
            }
        }
    }
}
