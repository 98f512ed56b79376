package io.surety.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.backup.BackupIndex;
import io.surety.protocol.SuretyException;
import io.surety.storage.CheckedFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A backup's index, also with a checksum that vouches for the damage. It may name no file outside its directory. */
final class BackupTarget {
    private static final BackupIndex INDEX = new BackupIndex(
            -7,
            1_800_000_000_000L,
            new TreeMap<>(Map.of(1L, 1_799_999_995L)),
            List.of(
                    new BackupIndex.Item("feeds/blocks-1-0/log/1_-5.slides", "blocks-1-0", 32 << 20, -1),
                    new BackupIndex.Item("groups/control", "control", 900, 5),
                    new BackupIndex.Item("kept/1800000000000", "kept", 12, 6)));

    private BackupTarget() {}

    static Target create() {
        byte[] content = BackupIndex.CODEC.encode(INDEX);
        return new Decoders(SuretyException.class)
                .add(
                        List.of(CheckedFile.wrap(1, content)),
                        file -> assertThat(BackupIndex.readFrom(_ -> file)).isEqualTo(INDEX))
                .add(List.of(content), BackupTarget::readContent);
    }

    private static void readContent(byte[] content) {
        Path directory = Path.of("backup");
        assertThat(BackupIndex.readFrom(_ -> CheckedFile.wrap(1, content)).items())
                .allMatch(item -> directory.resolve(item.path()).normalize().startsWith(directory));
    }
}
