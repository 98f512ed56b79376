package io.surety.cli.ingest;

import io.surety.text.Gzip;
import io.surety.text.TextReader;
import java.io.BufferedInputStream;
import java.io.Console;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;
import org.jspecify.annotations.Nullable;

/** A file to load, or {@code -} for standard input. */
public record Source(String path) {
    static final int BUFFER_BYTES = 1 << 16;
    private static final Pattern PATTERN_PART = Pattern.compile("\\{([^{}]+)}|.");
    private static final Pattern TOUCHING = Pattern.compile("[*}]\\{|}\\*");

    public String name() {
        return isStandardInput() ? "standard input" : path;
    }

    /** Whether its rows may come slowly, as from a pipe. */
    public boolean live() {
        return isStandardInput() || !Files.isRegularFile(Path.of(path));
    }

    public TextReader.Format formatByName() {
        return path.toLowerCase(Locale.ROOT).matches(".*\\.(ndjson|jsonl|json)(\\.gz)?")
                ? TextReader.Format.NDJSON
                : TextReader.Format.CSV;
    }

    /** The text that each {column} of a pattern stands for, at the end of its path. */
    public Map<String, String> columnsInPath(String pattern) {
        if (TOUCHING.matcher(pattern).find()) {
            throw new IllegalArgumentException("--from-name '" + pattern
                    + "' has a {column} beside another or a *: put the text between them that shows where one ends");
        }
        List<String> columns = new ArrayList<>();
        String regex = PATTERN_PART.matcher(pattern).replaceAll(part -> {
            if (part.group(1) != null) {
                columns.add(part.group(1));
                return "([^/]+?)";
            }
            return part.group().equals("*") ? "[^/]*" : Matcher.quoteReplacement(Pattern.quote(part.group()));
        });
        Matcher match = Pattern.compile("(?:^|/)" + regex + "$").matcher(path);
        if (isStandardInput() || !match.find()) {
            throw new IllegalArgumentException(name() + " does not match --from-name '" + pattern + "'");
        }
        Map<String, String> values = new LinkedHashMap<>();
        for (int index = 0; index < columns.size(); index++) {
            values.put(columns.get(index), match.group(index + 1));
        }
        return values;
    }

    public void checkExists() throws NoSuchFileException {
        if (!isStandardInput() && !Files.exists(Path.of(path))) {
            throw new NoSuchFileException(path);
        }
    }

    /** Its text, inflated if it is gzipped. A terminal shows how much of a file has been read. */
    public InputStream open() throws IOException {
        InputStream raw = openRaw();
        if (!live()
                && Optional.ofNullable(System.console())
                        .filter(Console::isTerminal)
                        .isPresent()) {
            raw = ProgressBar.wrap(
                    raw,
                    new ProgressBarBuilder()
                            .setTaskName(String.valueOf(Path.of(path).getFileName()))
                            .setInitialMax(Files.size(Path.of(path)))
                            .setStyle(ProgressBarStyle.ASCII)
                            .setUnit(" KiB", 1024)
                            .clearDisplayOnFinish());
        }
        return inflated(raw);
    }

    IOException named(IOException failure) {
        return new IOException(
                name() + ": " + Objects.requireNonNullElse(failure.getMessage(), "it ends too soon"), failure);
    }

    InputStream openRaw() throws IOException {
        return isStandardInput() ? System.in : new FileInputStream(path);
    }

    InputStream openUnbuffered() throws IOException {
        return isStandardInput() ? new FileInputStream(FileDescriptor.in) : new FileInputStream(path);
    }

    /** Null unless it is standard input, and that is a file. They share one position, and close together. */
    @Nullable
    FileChannel redirectedFile() {
        return isStandardInput() && Files.isRegularFile(Path.of("/dev/stdin"))
                ? new FileInputStream(FileDescriptor.in).getChannel()
                : null;
    }

    static InputStream inflated(InputStream raw) throws IOException {
        BufferedInputStream in = new BufferedInputStream(raw, BUFFER_BYTES);
        return isGzipped(in) ? Gzip.inflate(in) : in;
    }

    /** Leaves it at its start. */
    static boolean isGzipped(BufferedInputStream in) throws IOException {
        in.mark(2);
        boolean gzipped = Gzip.beginsWith(in.read(), in.read());
        in.reset();
        return gzipped;
    }

    private boolean isStandardInput() {
        return path.equals("-");
    }
}
