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

/** The holder of one of the cluster's secrets, or anyone where there are none. Its role covers every name and key. */
record RoleCaller(Role role, String holder, Gateway gateway) implements Caller {
    @Override
    public void require(Set<Role> roles, Reach reach, String name) {
        role.require(roles);
    }

    @Override
    public boolean has(Role wanted) {
        return role == Role.ADMIN || role == wanted;
    }

    @Override
    public boolean isScoped() {
        return false;
    }

    @Override
    public @Nullable SuretyException lapse() {
        return null;
    }

    @Override
    public boolean isConfirmed() {
        return true;
    }

    @Override
    public <T> CompletableFuture<T> ifInForce(Supplier<CompletableFuture<T>> call) {
        return call.get();
    }

    @Override
    public boolean maySend(String stream) {
        return role != Role.READ;
    }

    @Override
    public Chunk confine(Chunk rows) {
        return rows;
    }

    @Override
    public SuretyException told(SuretyException failure) {
        return failure;
    }

    @Override
    public boolean mayAskFor(List<String> key) {
        return true;
    }

    @Override
    public Manifest compile(Manifest whole, UnaryOperator<Manifest> compiler) {
        return compiler.apply(whole);
    }

    @Override
    public String peers() {
        return (role == Role.ADMIN ? Role.INGEST : role).name();
    }
}
