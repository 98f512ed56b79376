package io.surety.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportFileTest {
    @TempDir
    Path dir;

    /** Processes in two containers have the same id, as these exports do. */
    @Test
    void exportsToOneFolderShareNoFile() throws IOException {
        ExportFile first = ExportFile.of(dir.resolve("a.csv"));
        ExportFile second = ExportFile.of(dir.resolve("b.csv"));
        Files.writeString(first.partial(), "a");
        Files.writeString(second.partial(), "b");
        first.publish();
        assertThat(dir.resolve("a.csv")).hasContent("a");
        assertThat(dir.resolve("b.csv")).doesNotExist();
    }

    @Test
    void aPrivateFileStaysPrivateAndALinkIsFollowed() throws IOException {
        Path old = Files.writeString(dir.resolve("old.csv"), "old");
        Files.setPosixFilePermissions(old, PosixFilePermissions.fromString("rw-------"));
        ExportFile file = ExportFile.of(Files.createSymbolicLink(dir.resolve("link.csv"), old));
        Files.writeString(file.partial(), "new");
        assertThat(modeOf(file.partial().getParent())).isEqualTo("rwx------");
        file.publish();
        assertThat(old).hasContent("new");
        assertThat(modeOf(old)).isEqualTo("rw-------");
    }

    private static String modeOf(Path file) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
    }
}
