package io.surety.server.http;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the dashboard from this module's resources. */
final class DashboardFiles {
    /**
     * For every reply: a page may run and fetch only what this node serves, and can never turn text into markup. It may load
     * images, which is how it finds another node that answers.
     */
    static final String CONTENT_SECURITY_POLICY = "default-src 'none'; script-src 'self'; style-src 'self';"
            + " img-src http: https:; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
            + " require-trusted-types-for 'script'; trusted-types 'none'";

    private static final Pattern FILE_NAME = Pattern.compile("[a-z]+\\.([a-z]+)");
    private static final Map<String, String> MEDIA_TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

    private DashboardFiles() {}

    static CompletableFuture<Reply> get(String name) {
        Matcher parts = FILE_NAME.matcher(name);
        try (InputStream file =
                parts.matches() ? DashboardFiles.class.getResourceAsStream("/io/surety/dashboard/" + name) : null) {
            if (file == null) {
                throw new SuretyException(ErrorCode.NOT_FOUND, "the dashboard has no file " + name);
            }
            return CompletableFuture.completedFuture(
                    new Reply.Whole(200, MEDIA_TYPES.get(parts.group(1)) + "; charset=utf-8", file.readAllBytes()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
