package io.surety.backup;

import io.surety.control.catalog.Backups;
import io.surety.mesh.Async;
import io.surety.platform.Clock;
import io.surety.platform.Disk;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Copies a running cluster to an empty directory. It begins again if it loses what it had yet to copy. Used on one loop. */
public final class Backup {
    private static final int MOST_COPIES_BEGUN = 5;
    private static final long CUT_GAP_MS = 330;
    private static final long RENEW_PERIOD_MS = Backups.PIN_LASTS_MS / 6;
    private static final long RELEASE_PATIENCE_MS = 1_000;

    private final Loop loop;
    private final Clock clock;
    private final RandomGenerator random;
    private final Disk directory;
    private final CopyProgress progress;
    private final Errand.Line line;
    private int copiesBegun;

    /** @param nodes any of the cluster's */
    public Backup(
            Loop loop,
            Clock clock,
            RandomGenerator random,
            Disk directory,
            List<StepCaller> nodes,
            CopyProgress progress) {
        this.loop = loop;
        this.clock = clock;
        this.random = random;
        this.directory = directory;
        this.progress = progress;
        this.line = new Errand(loop, clock).new Line(nodes, 0);
    }

    /** Completes once the backup is durable. A refusal leaves the directory empty. Safe on any thread. */
    public CompletableFuture<BackupIndex> take() {
        return Async.call(loop, () -> {
            BackupIndex.requireEmpty(directory);
            return begin(clock.monotonicMs() + Errand.PATIENCE_MS);
        });
    }

    private CompletableFuture<BackupIndex> begin(long deadlineMs) {
        long id = random.nextLong();
        CompletableFuture<Cut> cut = line.call(BackupSteps.CUT, id, 0);
        CompletableFuture<BackupIndex> copied = Async.then(loop, cut, taken -> copy(id, taken));
        return Async.recover(
                loop,
                Async.then(loop, copied, index -> release(id).thenApply(_ -> index)),
                failure -> Async.then(loop, release(id), _ -> {
                    BackupIndex.clear(directory);
                    if (cut.isCompletedExceptionally()
                            && failure.code().retryable()
                            && clock.monotonicMs() < deadlineMs) {
                        progress.notice("Waiting: " + failure.detail());
                        return Async.then(loop, Async.delay(loop, CUT_GAP_MS), _ -> begin(deadlineMs));
                    }
                    if (failure.code() != ErrorCode.GONE || copiesBegun == MOST_COPIES_BEGUN) {
                        throw failure;
                    }
                    progress.notice("Beginning again, since " + failure.detail());
                    return begin(clock.monotonicMs() + Errand.PATIENCE_MS);
                }));
    }

    private CompletableFuture<BackupIndex> copy(long id, Cut cut) {
        copiesBegun++;
        Errand errand = new Errand(loop, clock);
        CompletableFuture<BackupIndex> copied =
                new Download(loop, errand, directory, id, cut, progress).through(line.startingHere());
        renew(id, errand, copied);
        return Async.then(loop, copied, index -> Async.map(loop, index.writeTo(directory), _ -> index));
    }

    /** The first renewal also lets manual clocks go on. */
    private void renew(long id, Errand errand, CompletableFuture<?> until) {
        if (!until.isDone()) {
            Async.when(
                    loop,
                    line.call(BackupSteps.RENEW, id),
                    _ -> loop.schedule(RENEW_PERIOD_MS, () -> renew(id, errand, until)),
                    errand::fail);
        }
    }

    /** A pin that stays lapses. */
    private CompletableFuture<Long> release(long id) {
        return Async.orElse(line.call(BackupSteps.RELEASE, id, RELEASE_PATIENCE_MS), 0L);
    }
}
