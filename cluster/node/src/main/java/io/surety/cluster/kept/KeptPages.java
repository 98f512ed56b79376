package io.surety.cluster.kept;

import io.surety.cluster.services.NodeServices;
import io.surety.consensus.store.CopiedLog;
import io.surety.control.catalog.KeptEntry;
import io.surety.mesh.Async;
import io.surety.platform.Disk;
import io.surety.platform.Loop;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The pages of kept messages, for a backup. */
public final class KeptPages {
    private static final long PEER_PATIENCE_MS = 500;

    private KeptPages() {}

    /** See {@link io.surety.backup.Salvage.KeptReplay}. */
    public static CompletableFuture<byte[]> replay(CopiedLog log, Disk disk, Loop loop, Consumer<String> onLoss) {
        PageFiles files = new PageFiles(disk, loop);
        KeptMachine machine = new KeptMachine(loop, files, _ -> 0, _ -> Async.unavailable("a copy has no peers"));
        log.replayInto(machine);
        List<CompletableFuture<Boolean>> emptied = new ArrayList<>();
        for (long page : machine.pages()) {
            if (files.read(page) == null) {
                onLoss.accept("The kept messages lack the page that ends at " + Instant.ofEpochMilli(page) + ".");
                emptied.add(disk.replace(PageFiles.pathOf(page), PageFiles.fileOf(List.of()))
                        .thenApply(_ -> true));
            }
        }
        return Async.then(loop, Async.all(loop, emptied), _ -> machine.snapshot());
    }

    /** A page as its file. One that has been discarded since the backup's snapshot has no batches. */
    public static CompletableFuture<byte[]> fileOf(NodeServices services, long page) {
        KeptEntry kept = services.control().map().kept();
        return kept == null
                ? Async.unavailable("this node knows of no kept messages")
                : services.links()
                        .rpc()
                        .askAny(kept.placement().hosts(), PEER_PATIENCE_MS, KeptCalls.PAGE, page)
                        .thenApply(answer -> PageFiles.fileOf(answer.value()));
    }
}
