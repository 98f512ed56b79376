package io.surety.control.history;

import io.surety.platform.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Saves counts once for all who ask while the last save is under way. Used on its loop. */
final class SharedSave {
    /** A sender's answer matters more than its count, and must not wait for a disk that hangs. */
    static final long PATIENCE_MS = 250;

    /** Leaves the disk to the logs, however much is refused. */
    private static final long MS_BETWEEN_SAVES = 10;

    private record Asked(CompletableFuture<Boolean> saved, Loop.Timer patience) {}

    private final Loop loop;
    private final Supplier<CompletableFuture<Boolean>> save;
    private @Nullable Asked next;
    private boolean saving;

    SharedSave(Loop loop, Supplier<CompletableFuture<Boolean>> save) {
        this.loop = loop;
        this.save = save;
    }

    /** Says whether a save that began after this call has succeeded in time. It never fails. */
    CompletableFuture<Boolean> ask() {
        Asked asked = next;
        if (asked == null) {
            CompletableFuture<Boolean> saved = new CompletableFuture<>();
            asked = new Asked(saved, loop.schedule(PATIENCE_MS, () -> saved.complete(false)));
            next = asked;
            begin();
        }
        return asked.saved;
    }

    private void begin() {
        Asked asked = next;
        if (asked != null && !saving) {
            next = null;
            saving = true;
            loop.when(save.get(), saved -> end(asked, saved), _ -> end(asked, false));
        }
    }

    private void end(Asked asked, boolean saved) {
        asked.patience.cancel();
        asked.saved.complete(saved);
        loop.schedule(MS_BETWEEN_SAVES, () -> {
            saving = false;
            begin();
        });
    }
}
