package io.surety.server.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** How a node's client ports are guarded. A node knows only the tokens' hashes, so its files do not give them away. */
public final class Access {
    /** No TLS, and everyone is an administrator. */
    public static final Access OPEN = new Access(null, Map.of());

    private static final Pattern TOKEN_LINE = Pattern.compile("(ingest|read|admin)\\s+([0-9a-f]{64})");

    private final @Nullable ClientTls tls;
    private final Map<String, Role> rolesByHash;

    private Access(@Nullable ClientTls tls, Map<String, Role> rolesByHash) {
        this.tls = tls;
        this.rolesByHash = rolesByHash;
    }

    static Access read(ClientTls tls, Path tokenHashes) throws IOException {
        Map<String, Role> roles = new HashMap<>();
        for (String line : Files.readAllLines(tokenHashes)) {
            Matcher entry = TOKEN_LINE.matcher(line.strip());
            if (entry.matches()) {
                roles.put(entry.group(2), Role.valueOf(entry.group(1).toUpperCase(Locale.ROOT)));
            } else if (!line.isBlank() && !line.startsWith("#")) {
                throw new IOException(
                        "each line of " + tokenHashes + " must be ingest, read or admin, then a token's SHA-256");
            }
        }
        return new Access(tls, roles);
    }

    public boolean secured() {
        return tls != null;
    }

    /** Puts TLS on a new connection, if there is any. */
    public void secure(Channel channel) {
        if (tls != null) {
            tls.secure(channel);
        }
    }

    /** Throws if the token is not one of the cluster's. The time that a lookup takes tells only of hashes. */
    public Role roleOf(String token) {
        Role role = tls == null ? Role.ADMIN : rolesByHash.get(hash(token));
        if (role == null) {
            throw new SuretyException(
                    ErrorCode.UNAUTHORIZED,
                    token.isEmpty() ? "this node needs a token" : "the token is not one of this cluster's");
        }
        return role;
    }

    /** Whether the holder's token is in the secrets, or needs not be. */
    boolean has(String holder) {
        return tls == null || rolesByHash.containsKey(holder);
    }

    /** Tells the holders of different tokens apart. With no tokens, everyone is the same. */
    public String holderOf(String token) {
        return tls == null ? "" : hash(token);
    }

    static String hash(String token) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(token.getBytes(UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
