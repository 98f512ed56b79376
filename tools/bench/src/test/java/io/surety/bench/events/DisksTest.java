package io.surety.bench.events;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DisksTest {
    @TempDir
    Path dir;

    @BeforeEach
    void needsACompiler() throws InterruptedException {
        assumeTrue(Disks.canBeMade());
    }

    @Test
    void aJvmForcesNoFasterThanItsDiskWrites() throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(new Disks(dir, 1, 2).prefix(0));
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), OneMebibyte.class.getName()));
        command.add(dir.resolve("file").toString());
        assertThat(Long.parseLong(Tools.run(command, "").strip())).isGreaterThanOrEqualTo(500);
    }

    @Test
    void aSlowDiskThatNothingFeltIsAFailure() throws IOException, InterruptedException {
        Disks disks = new Disks(dir, 1, 0);
        assertThatThrownBy(() -> disks.slow(List.of(0), Duration.ofMillis(300), Duration.ZERO))
                .hasMessageContaining("no effect");
    }

    /** Prints how many milliseconds its force took. */
    static final class OneMebibyte {
        private OneMebibyte() {}

        public static void main(String[] arguments) throws IOException {
            try (FileChannel file = FileChannel.open(Path.of(arguments[0]), CREATE, WRITE)) {
                var _ = file.write(ByteBuffer.allocate(1 << 20), 0);
                long startedNs = System.nanoTime();
                file.force(false);
                System.out.println(
                        Duration.ofNanos(System.nanoTime() - startedNs).toMillis());
            }
        }
    }
}
