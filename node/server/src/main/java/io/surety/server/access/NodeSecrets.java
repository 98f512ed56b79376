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
    /** For clients only. Peers keep the cluster's authority, since anyone whom it certifies can pose as a node. */
    private static final String OWN_CERTIFICATE = "server.pem";

    private static final String OWN_KEY = "server.key";

    public static NodeSecrets read(Path directory) throws IOException {
        boolean own = Files.exists(directory.resolve(OWN_CERTIFICATE)) || Files.exists(directory.resolve(OWN_KEY));
        return new NodeSecrets(
                PeerTls.read(
                        directory.resolve(AUTHORITY),
                        directory.resolve(CERTIFICATE),
                        ownersOnly(directory.resolve(KEY))),
                Access.read(
                        directory.resolve(own ? OWN_CERTIFICATE : CERTIFICATE),
                        ownersOnly(directory.resolve(own ? OWN_KEY : KEY)),
                        own,
                        directory.resolve(TOKEN_HASHES)));
    }

    private static Path ownersOnly(Path key) throws IOException {
        if (Files.getPosixFilePermissions(key).contains(PosixFilePermission.OTHERS_READ)) {
            throw new IOException("anyone can read " + key + "; run chmod 600 on it");
        }
        return key;
    }
}
