package io.surety.cli;

import io.surety.api.Applied;
import io.surety.query.Json;
import io.surety.text.Decoding;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(name = "apply", description = "Create or update a manifest's streams, tasks and webhooks, all or nothing.")
final class ApplyCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "The manifest, in YAML or JSON; - for standard input.")
    Path file = Path.of("");

    @Option(names = "--dry-run", description = "Check it and show the plans and what would change, but change nothing.")
    boolean dryRun;

    @Option(
            names = "--give-up",
            description = "Delete the results and readings that a lowered `retain` or `remember` no longer keeps.")
    boolean giveUp;

    @Mixin
    NodeUrls cluster = new NodeUrls();

    @Override
    public Integer call() throws IOException, InterruptedException {
        byte[] manifest = file.toString().equals("-") ? System.in.readAllBytes() : Files.readAllBytes(file);
        String text = Decoding.document(new ByteArrayInputStream(manifest));
        JsonNode reply = Json.MAPPER.readTree(
                giveUp
                        ? cluster.api().applyAndGiveUp(text, dryRun)
                        : cluster.api().apply(text, dryRun));
        Applied applied = Json.MAPPER.treeToValue(reply, Applied.class);
        Table table = new Table("kind", "name", dryRun ? "would be" : "outcome", "from window_end");
        add(table, "stream", applied.streams());
        add(table, "task", applied.tasks());
        add(table, "webhook", applied.webhooks());
        System.out.print(table);
        applied.givesUp()
                .forEach(loss -> System.out.println((dryRun ? "It would delete " : "It deletes ") + loss + "."));
        for (JsonNode stream : reply.path("streams")) {
            if (stream.has("state")) {
                explain(stream, List.of("state"));
            }
        }
        for (JsonNode task : reply.path("tasks")) {
            if (dryRun) {
                explain(
                        task,
                        Stream.of("revision", "graph", "plan", "shares", "state", "fallbacks")
                                .filter(task::has)
                                .toList());
            }
        }
        return 0;
    }

    private static void explain(JsonNode change, List<String> sections) {
        System.out.println("\n" + change.path("name").asString());
        for (String section : sections) {
            System.out.println("  " + section);
            change.path(section).forEach(line -> System.out.println("    " + line.asString()));
        }
    }

    private static void add(Table table, String kind, List<Applied.Change> changes) {
        changes.forEach(change ->
                table.add(kind, change.name(), change.action(), from(change.fromSlide(), change.notBefore())));
    }

    static @Nullable Object from(@Nullable Long fixed, @Nullable Long notBefore) {
        return notBefore == null ? fixed : notBefore + " or later";
    }
}
