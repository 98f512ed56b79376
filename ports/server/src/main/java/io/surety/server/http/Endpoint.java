package io.surety.server.http;

import io.netty.handler.codec.http.HttpMethod;
import io.surety.server.access.Reach;
import io.surety.server.access.Role;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * One call of the HTTP interface. Its handler starts on an I/O thread, so it must hand any real work to another.
 *
 * @param path whose first group, if any, is the request's name
 * @param roles any of which may call it; empty if it needs no token
 * @param reach what an issued token needs. Unless that is NONE, the handler must go through the request's caller.
 */
record Endpoint(
        HttpMethod method,
        Pattern path,
        Set<Role> roles,
        Reach reach,
        List<String> parameters,
        long maxBodyBytes,
        Function<Request, CompletableFuture<Reply>> handler) {

    /** One that no issued token may call. */
    Endpoint(
            HttpMethod method,
            Pattern path,
            Set<Role> roles,
            List<String> parameters,
            long maxBodyBytes,
            Function<Request, CompletableFuture<Reply>> handler) {
        this(method, path, roles, Reach.NONE, parameters, maxBodyBytes, handler);
    }

    Endpoint alsoFor(Reach issued) {
        return new Endpoint(method, path, roles, issued, parameters, maxBodyBytes, handler);
    }

    /** HEAD is answered as GET is, and the codec leaves out the body. */
    List<HttpMethod> methods() {
        return method.equals(HttpMethod.GET) ? List.of(method, HttpMethod.HEAD) : List.of(method);
    }
}
