package io.surety.server.access;

import io.surety.api.Gateway;
import io.surety.protocol.SuretyException;
import io.surety.query.manifest.Manifest;
import io.surety.text.Chunk;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The holder of a token, and all that a port needs to ask about it. Thread-safe. */
public sealed interface Caller permits RoleCaller, ScopedCaller {
    /** Throws unless its token is one of the cluster's secrets with one of some roles, or an issued one with that reach. */
    void require(Set<Role> roles, Reach reach, String name);

    /** Whether its token is one of the cluster's secrets that includes a role. */
    boolean has(Role role);

    boolean isScoped();

    /** The node as it may use and see it. */
    Gateway gateway();

    /** Why its token has ended, if this node knows that it has. */
    @Nullable
    SuretyException lapse();

    /** Whether its token is known to stand just now. */
    boolean isConfirmed();

    /** Makes a call once its token is known to have stood when this was asked, and fails if it did not. */
    <T> CompletableFuture<T> ifInForce(Supplier<CompletableFuture<T>> call);

    /** For readings that are parsed here, and share batches with others'. So they cannot go through its gateway. */
    boolean maySend(String stream);

    /** Makes the rows that it may not send invalid. */
    Chunk confine(Chunk rows);

    /** A failure as it may be told of it. Its gateway does this by itself. */
    SuretyException told(SuretyException failure);

    /** Whether it may see any rows whose keys begin so. */
    boolean mayAskFor(List<String> key);

    /** Has its text compiled against the cluster's manifest, so that no error tells of what it may not read. */
    Manifest compile(Manifest whole, UnaryOperator<Manifest> compiler);

    /** Tells the holders of different tokens apart. Empty where there are no tokens. */
    String holder();

    /** The same for all who may send the same readings. */
    String peers();
}
