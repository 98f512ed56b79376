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

    boolean isBroken() {
        return disk.list(FOLDER).stream().anyMatch(name -> !name.equals(identityOf(FOLDER + "/" + name)));
    }

    /** It takes a new file, since a copy that is put back over the directory would leave the old one in place. */
    void renew() {
        List<String> earlier = disk.list(FOLDER);
        disk.delete(UNNAMED);
        disk.open(UNNAMED).close();
        disk.move(UNNAMED, FOLDER + "/" + identityOf(UNNAMED));
        for (String name : earlier) {
            // Unlike a deletion, a move outlasts a loss of power.
            disk.move(FOLDER + "/" + name, UNNAMED);
            disk.delete(UNNAMED);
        }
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
