package io.surety.mesh;

import io.surety.api.DisplacedException;
import io.surety.platform.Platform;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This process's rank among all that have had its node's id. Other nodes deal only with the highest that they have
 * accepted: see {@link Holders}. It starts from the wall clock, so that it seldom has to be raised, but nothing rests on
 * that. Used on the main loop, except where noted.
 */
public final class Generation {
    private static final Logger LOG = LoggerFactory.getLogger(Generation.class);

    /** Two processes that choose in the same millisecond, or to pass the same rank, still differ. */
    private static final int RANDOM_BITS = 20;

    private static final long LATEST_CLOCK_MS = 1L << 42;
    private static final long REFUSAL_LASTS_MS = 2_000;

    private record Refusal(String reason, long untilMs) {}

    private final Platform platform;
    private final String node;
    private final GenerationFile file;
    private BooleanSupplier startOver = () -> true;
    private volatile long value;
    private boolean joined;
    private volatile @Nullable Refusal refusal;

    Generation(Platform platform, String node, GenerationFile file) {
        this.platform = platform;
        this.node = node;
        this.file = file;
        this.value = withRandomBits(Math.clamp(platform.clock().wallMs(), 1, LATEST_CLOCK_MS));
    }

    /** Safe on any loop. */
    public long value() {
        return value;
    }

    /** Whether the next process on this disk is sure to rank higher. If not, it soon will be. */
    public boolean store() {
        return file.store(node, value);
    }

    /** Notes that the controller has admitted this generation. */
    public void join() {
        joined = true;
    }

    /** Why other nodes do not accept this process just now, or null. Safe on any loop. */
    public @Nullable String refusal() {
        Refusal last = refusal;
        return last != null && platform.clock().monotonicMs() < last.untilMs ? last.reason : null;
    }

    public boolean joined() {
        return joined;
    }

    /** Takes the way to drop all that was learnt under this rank. It returns false if that has already been acted on. */
    void beforeRaising(BooleanSupplier action) {
        startOver = action;
    }

    /**
     * Takes news of a generation with this node's id. A process that has yet to take part moves above it. Any other has
     * missed what that one voted for and acknowledged, and must stop.
     */
    void hearOf(long other, String address) {
        if (!raiseAbove(other)) {
            throw new DisplacedException(node, address);
        }
    }

    /** The same, for news that may be from a history that was given up. Returns false where that would stop the process. */
    boolean raiseAbove(long other) {
        if (other > value) {
            if (joined || !startOver.getAsBoolean()) {
                return false;
            }
            value = withRandomBits((other >> RANDOM_BITS) + 1);
        }
        return true;
    }

    void refusedFor(String holderAddress) {
        String reason = "refused, since another process, at " + holderAddress + ", is running as node " + node
                + "; stop one of them, or give this one an id of its own and an empty directory";
        if (refusal() == null) {
            LOG.error("This process is {}", reason);
        }
        refusal = new Refusal(reason, platform.clock().monotonicMs() + REFUSAL_LASTS_MS);
    }

    /** The lowest of a process that starts at a time. */
    public static long lowestAt(long wallMs) {
        return wallMs << RANDOM_BITS;
    }

    private long withRandomBits(long count) {
        return lowestAt(count) | platform.random().nextInt(1 << RANDOM_BITS);
    }
}
