package io.surety.cluster.gateway;

import io.surety.backup.BackupSteps;
import io.surety.backup.CaptureFiles;
import io.surety.backup.Cutter;
import io.surety.backup.StepServer;
import io.surety.cluster.kept.KeptPages;
import io.surety.cluster.partition.SpillFiles;
import io.surety.cluster.services.NodeServices;
import io.surety.control.ControlSnapshot;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.view.ControlView;
import io.surety.mesh.Answer;
import io.surety.mesh.Async;
import io.surety.mesh.Codec;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.Span;
import io.surety.storage.block.Spills;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Answers the backup command, from whichever nodes hold what it asks for. Used on the main loop. */
public final class BackupRequests {
    private static final long PEER_PATIENCE_MS = 500;

    private final Loop loop;
    private final Supplier<NodeServices> serving;

    private BackupRequests(Loop loop, Supplier<NodeServices> serving) {
        this.loop = loop;
        this.serving = serving;
    }

    /** The supplier of services refuses unless this node may serve. */
    public static void serve(StepServer server, Loop mainLoop, Supplier<NodeServices> serving, LongSupplier clusterId) {
        BackupRequests requests = new BackupRequests(mainLoop, serving);
        server.serve(
                BackupSteps.CUT,
                mainLoop,
                id -> new Cutter(serving.get().links(), serving.get().control(), clusterId.getAsLong()).cut(id));
        server.serve(
                BackupSteps.RENEW,
                mainLoop,
                id -> serving.get().control().ask(ControlSnapshot.RENEW, id, ControlView.PATIENCE_MS));
        server.serve(
                BackupSteps.RELEASE,
                mainLoop,
                id -> serving.get().control().ask(ControlSnapshot.RELEASE, id, ControlView.PATIENCE_MS));
        server.serve(
                BackupSteps.PIECE,
                mainLoop,
                piece -> requests.paced(services -> CaptureFiles.fetch(services.links(), piece)));
        server.serve(BackupSteps.PAGE, mainLoop, page -> requests.paced(services -> KeptPages.fileOf(services, page)));
        server.serve(BackupSteps.SLIDES, mainLoop, requests::slides);
        server.serve(BackupSteps.SPILLS, mainLoop, requests::spills);
    }

    private CompletableFuture<Span> slides(BackupSteps.Slides wanted) {
        var _ = hostsOf(wanted);
        return serving.get().feeds().reader().readAtLeisure(wanted.feed(), wanted.after(), wanted.through());
    }

    private CompletableFuture<Span> spills(BackupSteps.Slides wanted) {
        byte[] range = new Spills.Range(wanted.after(), wanted.through())
                .write(new ByteWriter())
                .toBytes();
        return paced(services -> services.links()
                        .rpc()
                        .askAny(
                                hostsOf(wanted),
                                PEER_PATIENCE_MS,
                                SpillFiles.READ,
                                new SpillFiles.Request(wanted.feed(), range))
                        .thenApply(Answer::value))
                .thenApply(Codec.SPAN::decode);
    }

    /** The pin shows that this node is of the backup's cluster, and that its map is no older than the backup. */
    private List<String> hostsOf(BackupSteps.Slides wanted) {
        ClusterMap map = serving.get().control().map();
        if (map.backups().pin(wanted.backupId()).isEmpty()) {
            throw SuretyException.unavailable("this node does not know of the backup");
        }
        List<String> hosts = map.hostsOf(wanted.feed());
        if (hosts.isEmpty()) {
            throw new SuretyException(ErrorCode.GONE, "a stream or task was deleted");
        }
        return hosts;
    }

    private CompletableFuture<byte[]> paced(Function<NodeServices, CompletableFuture<byte[]>> fetch) {
        NodeServices services = serving.get();
        return Async.then(
                loop,
                fetch.apply(services),
                bytes -> Async.after(loop, services.pace().restAfterCopying(bytes.length), bytes));
    }
}
