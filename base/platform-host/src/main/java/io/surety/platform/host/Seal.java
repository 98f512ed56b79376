package io.surety.platform.host;

import io.surety.platform.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;

/** Tells a data directory from its copies, by an empty file that is named after its own inode and time of birth. */
record Seal(Disk disk, Path root) {
    private static final String FOLDER = "seal";
    private static final String UNNAMED = "seal.new";

    /** An operator's word that the directory has gone back. It is a plain file at the top, which a node can move even if root made it. */
    private static final String BROKEN = "seal.broken";

    boolean isBroken() {
        return isDeclaredBroken()
                || disk.list(FOLDER).stream().anyMatch(name -> !name.equals(identityOf(FOLDER + "/" + name)));
    }

    /** It takes a new file, since a copy that is put back over the directory would leave the old one in place. */
    void renew() {
        List<String> earlier = disk.list(FOLDER);
        disk.delete(UNNAMED);
        disk.open(UNNAMED).close();
        disk.move(UNNAMED, FOLDER + "/" + identityOf(UNNAMED));
        earlier.forEach(name -> discard(FOLDER + "/" + name));
        if (isDeclaredBroken()) {
            discard(BROKEN);
        }
    }

    private boolean isDeclaredBroken() {
        return Files.exists(root.resolve(BROKEN));
    }

    /** Unlike a deletion, a move outlasts a loss of power. */
    private void discard(String path) {
        disk.move(path, UNNAMED);
        disk.delete(UNNAMED);
    }

    private String identityOf(String path) {
        Path file = root.resolve(path);
        try {
            return Files.getAttribute(file, "unix:ino") + "-"
                    + Files.readAttributes(file, BasicFileAttributes.class)
                            .creationTime()
                            .toMillis();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
