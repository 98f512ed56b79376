package io.surety.server.webhook;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.manifest.WebhookDefinition;
import io.surety.sql.manifest.Yaml;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** A node's file of the only places that it sends to. It is read at each use, so an edit needs no restart. No error quotes it. */
public record Receivers(@Nullable Path file) {
    public static final String FILE_NAME = "receivers.yaml";
    public static final Receivers NONE = new Receivers(null);

    private static final List<String> FIELDS = List.of("url", "headers", "ca", "plain_http");
    private static final int MAX_PORT = 65_535;

    /** Refuses a webhook that this node could not send. It contacts nobody. */
    public void require(WebhookDefinition webhook) {
        try {
            var _ = find(webhook.receiver());
        } catch (Undelivered unusable) {
            throw new SuretyException(
                    ErrorCode.INVALID_MANIFEST, "webhooks." + webhook.name() + ".receiver: " + unusable.getMessage());
        }
    }

    Receiver find(String name) throws Undelivered {
        if (file == null) {
            throw new Undelivered("the node has no receivers: start it with --receivers FILE");
        }
        JsonNode entry = read(file).path(name);
        if (entry.isMissingNode()) {
            throw new Undelivered(file + " has no receiver " + name);
        }
        try {
            if (!entry.isObject() || !FIELDS.containsAll(entry.propertyNames())) {
                throw new Undelivered("its fields are " + String.join(", ", FIELDS));
            }
            return new Receiver(request(url(entry), entry.path("headers")), authorities(file, entry.path("ca")));
        } catch (Undelivered wrong) {
            throw new Undelivered("receiver " + name + " in " + file + ": " + wrong.getMessage());
        }
    }

    private static JsonNode read(Path file) throws Undelivered {
        try {
            if (Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ)) {
                throw new Undelivered("anyone can read " + file + "; run chmod 600 on it");
            }
            return Yaml.MAPPER.readTree(Files.readString(file));
        } catch (IOException e) {
            throw new Undelivered("cannot read " + file + " (" + e.getClass().getSimpleName() + ")");
        } catch (JacksonException e) {
            throw new Undelivered(file + " is not valid YAML"
                    + (e.getLocation() == null
                            ? ""
                            : ", near line " + e.getLocation().getLineNr()));
        }
    }

    private static URI url(JsonNode entry) throws Undelivered {
        URI url;
        try {
            url = URI.create(entry.path("url").stringValue(""));
        } catch (IllegalArgumentException _) {
            throw new Undelivered("url has a character that must be escaped");
        }
        boolean plain = "http".equals(url.getScheme());
        if (!(plain || "https".equals(url.getScheme())) || url.getHost() == null || url.getPort() > MAX_PORT) {
            throw new Undelivered("url must be like https://HOST[:PORT]/PATH, with no underscore in HOST");
        }
        if (url.getRawUserInfo() != null) {
            throw new Undelivered("put the user and password in an Authorization header, not in url");
        }
        if (plain && !isLoopback(url.getHost()) && !entry.path("plain_http").booleanValue(false)) {
            throw new Undelivered(
                    "anyone on the way could read the results and headers. Use https, or set plain_http: true");
        }
        return url;
    }

    private static boolean isLoopback(String host) {
        try {
            return host.equals("localhost") || InetAddress.ofLiteral(host).isLoopbackAddress();
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    private static HttpRequest request(URI url, JsonNode headers) throws Undelivered {
        if (!headers.isMissingNode()
                && !(headers.isObject() && headers.valueStream().allMatch(JsonNode::isString))) {
            throw new Undelivered("headers must map names to text");
        }
        if (!headers.valueStream()
                .allMatch(value -> StandardCharsets.US_ASCII.newEncoder().canEncode(value.asString()))) {
            throw new Undelivered("a header's value must be ASCII: encode other letters as the receiver expects them");
        }
        HttpRequest.Builder request = HttpRequest.newBuilder(url)
                .header("Content-Type", "application/json")
                .header("User-Agent", "surety");
        try {
            for (Map.Entry<String, JsonNode> header : headers.properties()) {
                request.setHeader(header.getKey(), header.getValue().asString());
            }
        } catch (IllegalArgumentException _) {
            throw new Undelivered(
                    "a header is malformed, or is one that cannot be set, such as Host or Content-Length");
        }
        return request.build();
    }

    private static List<Certificate> authorities(Path file, JsonNode name) throws Undelivered {
        if (name.isMissingNode()) {
            return List.of();
        }
        try (InputStream in = Files.newInputStream(file.resolveSibling(name.stringValue("")))) {
            List<Certificate> all =
                    List.copyOf(CertificateFactory.getInstance("X.509").generateCertificates(in));
            if (all.isEmpty()) {
                throw new CertificateException();
            }
            return all;
        } catch (IOException | CertificateException | IllegalArgumentException _) {
            throw new Undelivered("ca must name a readable file of PEM certificates");
        }
    }
}
