package io.surety.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the launcher in a mock release, whose JVM prints the cache's path and then its own arguments. */
class LauncherTest {
    @TempDir
    Path root;

    @BeforeEach
    void install() throws IOException {
        write("surety", Files.readString(Path.of("../../surety")));
        write("jdk/release", "JAVA_VERSION=\"25.0.1\"\n");
        write("jdk/bin/javac", "");
        write("jdk/bin/java", "#!/bin/sh\nprintf '%s\\n' \"$SURETY_AOT_CACHE\" \"$@\"\n");
        write("dist/surety.jar", "main");
        write("dist/lib/storage.jar", "storage");
    }

    @ParameterizedTest
    @ValueSource(strings = {"jdk/release", "dist/surety.jar", "dist/lib/storage.jar"})
    void aCacheIsNotUsedOnceAFileHasChanged(String file) throws IOException {
        String cache = launchNode().getFirst();
        Files.writeString(Path.of(cache), "");
        assertThat(launchNode()).contains("-XX:AOTCache=" + cache);

        write(file, "JAVA_VERSION=\"25.0.2\"\n");

        assertThat(launchNode()).contains("node").noneMatch(argument -> argument.startsWith("-XX:AOTCache"));
    }

    @Test
    void aCacheInTheUsersOwnFolderIsUsedUnlessTheInstallationHasOne() throws IOException {
        Path installed = Path.of(launchNode().getFirst());
        write("cache/" + installed.getFileName(), "");
        assertThat(launchNode())
                .contains("-XX:AOTCache=" + root.resolve("cache").resolve(installed.getFileName()));

        Files.writeString(installed, "");
        assertThat(launchNode()).contains("-XX:AOTCache=" + installed);
    }

    @Test
    void withNoLocaleTheJvmIsGivenOneThatHasEveryCharacter() throws IOException {
        write("jdk/bin/java", "#!/bin/sh\nlocale charmap\n");
        ProcessBuilder launcher =
                new ProcessBuilder("bash", root.resolve("surety").toString(), "results");
        launcher.environment().keySet().removeIf(name -> name.startsWith("LANG") || name.startsWith("LC_"));
        launcher.environment().put("JAVA_HOME", root.resolve("jdk").toString());
        assertThat(launcher.start().getInputStream()).hasContent("UTF-8");
    }

    @ParameterizedTest
    @ValueSource(strings = {"-Xshare:off", "-Xmx1g -XX:+UseSerialGC"})
    void aCacheIsNotOfferedBesideOptionsWithWhichTheJvmWouldExit(String options) throws IOException {
        Files.writeString(Path.of(launchNode().getFirst()), "");

        assertThat(launchNode(options)).contains("node").noneMatch(argument -> argument.contains(".aot"));
    }

    private List<String> launchNode() throws IOException {
        return launchNode("");
    }

    private List<String> launchNode(String options) throws IOException {
        ProcessBuilder launcher =
                new ProcessBuilder("bash", root.resolve("surety").toString(), "node");
        launcher.environment().put("JAVA_HOME", root.resolve("jdk").toString());
        launcher.environment().put("SURETY_JAVA_OPTS", options);
        launcher.environment().put("CACHE_DIRECTORY", root.resolve("cache").toString());
        return new String(launcher.start().getInputStream().readAllBytes(), UTF_8)
                .lines()
                .toList();
    }

    private void write(String file, String content) throws IOException {
        Path path = root.resolve(file);
        Files.createDirectories(path.getParent());
        assertThat(Files.writeString(path, content).toFile().setExecutable(true))
                .isTrue();
    }
}
