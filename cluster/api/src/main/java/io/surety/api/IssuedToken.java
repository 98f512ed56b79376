package io.surety.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * A token that was made while the cluster ran. Its secret is kept nowhere.
 *
 * @param hash the secret's SHA-256
 * @param version of the control state that first had it
 * @param expiresMs by the cluster's clock; null if it lasts until it is revoked
 */
public record IssuedToken(
        String name,
        String hash,
        TokenScope scope,
        long version,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long expiresMs) {

    public IssuedToken withScope(TokenScope other) {
        return new IssuedToken(name, hash, other, version, expiresMs);
    }

    public boolean hasExpiredAt(long clusterTimeMs) {
        return expiresMs != null && expiresMs <= clusterTimeMs;
    }
}
