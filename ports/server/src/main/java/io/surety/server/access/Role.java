package io.surety.server.access;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** What a token lets its holder do. ADMIN includes the others. */
public enum Role {
    INGEST,
    READ,
    ADMIN;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Throws unless this role includes one of those. */
    public void require(Set<Role> anyOf) {
        if (this != ADMIN && !anyOf.contains(this)) {
            throw new SuretyException(
                    ErrorCode.FORBIDDEN,
                    "this needs the "
                            + anyOf.stream().sorted().map(Role::toString).collect(Collectors.joining(" or "))
                            + " token, not the " + this + " token");
        }
    }
}
