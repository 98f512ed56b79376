package io.surety.server.access;

import io.surety.platform.host.PeerTls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;

/** What one node reads from its directory of secrets. */
public record NodeSecrets(PeerTls peers, Access clients) {
    static final String AUTHORITY = "ca.pem";
    static final String TOKEN_HASHES = "tokens.sha256";

    /** Certificates and their keys are named NAME.pem and NAME.key. */
    static final String NODE = "node";

    /** Ends the name of a second certificate, for clients that know only RSA. */
    static final String RSA = "-rsa";

    /** For clients only. Peers keep the cluster's authority, since anyone whom it certifies can pose as a node. */
    private static final String OWN = "server";

    public static NodeSecrets read(Path directory) throws IOException {
        String shown = Files.exists(certificate(directory, OWN)) || Files.exists(key(directory, OWN)) ? OWN : NODE;
        boolean withRsa = Files.exists(certificate(directory, shown + RSA));
        return new NodeSecrets(
                PeerTls.read(
                        directory.resolve(AUTHORITY), certificate(directory, NODE), ownersOnly(key(directory, NODE))),
                Access.read(
                        new ClientTls(
                                pair(directory, shown),
                                withRsa ? pair(directory, shown + RSA) : null,
                                new FailedHandshakes()),
                        directory.resolve(TOKEN_HASHES)));
    }

    static Path certificate(Path directory, String name) {
        return directory.resolve(name + ".pem");
    }

    static Path key(Path directory, String name) {
        return directory.resolve(name + ".key");
    }

    private static ClientTls.Pair pair(Path directory, String name) throws IOException {
        return new ClientTls.Pair(certificate(directory, name), ownersOnly(key(directory, name)), name.startsWith(OWN));
    }

    private static Path ownersOnly(Path key) throws IOException {
        if (Files.getPosixFilePermissions(key).contains(PosixFilePermission.OTHERS_READ)) {
            throw new IOException("anyone can read " + key + "; run chmod 600 on it");
        }
        return key;
    }
}
