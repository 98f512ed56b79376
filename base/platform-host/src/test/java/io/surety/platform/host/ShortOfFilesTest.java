package io.surety.platform.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A process that really has no descriptor left. Languages but English need the C library's translations. */
class ShortOfFilesTest {
    @ParameterizedTest
    @CsvSource({"en,Too many", "de,Zu viele", "ru,Слишком"})
    void waitsForADescriptorInAnyLanguage(String language, String words, @TempDir Path top) throws Exception {
        Files.createDirectory(top.resolve("inner"));
        ProcessBuilder builder = new ProcessBuilder(
                        "sh",
                        "-c",
                        "ulimit -n 256 && exec \"$@\"",
                        "sh",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-Dstdout.encoding=UTF-8",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Walker.class.getName(),
                        top.toString())
                .redirectErrorStream(true);
        builder.environment().put("LC_ALL", "C.UTF-8");
        builder.environment().put("LANGUAGE", language);
        Process walker = builder.start();
        String said = new String(walker.getInputStream().readAllBytes(), UTF_8);

        assertThat(walker.waitFor()).as(said).isZero();
        assertThat(said).contains("found 2");
        assumeThat(said).contains(words);
    }

    /** Frees one descriptor at each failure, so its walk fails first at the top and then halfway. */
    static final class Walker {
        private Walker() {}

        public static void main(String[] arguments) {
            Path top = Path.of(arguments[0]);
            List<FileChannel> held = new ArrayList<>();
            Io.Call<Long> walk = () -> {
                try (Stream<Path> tree = Files.walk(top)) {
                    return tree.count();
                } catch (IOException | UncheckedIOException e) {
                    held.removeLast().close();
                    throw e;
                }
            };
            // Classes are loaded while their files can be opened.
            var _ = Io.get("walk", top, walk);
            try {
                while (true) {
                    held.add(FileChannel.open(top));
                }
            } catch (IOException full) {
                System.out.println(full.getMessage());
            }
            System.out.println("found " + Io.get("walk", top, walk));
        }
    }
}
