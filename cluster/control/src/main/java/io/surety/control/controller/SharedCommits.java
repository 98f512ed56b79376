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

    private record Change(Edits.Change edit, CompletableFuture<Boolean> made) {
        void attempt(Runnable part) {
            try {
                part.run();
            } catch (SuretyException refusal) {
                made.completeExceptionally(refusal);
            }
        }
    }

    private record Batch(List<Change> changes, CompletableFuture<Long> version) {}

    private final Loop loop;
    private final Function<Edits.Change, CompletableFuture<Long>> commit;
    private @Nullable Batch open;
    private int inLastSecond;

    SharedCommits(Loop loop, Function<Edits.Change, CompletableFuture<Long>> commit) {
        this.loop = loop;
        this.commit = commit;
    }

    /** Completes with a version that was committed after this call. A change that refuses must leave the draft as it was. */
    CompletableFuture<Long> add(Consumer<Draft> edit, int members) {
        return addInParts(Edits.Change.of(edit), members);
    }

    /** The same for a change that may be long. Those that share its commit all begin before any goes on. */
    CompletableFuture<Long> addInParts(Edits.Change edit, int members) {
        if (open == null || open.version.isDone()) {
            Batch fresh = new Batch(new ArrayList<>(), new CompletableFuture<>());
            long gapMs = ++inLastSecond > MOST_A_SECOND ? 1_000 / MOST_A_SECOND : 0;
            loop.schedule(1_000, () -> inLastSecond--);
            loop.schedule(
                    Math.max(gapMs, members / MEMBERS_PER_MS),
                    () -> loop.when(
                            Async.call(loop, () -> commit.apply(draft -> beginAll(draft, fresh))),
                            fresh.version::complete,
                            fresh.version::completeExceptionally));
            open = fresh;
        }
        Change change = new Change(edit, new CompletableFuture<>());
        open.changes.add(change);
        return open.version.thenCompose(version -> change.made.thenApply(_ -> version));
    }

    private Runnable beginAll(Draft draft, Batch batch) {
        open = null;
        List<Runnable> rests = new ArrayList<>();
        for (Change change : batch.changes) {
            change.attempt(() -> {
                Runnable rest = change.edit.begin(draft);
                rests.add(() -> change.attempt(() -> {
                    rest.run();
                    change.made.complete(true);
                }));
            });
        }
        return () -> rests.forEach(Runnable::run);
    }
}
