package io.surety.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Sighting;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.protocol.wire.Frame;
import io.surety.protocol.wire.Message;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The binary protocol's frames, batches and verdicts, as nodes and clients read them. */
final class ProtocolTarget {
    private ProtocolTarget() {}

    static Target create() {
        Verdicts verdicts = new Verdicts.Builder()
                .add(1, Verdict.DUPLICATE, "")
                .add(3, 5, Verdict.LATE, "closed")
                .build(9);
        List<byte[]> frames = Stream.of(
                        new Message.Hello("token"),
                        new Message.FindRoute("readings", true),
                        new Message.Route(new Specimen().route("requests"), new Sighting(5, 1)),
                        new Message.Ingest(1, 0, new byte[3], new Sighting(5, 1), true),
                        new Message.Judged(verdicts),
                        new Message.Failure(ErrorCode.OVERLOADED, "wait"))
                .map(message -> new Frame(7, message).encode())
                .map(frame -> Arrays.copyOfRange(frame, Frame.LENGTH_BYTES, frame.length))
                .toList();
        return new Decoders(MalformedBytesException.class)
                .add(frames, bytes -> Frame.decode(bytes).encode())
                .add(
                        List.of(verdicts.encode()),
                        bytes -> assertThat(Verdicts.decode(bytes).refused()).isNotNegative())
                .add(
                        List.of(
                                Specimen.readings(0, 3).encode(),
                                Specimen.readings(0, 300).encode()),
                        bytes -> again(Specimen.READINGS, bytes))
                .add(
                        List.of(Events.rows(Events.HOMES, Events.HOMES_CSV.formatted(1))
                                .encode()),
                        bytes -> again(Events.HOMES, bytes))
                .add(List.of(Specimen.requests(0, 20).encode()), bytes -> again(Specimen.REQUESTS, bytes));
    }

    private static void again(StreamSchema schema, byte[] bytes) {
        byte[] encoded = ReadingBatch.decode(schema, bytes).encode();
        assertThat(ReadingBatch.decode(schema, encoded).encode()).isEqualTo(encoded);
    }
}
