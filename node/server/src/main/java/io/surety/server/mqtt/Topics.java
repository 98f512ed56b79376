package io.surety.server.mqtt;

import io.surety.api.Gateway;
import io.surety.api.StreamsView;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.server.request.Failures;
import io.surety.server.request.Merger;
import io.surety.server.request.Throttle;
import io.surety.server.request.Throttles;
import io.surety.server.text.Chunk;
import io.surety.server.text.MappedMessages;
import io.surety.server.text.MessageReader;
import io.surety.server.text.TextReader;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Which streams each topic leads to, for one version of the catalog. Used on one loop. */
final class Topics {

    /** A stream that a message's topic leads to. */
    record Destination(
            Source source, String[] levels, List<MappedMessages> mappings, TextReader.@Nullable Format ownFormat) {
        /** Up to so many rows, by the first mapping that fits; null if none does. They last until the next call. */
        @Nullable
        Chunk read(byte[] payload, LongSupplier arrivalMs, int maxRows) throws IOException {
            for (MappedMessages mapping : mappings) {
                Chunk chunk = mapping.read(levels, payload, arrivalMs, maxRows);
                if (chunk != null) {
                    return chunk;
                }
            }
            return ownFormat == null ? null : source.reader.read(ownFormat, payload, maxRows);
        }
    }

    /** What all the messages for one stream share. */
    final class Source {
        final StreamsView.Stream stream;
        final Throttle throttle;
        private final List<MappedMessages> mappings;
        private final MessageReader reader;
        /** Asking for each message would load the node's main loop. */
        private @Nullable CompletableFuture<Merger.Target> target;

        private Source(StreamsView.Stream stream, Throttle throttle) {
            this.stream = stream;
            this.throttle = throttle;
            StreamSchema schema = stream.definition().schema();
            mappings = stream.definition().mqtt().stream()
                    .map(mapping -> new MappedMessages(mapping, schema))
                    .toList();
            reader = new MessageReader(schema);
        }

        CompletableFuture<Merger.Target> target() {
            if (target == null || target.isCompletedExceptionally()) {
                target = Failures.attempt(() -> gateway.route(stream.name())).thenApply(route -> {
                    if (route.id() != stream.id()) {
                        throw SuretyException.unavailable("stream " + stream.name() + " has just been replaced");
                    }
                    return new Merger.Target(route);
                });
            }
            return target;
        }

        private Destination destination(String[] levels, TextReader.@Nullable Format ownFormat) {
            return new Destination(
                    this,
                    levels,
                    mappings.isEmpty()
                            ? mappings
                            : mappings.stream()
                                    .filter(mapping -> mapping.matches(levels))
                                    .toList(),
                    ownFormat);
        }
    }

    final long version;
    private final Gateway gateway;
    private final Map<String, Source> streams = new LinkedHashMap<>();
    // A fleet often has one topic.
    private @Nullable String lastTopic;
    private List<Destination> lastDestinations = List.of();

    Topics(Gateway gateway, StreamsView view, Throttles throttles) {
        this.gateway = gateway;
        version = view.version();
        view.streams().forEach(stream -> streams.put(stream.name(), new Source(stream, throttles.of(stream.id()))));
    }

    /** The stream that a topic names, whether or not that exists, or else an empty string. */
    static String streamNamedBy(String topic) {
        String[] levels = topic.split("/", -1);
        return ownFormat(levels) == null ? "" : levels[1];
    }

    /** A topic that names a stream leads to no other. */
    List<Destination> destinationsOf(String topic) {
        if (!topic.equals(lastTopic)) {
            lastDestinations = find(topic);
            lastTopic = topic;
        }
        return lastDestinations;
    }

    private List<Destination> find(String topic) {
        String[] levels = topic.split("/", -1);
        TextReader.Format format = ownFormat(levels);
        if (format != null) {
            Source named = streams.get(levels[1]);
            return named == null ? List.of() : List.of(named.destination(levels, format));
        }
        return streams.values().stream()
                .map(stream -> stream.destination(levels, null))
                .filter(destination -> !destination.mappings.isEmpty())
                .toList();
    }

    private static TextReader.@Nullable Format ownFormat(String[] levels) {
        return switch (levels.length >= 3 && levels[0].equals("streams") ? levels[2] : "") {
            case "csv" -> TextReader.Format.CSV;
            case "ndjson" -> TextReader.Format.NDJSON;
            default -> null;
        };
    }
}
