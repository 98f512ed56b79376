package io.surety.server.http;

import io.surety.server.access.Caller;
import java.util.concurrent.Executor;

/** Where SQL is compiled. The admin's manifests never wait for other tokens' work. */
public record Compilers(Executor ofAdmin, Executor ofOthers) {
    Executor ofManifest(Caller caller) {
        return caller.isScoped() ? ofOthers : ofAdmin;
    }
}
