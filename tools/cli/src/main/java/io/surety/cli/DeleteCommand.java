package io.surety.cli;

import io.surety.query.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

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
        List<String> givenUp = new ArrayList<>();
        switch (kind) {
            case TASK ->
                Json.MAPPER
                        .readTree(cluster.api().deleteTaskAndTell(name))
                        .path("gives_up")
                        .forEach(loss -> givenUp.add(loss.asString()));
            case WEBHOOK -> cluster.api().deleteWebhook(name);
            case STREAM -> cluster.api().deleteStream(name);
        }
        System.out.println("Deleted " + kind + " " + name + ".");
        givenUp.forEach(loss ->
                System.out.println("  With it goes " + loss + ". A longer `retain` of what it read would keep that."));
        return 0;
    }
}
