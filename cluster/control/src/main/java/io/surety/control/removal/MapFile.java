package io.surety.control.removal;

import io.surety.control.catalog.ControlState;
import io.surety.mesh.Async;
import io.surety.platform.Disk;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The last map that this node acted on, which so outlives the control nodes' disks. Used on the main loop. */
public final class MapFile {
    /** A replay moves its manual clock hundreds of times a second. */
    private static final long CLOCKS_GAP_MS = 2_000;

    record Content(@Nullable ControlState state, @Nullable Order accepted) {}

    private final Platform platform;
    private final Loop loop;
    private final MapStore store;
    private volatile Content content;
    private CompletableFuture<Boolean> lastWrite = CompletableFuture.completedFuture(true);
    private boolean queued;
    private boolean clocksAreDue;

    public MapFile(Platform platform) {
        this.platform = platform;
        this.loop = platform.mainLoop();
        this.content = MapStore.read(platform.disk());
        this.store = new MapStore(platform.disk());
    }

    /** The state in a directory that no node runs on. */
    public static @Nullable ControlState storedOn(Disk disk) {
        return MapStore.read(disk).state;
    }

    public @Nullable ControlState state() {
        return content.state;
    }

    /** Safe on any loop. */
    public @Nullable Order accepted() {
        return content.accepted;
    }

    /** Nothing waits for the write, or a hung disk would keep its node from following the controller. */
    public void follow(ControlState current) {
        Content before = content;
        content = new Content(current, before.accepted);
        if (before.state == null
                || before.state.map().version() != current.map().version()) {
            loop.when(write(), _ -> {});
        } else if (!clocksAreDue && !before.state.clocks().equals(current.clocks())) {
            clocksAreDue = true;
            loop.schedule(CLOCKS_GAP_MS, () -> {
                clocksAreDue = false;
                loop.when(write(), _ -> {});
            });
        }
    }

    /** Completes once that is durable. */
    public CompletableFuture<Boolean> setAccepted(@Nullable Order order) {
        content = new Content(state(), order);
        return write();
    }

    /** At most one write waits, and it takes what is newest when its turn comes. */
    private CompletableFuture<Boolean> write() {
        if (!queued) {
            queued = true;
            lastWrite = Async.then(loop, lastWrite, _ -> {
                queued = false;
                Content newest = content;
                long edition = platform.random().nextLong();
                return Async.call(
                        platform.controllerLoop(),
                        () -> store.write(newest, edition).thenApply(_ -> true));
            });
        }
        return lastWrite.copy();
    }
}
