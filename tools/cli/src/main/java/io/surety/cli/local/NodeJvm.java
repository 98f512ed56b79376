package io.surety.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.cli.Main;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Starts a JVM as the launcher starts a node's. */
public final class NodeJvm {
    /** The option that has a JVM write a cache as it exits. It cannot use one meanwhile. */
    public static final String RECORD_TO = "-XX:AOTCacheOutput=";

    private NodeJvm() {}

    /** Where the launcher looks for the classes and profiles that were recorded with this JDK. There may be none. */
    public static Optional<Path> aotCache() {
        return Optional.ofNullable(System.getenv("SURETY_AOT_CACHE")).map(Path::of);
    }

    /** With none of the user's options. */
    public static List<String> plainCommand() throws IOException {
        return command(List.of(), "");
    }

    static List<String> command(List<String> moreOptions) throws IOException {
        return command(moreOptions, System.getenv().getOrDefault("SURETY_JAVA_OPTS", ""));
    }

    private static List<String> command(List<String> moreOptions, String userOptions) throws IOException {
        List<String> java = new ArrayList<>();
        java.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        java.addAll(optionsIn("node-jvm.options"));
        if (System.getProperty("os.name").equals("Linux")) {
            java.addAll(optionsIn("node-jvm-linux.options"));
        }
        if (moreOptions.stream().noneMatch(option -> option.startsWith(RECORD_TO))) {
            aotCache().filter(Files::exists).ifPresent(cache -> java.add("-XX:AOTCache=" + cache));
        }
        java.addAll(moreOptions);
        Stream.of(userOptions.split("\\s+", -1))
                .filter(option -> !option.isEmpty())
                .forEach(java::add);
        String classPath = Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
        java.addAll(List.of("-cp", classPath, Main.class.getName()));
        return java;
    }

    private static List<String> optionsIn(String resource) throws IOException {
        try (InputStream options = Objects.requireNonNull(NodeJvm.class.getResourceAsStream(resource))) {
            return new String(options.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        }
    }
}
