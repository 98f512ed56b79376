package io.surety.server.access;

import io.surety.platform.host.PeerTls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;

/** What one node reads from its directory of secrets. */
public record NodeSecrets(PeerTls peers, Access clients) {
    static final String AUTHORITY = "ca.pem";
    static final String CERTIFICATE = "node.pem";
    static final String KEY = "node.key";
    static final String TOKEN_HASHES = "tokens.sha256";

    public static NodeSecrets read(Path directory) throws IOException {
        Path key = directory.resolve(KEY);
        Path certificate = directory.resolve(CERTIFICATE);
        if (Files.getPosixFilePermissions(key).contains(PosixFilePermission.OTHERS_READ)) {
            throw new IOException("anyone can read " + key + "; run chmod 600 on it");
        }
        return new NodeSecrets(
                PeerTls.read(directory.resolve(AUTHORITY), certificate, key),
                Access.read(certificate, key, directory.resolve(TOKEN_HASHES)));
    }
}
