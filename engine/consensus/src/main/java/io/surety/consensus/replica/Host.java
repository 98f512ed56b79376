package io.surety.consensus.replica;

import io.surety.consensus.raft.Pages;
import io.surety.consensus.store.SnapshotFiles;
import io.surety.consensus.store.WriteAheadLog;
import io.surety.platform.HeapBudget;
import io.surety.platform.Platform;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/**
 * What a node's replicas share.
 *
 * @param snapshotAfterBytes the least log, on average, that is worth a snapshot
 * @param isLost given a group and a node, whether the operator has declared that node lost for good
 */
public record Host(
        Platform platform,
        String self,
        Ticker ticker,
        Mail mail,
        LeaderWatch watch,
        Resignations resignations,
        CommitTimes commitTimes,
        HandOffs handOffs,
        WriteAheadLog log,
        Pages pages,
        SnapshotFiles snapshots,
        SnapshotTurns snapshotTurns,
        LargeSteps largeSteps,
        long snapshotAfterBytes,
        Predicate<String> isLost,
        Predicate<String> isRunning,
        BooleanSupplier mayLead,
        BooleanSupplier warm,
        BooleanSupplier diskLow,
        LongSupplier roundTripMs,
        LongSupplier generation,
        ObjLongConsumer<String> onGeneration,
        IntSupplier groupCount) {
    /**
     * A group's unit of log on the heap. It holds six at most: two waiting, three past its snapshot and one behind it.
     * The unit shrinks as the node's budget runs out, so groups then take snapshots sooner.
     *
     * @param snapshotBytes a large state gets a longer log. It would otherwise be saved every few seconds, and sent whole to
     *     a follower that has only restarted.
     */
    long logBytes(long snapshotBytes) {
        long share = platform.heapBytes() / 32 / Math.max(1, groupCount.getAsInt());
        long unit = Math.max(Math.clamp(share, 2 << 20, 32 << 20), 2 * Math.min(2 * share, snapshotBytes));
        return Math.clamp(platform.heap().room(HeapBudget.Use.LOGS) / 4, 256 << 10, unit);
    }

    /** Whether a healthy leader may hand this node the lead. */
    boolean isReadyToLead() {
        return warm.getAsBoolean() && !resignations.isResting(nowMs());
    }

    /** What this node's disk and network have lately added to each commit that it led, or would have. */
    long slownessMs() {
        return log.typicalLatencyMs() + roundTripMs.getAsLong();
    }

    long commitMs() {
        return commitTimes.typicalMs(nowMs());
    }

    public Host with(WriteAheadLog newLog) {
        return new Host(
                platform,
                self,
                ticker,
                mail,
                watch,
                resignations,
                commitTimes,
                handOffs,
                newLog,
                pages,
                snapshots,
                snapshotTurns,
                largeSteps,
                snapshotAfterBytes,
                isLost,
                isRunning,
                mayLead,
                warm,
                diskLow,
                roundTripMs,
                generation,
                onGeneration,
                groupCount);
    }

    public void deleteStored(String group) {
        log.delete(group);
        snapshots.delete(group);
    }

    long nowMs() {
        return ticker.nowMs();
    }
}
