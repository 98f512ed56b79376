package io.surety.platform.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class JvmThreadsTest {
    @Test
    @Timeout(30)
    void aCompilerIsLoweredOnlyWhereItCanBeRestored() throws IOException, InterruptedException {
        int compiler = firstCompiler();
        int usual = Libc.nicenessOf(compiler);
        boolean allowed = CompletableFuture.supplyAsync(
                        () -> Libc.setNiceness(0, usual + 1) && Libc.setNiceness(0, usual), Thread.ofPlatform()::start)
                .join();

        new JvmThreads().holdBackFor(1_000);
        int nicest = usual;
        for (int look = 0; look < 100 || Libc.nicenessOf(compiler) != usual; look++) {
            nicest = Math.max(nicest, Libc.nicenessOf(compiler));
            Thread.sleep(10);
        }

        assertThat(nicest).isEqualTo(allowed ? Math.min(19, usual + 10) : usual);
        assertThat(Libc.nicenessOf(0)).isEqualTo(usual);
    }

    /** That one never ends. */
    private static int firstCompiler() throws IOException {
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            return threads.filter(thread -> Io.get("read", thread, () -> Files.readString(thread.resolve("comm")))
                            .startsWith("C1 Compiler"))
                    .map(thread -> Integer.parseInt(String.valueOf(thread.getFileName())))
                    .findFirst()
                    .orElseThrow();
        }
    }
}
