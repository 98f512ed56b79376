package io.surety.cli;

import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "delete", description = "Delete a task with its results, or a stream with its readings, for good.")
final class DeleteCommand implements Callable<Integer> {
    enum Kind {
        TASK,
        STREAM;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    @Parameters(index = "0", paramLabel = "task|stream", description = "A stream that a task reads cannot be deleted.")
    Kind kind = Kind.TASK;

    @Parameters(index = "1", paramLabel = "NAME", description = "Its name in the manifest.")
    String name = "";

    @Mixin
    NodeUrls cluster = new NodeUrls();

    @Override
    public Integer call() throws IOException, InterruptedException {
        switch (kind) {
            case TASK -> cluster.api().deleteTask(name);
            case STREAM -> cluster.api().deleteStream(name);
        }
        System.out.println("Deleted " + kind + " " + name + ".");
        return 0;
    }
}
