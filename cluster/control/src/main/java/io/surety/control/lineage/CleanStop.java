package io.surety.control.lineage;

import io.surety.control.catalog.Token;
import io.surety.mesh.Codec;
import io.surety.platform.Disk;
import io.surety.storage.CheckedFile;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * What a process leaves for the next one. If no other joins between them, their node has taken no part in any later group.
 *
 * @param token that which the process joined under
 * @param version of the last control state that it acted on
 */
record CleanStop(Token token, long version) {
    private static final String FILE = "stopped";
    private static final int FORMAT_VERSION = 1;
    private static final Codec<CleanStop> CODEC = Codec.json(CleanStop.class);

    /** It may be that of any earlier process. */
    static Optional<CleanStop> on(Disk disk) {
        return Optional.ofNullable(CheckedFile.read(disk, FILE, FORMAT_VERSION)).map(CODEC::decode);
    }

    CompletableFuture<Boolean> store(Disk disk) {
        return CheckedFile.write(disk, FILE, FORMAT_VERSION, CODEC.encode(this)).thenApply(_ -> true);
    }
}
