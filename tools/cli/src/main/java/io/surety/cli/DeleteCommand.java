package io.surety.cli;

import io.surety.query.Json;
import java.io.IOException;
import java.time.Instant;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
        name = "delete",
        description = "Delete a task with its results, a stream with its readings, or a webhook, for good.")
final class DeleteCommand implements Callable<Integer> {
    enum Kind {
        TASK,
        STREAM,
        WEBHOOK;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    @Parameters(
            index = "0",
            paramLabel = "task|stream|webhook",
            description = "A table is a stream here. One that a task reads cannot be deleted.")
    Kind kind = Kind.TASK;

    @Parameters(index = "1", paramLabel = "NAME", description = "Its name in the manifest.")
    String name = "";

    @Mixin
    NodeUrls cluster = new NodeUrls();

    @Override
    public Integer call() throws IOException, InterruptedException {
        JsonNode reply = Json.MAPPER.missingNode();
        switch (kind) {
            case TASK -> reply = Json.MAPPER.readTree(cluster.api().deleteTaskAndTell(name));
            case WEBHOOK -> cluster.api().deleteWebhook(name);
            case STREAM -> cluster.api().deleteStream(name);
        }
        System.out.println("Deleted " + kind + " " + name + (kind == Kind.STREAM ? ", with all its readings." : "."));
        if (reply.has("results_from")) {
            long oldest = reply.path("results_from").asLong();
            System.out.println("  With it go all its results, from window_end " + oldest + " ("
                    + Instant.ofEpochSecond(oldest) + ") on.");
        }
        for (JsonNode loss : reply.path("gives_up")) {
            System.out.println(
                    "  With it goes " + loss.asString() + ". A longer `retain` of what it read would keep that.");
        }
        return 0;
    }
}
