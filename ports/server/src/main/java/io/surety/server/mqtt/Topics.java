package io.surety.server.mqtt;

import io.surety.api.Gateway;
import io.surety.api.StreamsView;
import io.surety.protocol.SuretyException;
import io.surety.server.kept.Keeping;
import io.surety.server.request.Failures;
import io.surety.server.request.Merger;
import io.surety.text.MappedMessages;
import io.surety.text.MessageReader;
import io.surety.text.MessageRows;
import io.surety.text.TextReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Which streams each topic leads to, for one version of the catalog. Thread-safe. */
final class Topics {
    private static final int SAMPLE_ROWS = 10;

    /** A stream that a message's topic leads to. */
    record Destination(
            StreamsView.Stream stream,
            String[] levels,
            List<MappedMessages> mappings,
            TextReader.@Nullable Format ownFormat) {
        /** Up to so many rows; null if the message holds nothing for this stream. */
        @Nullable
        MessageRows read(byte[] payload, int maxRows) throws IOException {
            return read(new MessageReader(stream.definition().schema()), payload, maxRows);
        }

        @Nullable
        MessageRows read(MessageReader reader, byte[] payload, int maxRows) throws IOException {
            return reader.read(mappings, ownFormat, levels, payload, maxRows);
        }

        private boolean rulesOut(byte[] payload) {
            try {
                return read(payload, 1) == null;
            } catch (IOException | RuntimeException _) {
                return false;
            }
        }

        private boolean findsAReading(byte[] payload) {
            try {
                MessageRows rows = read(payload, SAMPLE_ROWS);
                return rows != null && rows.chunk().readings().size() > 0;
            } catch (IOException | RuntimeException _) {
                return false;
            }
        }
    }

    private record Mapped(StreamsView.Stream stream, List<MappedMessages> mappings) {
        Mapped(StreamsView.Stream stream) {
            this(
                    stream,
                    stream.definition().mqtt().stream()
                            .map(mapping -> new MappedMessages(
                                    mapping, stream.definition().schema()))
                            .toList());
        }

        boolean readsAsItsOwn(byte[] payload) {
            return Arrays.stream(TextReader.Format.values())
                    .anyMatch(
                            format -> new Destination(stream, new String[0], List.of(), format).findsAReading(payload));
        }

        boolean readsByAMapping(byte[] payload) {
            return mappings.stream()
                    .anyMatch(mapping -> new Destination(stream, mapping.someTopic(), List.of(mapping), null)
                            .findsAReading(payload));
        }

        Destination destination(String[] levels, TextReader.@Nullable Format ownFormat) {
            List<MappedMessages> matching = new ArrayList<>(mappings.size());
            for (MappedMessages mapping : mappings) {
                if (mapping.matches(levels) && (ownFormat == null || mapping.namesFirstLevel())) {
                    matching.add(mapping);
                }
            }
            return new Destination(stream, levels, matching, ownFormat);
        }
    }

    final long version;

    /** Whether any mapping has `time: arrival`. */
    final boolean anyStamps;

    private final Gateway gateway;
    private final Map<String, Mapped> streams;
    /** Asking for each message would load the node's main loop. */
    private final Map<Long, CompletableFuture<Merger.Target>> targets = new ConcurrentHashMap<>();

    Topics(Gateway gateway, StreamsView view, @Nullable Topics earlier) {
        this.gateway = gateway;
        version = view.version();
        List<StreamsView.Stream> all = view.streams();
        // Most versions only move partitions.
        if (earlier != null
                && all.equals(
                        earlier.streams.values().stream().map(Mapped::stream).toList())) {
            streams = earlier.streams;
        } else {
            streams = new LinkedHashMap<>();
            all.forEach(stream -> streams.put(stream.name(), new Mapped(stream)));
        }
        anyStamps = streams.values().stream()
                .flatMap(stream -> stream.mappings.stream())
                .anyMatch(MappedMessages::arrivalTime);
    }

    /** The stream that a topic names, whether or not that exists, or else an empty string. */
    static String streamNamedBy(String topic) {
        String[] levels = topic.split("/", -1);
        return ownFormat(levels) == null ? "" : levels[1];
    }

    /** Whether it is known to read every message as the other does. */
    @SuppressWarnings("ReferenceEquality")
    boolean readsAs(Topics other) {
        return streams == other.streams;
    }

    boolean has(StreamsView.Stream stream) {
        Mapped named = streams.get(stream.name());
        return named != null && named.stream.id() == stream.id();
    }

    /** A topic that names a stream leads to no other, and is mapped only by a filter that starts with `streams`. */
    List<Destination> destinationsOf(String topic) {
        String[] levels = topic.split("/", -1);
        TextReader.Format format = ownFormat(levels);
        if (format != null) {
            Mapped named = streams.get(levels[1]);
            return named == null ? List.of() : List.of(named.destination(levels, format));
        }
        List<Destination> destinations = new ArrayList<>(1);
        for (Mapped stream : streams.values()) {
            Destination destination = stream.destination(levels, null);
            if (!destination.mappings.isEmpty()) {
                destinations.add(destination);
            }
        }
        return destinations;
    }

    /**
     * Judges a message that no stream takes by whether one would have, had its topic been spelt otherwise, and by whether
     * the mappings of its topic rule it out.
     */
    Keeping.Worth worthOfStray(String topic, byte[] payload) {
        if (streams.values().stream().anyMatch(stream -> stream.readsAsItsOwn(payload))) {
            return Keeping.Worth.READING;
        }
        List<Destination> mapped = destinationsOf(topic);
        if (!mapped.isEmpty() && mapped.stream().allMatch(destination -> destination.rulesOut(payload))) {
            return Keeping.Worth.LITTLE;
        }
        return streams.values().stream().anyMatch(stream -> stream.readsByAMapping(payload))
                ? Keeping.Worth.MAYBE_A_READING
                : Keeping.Worth.UNKNOWN;
    }

    private static TextReader.@Nullable Format ownFormat(String[] levels) {
        return switch (levels.length >= 3 && levels[0].equals("streams") ? levels[2] : "") {
            case "csv" -> TextReader.Format.CSV;
            case "ndjson" -> TextReader.Format.NDJSON;
            default -> null;
        };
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
