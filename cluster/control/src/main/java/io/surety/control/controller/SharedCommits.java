package io.surety.control.controller;

import io.surety.control.catalog.Draft;
import io.surety.mesh.Async;
import io.surety.platform.Loop;
import io.surety.protocol.SuretyException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets changes that all nodes may ask for at about the same time share a commit, since each commit goes to every node.
 * Used on the control replica's loop.
 */
final class SharedCommits {
    /** Changes are gathered for a millisecond for every so many members. */
    private static final int MEMBERS_PER_MS = 5;

    /** Each new subscriber asks for one, and each costs every replica a step. So past this many in a second, they are spaced. */
    private static final int MOST_A_SECOND = 20;

    private record Change(Consumer<Draft> edit, CompletableFuture<Boolean> made) {}

    private record Batch(List<Change> changes, CompletableFuture<Long> version) {}

    private final Loop loop;
    private final Function<Consumer<Draft>, CompletableFuture<Long>> commit;
    private @Nullable Batch open;
    private int inLastSecond;

    SharedCommits(Loop loop, Function<Consumer<Draft>, CompletableFuture<Long>> commit) {
        this.loop = loop;
        this.commit = commit;
    }

    /** Completes with a version that was committed after this call. A change that refuses must leave the draft as it was. */
    CompletableFuture<Long> add(Consumer<Draft> edit, int members) {
        if (open == null || open.version.isDone()) {
            Batch fresh = new Batch(new ArrayList<>(), new CompletableFuture<>());
            long gapMs = ++inLastSecond > MOST_A_SECOND ? 1_000 / MOST_A_SECOND : 0;
            loop.schedule(1_000, () -> inLastSecond--);
            loop.schedule(
                    Math.max(gapMs, members / MEMBERS_PER_MS),
                    () -> loop.when(
                            Async.call(loop, () -> commit.apply(draft -> makeAll(draft, fresh))),
                            fresh.version::complete,
                            fresh.version::completeExceptionally));
            open = fresh;
        }
        Change change = new Change(edit, new CompletableFuture<>());
        open.changes.add(change);
        return open.version.thenCompose(version -> change.made.thenApply(_ -> version));
    }

    private void makeAll(Draft draft, Batch batch) {
        open = null;
        for (Change change : batch.changes) {
            try {
                change.edit.accept(draft);
                change.made.complete(true);
            } catch (SuretyException refusal) {
                change.made.completeExceptionally(refusal);
            }
        }
    }
}
