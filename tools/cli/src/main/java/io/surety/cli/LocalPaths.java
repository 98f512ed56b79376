package io.surety.cli;

import java.nio.file.Path;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Reads an argument that names a file or folder. */
final class LocalPaths {
    /** Java would take {@code s3://lake} for the local folder {@code s3:/lake}. */
    private static final Pattern URL = Pattern.compile("[A-Za-z][A-Za-z0-9+.:-]*:/.*", Pattern.DOTALL);

    private LocalPaths() {}

    static Path parse(String argument) {
        if (URL.matcher(argument).matches()) {
            throw new TypeConversionException("'" + argument + "' is a URL, and only a path on this machine will do."
                    + " Mount that storage, or copy to or from it with its own tool."
                    + " If you mean a local path, begin it with ./");
        }
        return Path.of(argument);
    }
}
