package io.surety.server.mqtt;

import io.surety.cluster.api.Gateway;
import io.surety.cluster.api.StreamsView;
import io.surety.protocol.SuretyException;
import io.surety.server.request.Failures;
import io.surety.server.request.Merger;
import io.surety.server.text.TextReader;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Which streams each topic leads to, for one version of the catalog. Thread-safe. */
final class Topics {
    private static final Pattern OWN_TOPIC = Pattern.compile("streams/([^/]+)/(csv|ndjson)(/.*)?", Pattern.DOTALL);

    /** A stream that a message is for, and the reader of its rows. */
    record Destination(StreamsView.Stream stream, Function<byte[], TextReader> reader) {}

    final long version;
    private final Gateway gateway;
    private final Map<String, StreamsView.Stream> streams;
    /** Asking for each message would load the node's main loop. */
    private final Map<Long, CompletableFuture<Merger.Target>> targets = new ConcurrentHashMap<>();

    Topics(Gateway gateway, StreamsView view) {
        this.gateway = gateway;
        version = view.version();
        streams = view.streams().stream().collect(Collectors.toMap(StreamsView.Stream::name, stream -> stream));
    }

    /** The stream that a topic names, whether or not that exists, or else an empty string. */
    static String streamNamedBy(String topic) {
        Matcher levels = OWN_TOPIC.matcher(topic);
        return levels.matches() ? levels.group(1) : "";
    }

    List<Destination> destinationsOf(String topic) {
        Matcher levels = OWN_TOPIC.matcher(topic);
        StreamsView.Stream stream = levels.matches() ? streams.get(levels.group(1)) : null;
        if (stream == null) {
            return List.of();
        }
        TextReader.Format format = levels.group(2).equals("csv") ? TextReader.Format.CSV : TextReader.Format.NDJSON;
        return List.of(new Destination(
                stream,
                payload -> TextReader.ofMessage(
                        format, payload, stream.definition().schema())));
    }

    CompletableFuture<Merger.Target> targetOf(StreamsView.Stream stream) {
        CompletableFuture<Merger.Target> known = targets.get(stream.id());
        if (known == null || known.isCompletedExceptionally()) {
            known = Failures.attempt(() -> gateway.route(stream.name())).thenApply(route -> {
                if (route.id() != stream.id()) {
                    throw SuretyException.unavailable("stream " + stream.name() + " has just been replaced");
                }
                return new Merger.Target(route);
            });
            targets.put(stream.id(), known);
        }
        return known;
    }
}
