package io.surety.server.http;

import io.surety.api.Gateway;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Carries the steps of the backup and restore commands, whose bytes only they and the node understand. */
record BackupCall(Gateway gateway, Executor executor) {
    CompletableFuture<Reply> post(Request request) {
        return CompletableFuture.supplyAsync(() -> bytesOf(request.body()), executor)
                .thenCompose(body -> gateway.backupStep(request.name(), body))
                .thenApply(reply -> new Reply.Whole(200, "application/octet-stream", reply));
    }

    private static byte[] bytesOf(Body body) {
        try (InputStream in = body.open()) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw Body.unreadable(e);
        }
    }
}
