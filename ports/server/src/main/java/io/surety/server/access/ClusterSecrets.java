package io.surety.server.access;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The administrator's directory: the authority, the tokens, and what to copy to each node. No secret in it is ever replaced,
 * and each file appears whole, so that a run that was interrupted can be finished by the next. */
public record ClusterSecrets(Path directory) {
    private static final String AUTHORITY_KEY = "ca.key";
    private static final String SHARED_NAMES = "shared-names";
    private static final String NODES = "nodes";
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
        List<String> names = sharedNames();
        if (!names.contains(name)) {
            write(file, Stream.concat(names.stream(), Stream.of(name)).collect(Collectors.joining("\n", "", "\n")));
        }
    }

    /** Makes whatever the node at this host lacks, and returns its directory. */
    public Path provide(String host) throws IOException {
        requireHost(host);
        List<String> shared = sharedNames();
        Path node = directory.resolve(NODES).resolve(host);
        try {
            if (!Files.exists(authorityFile())) {
                create();
            }
            List<String> hosts = Stream.concat(Stream.of(host), shared.stream()).toList();
            if (!Files.exists(NodeSecrets.certificate(node, NodeSecrets.NODE))) {
                issue(hosts, node, NodeSecrets.NODE, Authority.newKeys());
            }
            for (String name : shared) {
                if (!Authority.names(Files.readString(NodeSecrets.certificate(node, NodeSecrets.NODE)), name)) {
                    throw new IOException("the certificate in " + node + " was made without the name " + name
                            + ": delete that directory, run this again, and give the node its new copy. Or take the name out of "
                            + directory.resolve(SHARED_NAMES));
                }
            }
            String rsa = NodeSecrets.NODE + NodeSecrets.RSA;
            // A node works without it, so a directory whose authority's key is kept elsewhere is left as it is.
            if (!Files.exists(NodeSecrets.certificate(node, rsa)) && Files.exists(directory.resolve(AUTHORITY_KEY))) {
                issue(hosts, node, rsa, Authority.newRsaKeys());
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
        if (Files.exists(directory.resolve(NODES))) {
            throw new IOException("the nodes in " + directory + " have certificates, but " + authorityFile()
                    + " is missing; put it back, or use a new directory");
        }
        StringBuilder hashes = new StringBuilder();
        for (Role role : Role.values()) {
            if (!Files.exists(tokenFile(role))) {
                byte[] random = new byte[TOKEN_BYTES];
                new SecureRandom().nextBytes(random);
                write(tokenFile(role), HexFormat.of().formatHex(random) + "\n");
            }
            String token = Files.readString(tokenFile(role)).strip();
            if (token.isEmpty()) {
                throw new IOException(tokenFile(role) + " is empty; delete it, and run this again");
            }
            hashes.append(role).append(' ').append(Access.hash(token)).append('\n');
        }
        write(directory.resolve(NodeSecrets.TOKEN_HASHES), hashes.toString());
        writePair(Authority.create(), directory.resolve(AUTHORITY_KEY), authorityFile());
    }

    private void issue(List<String> hosts, Path node, String name, KeyPair keys)
            throws IOException, GeneralSecurityException {
        Authority.Identity authority = new Authority.Identity(
                Files.readString(authorityFile()), Files.readString(directory.resolve(AUTHORITY_KEY)));
        write(node.resolve(NodeSecrets.AUTHORITY), authority.certificate);
        Path hashes = node.resolve(NodeSecrets.TOKEN_HASHES);
        if (!Files.isRegularFile(hashes)) {
            write(hashes, Files.readString(directory.resolve(NodeSecrets.TOKEN_HASHES)));
        }
        writePair(
                Authority.issue(authority, hosts, keys),
                NodeSecrets.key(node, name),
                NodeSecrets.certificate(node, name));
    }

    /** The certificate waits under another name while its key is written, so an earlier run's key still has it. */
    private static void writePair(Authority.Identity identity, Path key, Path certificate) throws IOException {
        Path waiting = certificate.resolveSibling(certificate.getFileName() + ".waiting");
        if (!Files.exists(key)) {
            write(waiting, identity.certificate);
            write(key, identity.key);
        } else if (!Files.exists(waiting)) {
            throw new IOException(key + " exists, but the certificate that goes with it does not; put " + certificate
                    + " back, or delete the key");
        }
        Files.move(waiting, certificate, StandardCopyOption.ATOMIC_MOVE);
    }

    /** The mode is set as the file is made, so there is no moment at which another user could open it. */
    private static void write(Path file, String text) throws IOException {
        Files.createDirectories(
                file.toAbsolutePath().getParent(),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        Path draft = file.resolveSibling(file.getFileName() + ".new");
        Files.deleteIfExists(draft);
        Files.createFile(draft, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(draft, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
