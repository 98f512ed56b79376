package io.surety.server.access;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** The administrator's directory: the authority, the tokens, and what to copy to each node. No secret in it is ever replaced. */
public record ClusterSecrets(Path directory) {
    private static final String AUTHORITY_KEY = "ca.key";
    private static final String SHARED_NAMES = "shared-names";
    private static final int TOKEN_BYTES = 32;

    public Path authorityFile() {
        return directory.resolve(NodeSecrets.AUTHORITY);
    }

    public Path tokenFile(Role role) {
        return directory.resolve(role + ".token");
    }

    /** Adds a name, such as a load balancer's, to every certificate that is made from now on. */
    public void share(String name) throws IOException {
        requireHost(name);
        Path file = directory.resolve(SHARED_NAMES);
        if (!Files.exists(file)) {
            write(file, "");
        }
        List<String> names = sharedNames();
        if (!names.contains(name)) {
            Files.write(file, Stream.concat(names.stream(), Stream.of(name)).toList());
        }
    }

    /** Makes whatever the node at this host lacks, and returns its directory. */
    public Path provide(String host) throws IOException {
        requireHost(host);
        List<String> shared = sharedNames();
        Path node = directory.resolve("nodes").resolve(host);
        try {
            if (!Files.exists(authorityFile())) {
                create();
            }
            if (!Files.exists(node.resolve(NodeSecrets.CERTIFICATE))) {
                issue(Stream.concat(Stream.of(host), shared.stream()).toList(), node);
            }
            for (String name : shared) {
                if (!Authority.names(Files.readString(node.resolve(NodeSecrets.CERTIFICATE)), name)) {
                    throw new IOException("the certificate in " + node + " was made without the name " + name
                            + ": delete that directory, run this again, and give the node its new copy. Or take the name out of "
                            + directory.resolve(SHARED_NAMES));
                }
            }
            return node;
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot make certificates in " + directory + ": " + e.getMessage(), e);
        }
    }

    private static void requireHost(String host) {
        if (!host.matches("[\\p{Alnum}][\\p{Alnum}.-]*") && !NetUtil.isValidIpV6Address(host)) {
            throw new IllegalArgumentException("'" + host + "' is not a host name or an IP address");
        }
    }

    private List<String> sharedNames() throws IOException {
        Path file = directory.resolve(SHARED_NAMES);
        return Files.exists(file)
                ? Files.readAllLines(file).stream()
                        .map(String::strip)
                        .filter(name -> !name.isEmpty())
                        .toList()
                : List.of();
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

    private void issue(List<String> hosts, Path node) throws IOException, GeneralSecurityException {
        Authority.Identity authority = new Authority.Identity(
                Files.readString(authorityFile()), Files.readString(directory.resolve(AUTHORITY_KEY)));
        Authority.Identity identity = Authority.issue(authority, hosts);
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
