package io.surety.cli;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.util.HashSet;
import java.util.Set;

/** A file that appears only once it is whole. Until then it is in a private folder, which no other export can have. */
record ExportFile(Path partial, Path target) {
    /** A link is followed. The partial file is deleted at exit. */
    static ExportFile of(Path out) throws IOException {
        Path target = Files.exists(out) ? out.toRealPath() : out.toAbsolutePath();
        Path folder = target.getParent();
        if (folder == null || !Files.isDirectory(folder) || (Files.exists(target) && !Files.isRegularFile(target))) {
            throw new IllegalArgumentException(
                    "--out must name a file in a folder that exists, and " + out + " does not");
        }
        Path own = Files.createTempDirectory(folder, ".surety-export-");
        Path partial = own.resolve("partial");
        own.toFile().deleteOnExit();
        partial.toFile().deleteOnExit();
        return new ExportFile(partial, target);
    }

    void publish() throws IOException {
        try (FileChannel file = FileChannel.open(partial, StandardOpenOption.WRITE)) {
            file.force(true);
        }
        PosixFileAttributeView access = Files.getFileAttributeView(partial, PosixFileAttributeView.class);
        if (access != null && Files.exists(target)) {
            copyAccess(Files.readAttributes(target, PosixFileAttributes.class), access);
        }
        Files.move(partial, target, StandardCopyOption.ATOMIC_MOVE);
    }

    private static void copyAccess(PosixFileAttributes old, PosixFileAttributeView access) throws IOException {
        Set<PosixFilePermission> mode = new HashSet<>(old.permissions());
        try {
            access.setGroup(old.group());
            access.setOwner(old.owner());
        } catch (FileSystemException _) {
            // Only root may give a file away. What one group was allowed must not pass to another.
            if (!access.readAttributes().group().equals(old.group())) {
                mode.removeIf(permission -> permission.name().startsWith("GROUP"));
            }
        }
        if (!mode.equals(access.readAttributes().permissions())) {
            access.setPermissions(mode);
        }
    }
}
