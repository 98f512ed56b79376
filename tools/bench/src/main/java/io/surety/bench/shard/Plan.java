package io.surety.bench.shard;

import io.surety.bench.Voltline;
import io.surety.bench.check.Task;
import io.surety.workload.Profile;
import io.surety.workload.Trace;
import io.surety.workload.TraceSpec;
import java.util.List;
import java.util.function.LongToIntFunction;

/**
 * What all the shards of one run must agree on. The run is live throughout: a rise, a fill, then the timing.
 *
 * @param gateways clients, over all shards
 * @param partitions 0 leaves them to the cluster
 * @param rememberSeconds unless 0, the stream's {@code remember}, and its lateness in an outage
 * @param riseSeconds in which the plugs come on, evenly
 * @param fillSeconds at the full rate before the timing
 * @param homeStep the rows of one home in so many are checked
 */
public record Plan(
        long seed,
        Profile profile,
        int homes,
        int plugs,
        int batchPlugs,
        int shards,
        int gateways,
        int partitions,
        int windowSeconds,
        int daySeconds,
        int rememberSeconds,
        long startSecond,
        int riseSeconds,
        int fillSeconds,
        int timedSeconds,
        int homeStep) {
    static final int LATENESS_SECONDS = 5;
    private static final int AHEAD_SECONDS = 10;

    public Plan {
        Trace.requireShard(0, shards);
        if (windowSeconds < 1 || daySeconds < 1 || timedSeconds < 1 || batchPlugs < 1 || homeStep < 1) {
            throw new IllegalArgumentException("the windows, seconds, batch and step of homes must be at least 1");
        }
        if (gateways < shards || gateways % shards != 0) {
            throw new IllegalArgumentException("the gateways must be a multiple of the shards");
        }
        if (riseSeconds < 0 || fillSeconds < 0 || partitions < 0 || rememberSeconds < 0) {
            throw new IllegalArgumentException("the rise, the fill, the partitions and remember cannot be negative");
        }
    }

    Voltline voltline() {
        return new Voltline(plugs, windowSeconds, daySeconds, LATENESS_SECONDS, AHEAD_SECONDS, false, partitions, 0);
    }

    String manifest() {
        String text = voltline().manifest("wall", profile, profile == Profile.TEXT_KEYS);
        return rememberSeconds == 0 ? text : Voltline.remembering(text, rememberSeconds);
    }

    Trace trace(int shard) {
        Trace trace = Trace.alignedShard(new TraceSpec(seed, profile, homes, plugs, startSecond), shard, shards);
        return trace.rising(plugsSent(trace));
    }

    /** Every shard follows its share of the outlier rows. The first also follows the tasks that have one row. */
    List<Task> tasks(int shard) {
        return voltline().tasks().stream()
                .filter(task -> shard == 0 || task.shape() == Task.Shape.OUTLIERS)
                .toList();
    }

    /** How many of a shard's plugs report in each second, in whole batches. */
    LongToIntFunction plugsSent(Trace trace) {
        return second -> {
            long risen = trace.plugCount() * Math.min(second - startSecond + 1, riseSeconds + 1) / (riseSeconds + 1);
            return (int) Math.min(trace.plugCount(), Math.ceilDiv(risen, batchPlugs) * batchPlugs);
        };
    }

    /** The first window_end that is recorded. Its result is due a second after the start. */
    long firstEnd() {
        return startSecond - LATENESS_SECONDS + 1;
    }

    /** The first window_end that is timed. */
    long firstTimedEnd() {
        return startSecond + riseSeconds + fillSeconds + 1;
    }

    long lastEnd() {
        return firstTimedEnd() + timedSeconds - 1;
    }

    /** The load goes on until the last timed slide has closed, and a second more. */
    long endSecond() {
        return lastEnd() + LATENESS_SECONDS + 1;
    }
}
