package io.surety.server.access;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;

/** The administrator's directory: the authority, the tokens, and what to copy to each node. Nothing in it is ever replaced. */
public record ClusterSecrets(Path directory) {
    private static final String AUTHORITY_KEY = "ca.key";
    private static final int TOKEN_BYTES = 32;

    public Path authorityFile() {
        return directory.resolve(NodeSecrets.AUTHORITY);
    }

    public Path tokenFile(Role role) {
        return directory.resolve(role + ".token");
    }

    /** Makes whatever the node at this host lacks, and returns its directory. */
    public Path provide(String host) throws IOException {
        if (!host.matches("[\\p{Alnum}:][\\p{Alnum}:.-]*")) {
            throw new IllegalArgumentException("'" + host + "' is not a host name or an IP address");
        }
        Path node = directory.resolve("nodes").resolve(host);
        try {
            if (!Files.exists(authorityFile())) {
                create();
            }
            if (!Files.exists(node.resolve(NodeSecrets.CERTIFICATE))) {
                issue(host, node);
            }
            return node;
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot make certificates in " + directory + ": " + e.getMessage(), e);
        }
    }

    private void create() throws IOException, GeneralSecurityException {
        StringBuilder hashes = new StringBuilder();
        for (Role role : Role.values()) {
            byte[] random = new byte[TOKEN_BYTES];
            new SecureRandom().nextBytes(random);
            String token = HexFormat.of().formatHex(random);
            write(tokenFile(role), token + "\n");
            hashes.append(role).append(' ').append(Access.hash(token)).append('\n');
        }
        write(directory.resolve(NodeSecrets.TOKEN_HASHES), hashes.toString());
        Authority.Identity authority = Authority.create();
        write(directory.resolve(AUTHORITY_KEY), authority.key);
        write(authorityFile(), authority.certificate);
    }

    private void issue(String host, Path node) throws IOException, GeneralSecurityException {
        Authority.Identity authority = new Authority.Identity(
                Files.readString(authorityFile()), Files.readString(directory.resolve(AUTHORITY_KEY)));
        Authority.Identity identity = Authority.issue(authority, host);
        write(node.resolve(NodeSecrets.AUTHORITY), authority.certificate);
        write(node.resolve(NodeSecrets.TOKEN_HASHES), Files.readString(directory.resolve(NodeSecrets.TOKEN_HASHES)));
        write(node.resolve(NodeSecrets.KEY), identity.key);
        write(node.resolve(NodeSecrets.CERTIFICATE), identity.certificate);
    }

    /** The mode is set as the file is made, so there is no moment at which another user could open it. */
    private static void write(Path file, String text) throws IOException {
        Files.createDirectories(
                file.toAbsolutePath().getParent(),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        if (Files.exists(file)) {
            throw new IOException(
                    file + " exists, but the certificate that goes with it does not; use a new directory");
        }
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(file, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    }
}
