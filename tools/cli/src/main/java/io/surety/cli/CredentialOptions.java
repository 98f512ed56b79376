package io.surety.cli;

import io.surety.client.ClusterApi;
import io.surety.client.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options by which a command gets into a secured cluster. They name files, since others can read a command line. */
final class CredentialOptions {
    @Option(
            names = "--ca",
            paramLabel = "FILE",
            defaultValue = "${env:SURETY_CA}",
            description = "A secured cluster's ca.pem. Default: $SURETY_CA.")
    @Nullable
    Path authorityFile;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            defaultValue = "${env:SURETY_TOKEN_FILE}",
            description = "One of its .token files. Default: $SURETY_TOKEN_FILE.")
    @Nullable
    Path tokenFile;

    ClusterApi api(List<String> urls) throws IOException {
        if (authorityFile != null && tokenFile != null) {
            return new ClusterApi(urls, Credentials.read(authorityFile, tokenFile));
        }
        if (authorityFile != null || tokenFile != null) {
            throw new IllegalArgumentException(
                    "a secured cluster needs both --ca and --token-file, or SURETY_CA and SURETY_TOKEN_FILE");
        }
        return new ClusterApi(urls, Credentials.NONE);
    }
}
