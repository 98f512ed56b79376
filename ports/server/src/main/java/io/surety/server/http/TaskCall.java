package io.surety.server.http;

import io.surety.api.Gateway;
import io.surety.protocol.Column;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.plan.ResultKey;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Says which of a task's columns are its rows' key, as results do not. */
record TaskCall(Gateway gateway) {
    private record Shape(
            String name, List<String> columns, List<String> types, List<ResultKey.Part> key, long slideSeconds) {}

    CompletableFuture<Reply> get(Request request) {
        return gateway.manifest()
                .thenApply(manifest -> manifest.tasks().stream()
                        .filter(task -> task.name().equals(request.name()))
                        .findFirst()
                        .map(task -> Reply.ok(new Shape(
                                task.name(),
                                task.plan().columns().stream().map(Column::name).toList(),
                                task.plan().columns().stream()
                                        .map(column -> column.type().toString())
                                        .toList(),
                                ResultKey.of(task.plan()),
                                task.plan().schedule().longestStepSeconds())))
                        .orElseThrow(
                                () -> new SuretyException(ErrorCode.NOT_FOUND, "there is no task " + request.name())));
    }
}
