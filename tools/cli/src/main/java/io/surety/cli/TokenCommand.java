package io.surety.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.query.Json;
import java.io.IOException;
import java.net.URLEncoder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "token",
        description = "Create, list and revoke tokens that may do only some things.",
        subcommands = {TokenCommand.Create.class, TokenCommand.Show.class, TokenCommand.Revoke.class})
final class TokenCommand {
    private static final String TOKENS = "/v1/tokens";

    private TokenCommand() {}

    @Command(name = "create", description = "Print a new token. It is never shown again.")
    static final class Create implements Callable<Integer> {
        @Parameters(paramLabel = "NAME", description = "What to list and revoke it by.")
        String name = "";

        @Option(
                names = "--read",
                paramLabel = "PATTERN",
                split = ",",
                description = "The tasks, streams and tables that it may read. * stands for any characters.")
        List<String> read = new ArrayList<>();

        @Option(
                names = "--ingest",
                paramLabel = "PATTERN",
                split = ",",
                description = "The streams and tables that it may send to.")
        List<String> ingest = new ArrayList<>();

        @Option(
                names = "--apply",
                paramLabel = "PATTERN",
                split = ",",
                description = "The tasks, streams and tables that it may create, change and delete.")
        List<String> apply = new ArrayList<>();

        @Option(names = "--key", paramLabel = "VALUE", description = "Confine it to one value of the first key column.")
        @Nullable
        String key;

        @Option(
                names = "--key-of",
                paramLabel = "STREAM",
                split = ",",
                description =
                        "The streams and tables whose key that is. Needed only if the other options leave it in doubt.")
        List<String> keyOf = new ArrayList<>();

        @Option(names = "--expires", paramLabel = "DURATION", description = "Such as 30d. Default: never.")
        @Nullable
        String expires;

        @Mixin
        NodeUrls cluster = new NodeUrls();

        @Override
        public Integer call() throws IOException, InterruptedException {
            ObjectNode order = Json.MAPPER.createObjectNode().put("name", name);
            read.forEach(order.putArray("read")::add);
            ingest.forEach(order.putArray("ingest")::add);
            apply.forEach(order.putArray("apply")::add);
            Optional.ofNullable(key).ifPresent(value -> order.put("key", value));
            if (!keyOf.isEmpty()) {
                keyOf.forEach(order.putArray("key_of")::add);
            }
            Optional.ofNullable(expires).ifPresent(value -> order.put("expires", value));
            String reply = cluster.api().post(TOKENS, "application/json", order.toString());
            System.out.println(Json.MAPPER.readTree(reply).path("token").asString());
            return 0;
        }
    }

    @Command(name = "list", description = "List the tokens that were created, without their secrets.")
    static final class Show implements Callable<Integer> {
        @Mixin
        NodeUrls cluster = new NodeUrls();

        @Override
        public Integer call() throws IOException, InterruptedException {
            Table table = new Table("token", "read", "ingest", "apply", "key", "expires", "key of");
            for (JsonNode token :
                    Json.MAPPER.readTree(cluster.api().get(TOKENS)).path("tokens")) {
                table.add(
                        token.path("name").asString(),
                        joined(token.path("read")),
                        joined(token.path("ingest")),
                        joined(token.path("apply")),
                        token.has("key") ? token.path("key").asString() : null,
                        token.has("expires_at")
                                ? Instant.ofEpochSecond(
                                        token.path("expires_at").decimalValue().longValue())
                                : null,
                        joined(token.path("key_of")));
            }
            System.out.print(table);
            return 0;
        }

        private static @Nullable String joined(JsonNode patterns) {
            return patterns.isEmpty()
                    ? null
                    : patterns.valueStream().map(JsonNode::asString).collect(Collectors.joining(","));
        }
    }

    @Command(name = "revoke", description = "End a token, and its connections, at every node.")
    static final class Revoke implements Callable<Integer> {
        @Parameters(paramLabel = "NAME", description = "As `surety token list` shows it.")
        String name = "";

        @Mixin
        NodeUrls cluster = new NodeUrls();

        @Override
        public Integer call() throws IOException, InterruptedException {
            cluster.api().delete(TOKENS + "/" + URLEncoder.encode(name, UTF_8));
            System.out.println("Revoked token " + name + ".");
            return 0;
        }
    }
}
