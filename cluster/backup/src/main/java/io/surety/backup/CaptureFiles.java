package io.surety.backup;

import io.surety.control.catalog.Backups;
import io.surety.control.view.ControlView;
import io.surety.mesh.Async;
import io.surety.mesh.Codec;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.platform.Crc32c;
import io.surety.platform.Disk;
import io.surety.platform.DiskFile;
import io.surety.platform.Network;
import io.surety.platform.Platform;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The snapshots that a node has captured. They wait on its disk, since together they could double its heap. */
public final class CaptureFiles {
    private static final String DIRECTORY = "captures";
    private static final int PIECE_BYTES = 1 << 20;

    /** A full disk halts the node. */
    private static final long SPARE_BYTES = 32 << 20;

    private static final Method<BackupSteps.Piece, byte[]> READ =
            new Method<>("backup.piece", Network.Lane.BULK, BackupSteps.PIECE_CODEC, Codec.BYTES);

    private final Platform platform;
    private final ControlView control;
    private @Nullable List<Backups.Pin> sweptFor;

    private CaptureFiles(Platform platform, ControlView control) {
        this.platform = platform;
        this.control = control;
    }

    /** Serves this node's captures, each for as long as its backup's pin lasts. Called on the main loop. */
    public static void serve(Links links, ControlView control) {
        CaptureFiles files = new CaptureFiles(links.platform(), control);
        links.rpc()
                .serve(
                        READ,
                        piece -> Async.call(
                                StepServer.loopOf(links.platform()),
                                () -> CompletableFuture.completedFuture(files.read(piece))));
        control.onChange(files::sweep);
    }

    /** Blocks, but forces nothing: a backup that loses a capture begins again. */
    public static Capture write(Links links, long backupId, byte[] snapshot) {
        Disk disk = links.platform().disk();
        if (disk.freeBytes() < SPARE_BYTES + snapshot.length) {
            throw SuretyException.unavailable(links.self() + " has no room on its disk for a backup's snapshot");
        }
        Capture capture = new Capture(
                links.self(),
                links.platform().random().nextLong(),
                snapshot.length,
                Crc32c.of(snapshot, 0, snapshot.length));
        try (DiskFile file = disk.open(pathOf(backupId, capture))) {
            file.write(0, snapshot, 0, snapshot.length);
        }
        return capture;
    }

    /** From whichever node has it. */
    public static CompletableFuture<byte[]> fetch(Links links, BackupSteps.Piece piece) {
        return links.rpc().followUp(piece.capture().node(), READ, piece);
    }

    private byte[] read(BackupSteps.Piece piece) {
        if (platform.disk()
                .list(directoryOf(piece.backupId()))
                .contains(nameOf(piece.capture().token()))) {
            try (DiskFile file = platform.disk().open(pathOf(piece.backupId(), piece.capture()))) {
                if (piece.offset() < file.size()) {
                    return file.readOrZeros(
                            piece.offset(), (int) Math.min(PIECE_BYTES, file.size() - piece.offset()), _ -> {});
                }
            }
        }
        throw new SuretyException(ErrorCode.GONE, piece.capture().node() + " has lost a snapshot");
    }

    private void sweep() {
        List<Backups.Pin> pins = control.map().backups().pins();
        if (!pins.equals(sweptFor)) {
            sweptFor = pins;
            StepServer.loopOf(platform)
                    .execute(() -> platform.disk().list(DIRECTORY).stream()
                            .filter(name -> control.map().backups().pins().stream()
                                    .noneMatch(pin -> nameOf(pin.id()).equals(name)))
                            .forEach(name -> platform.disk().delete(DIRECTORY + "/" + name)));
        }
    }

    private static String pathOf(long backupId, Capture capture) {
        return directoryOf(backupId) + "/" + nameOf(capture.token());
    }

    private static String directoryOf(long backupId) {
        return DIRECTORY + "/" + nameOf(backupId);
    }

    private static String nameOf(long id) {
        return Long.toHexString(id);
    }
}
