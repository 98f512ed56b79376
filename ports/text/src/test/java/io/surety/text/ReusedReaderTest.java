package io.surety.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.SuretyException;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.StreamDefinition;
import io.surety.sql.ManifestCompiler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReusedReaderTest {
    private static final int VARIANTS = 2_000;
    private static final String DAMAGE = ",;|\t \r\n\"'{}[]:.-+eE=#019aT\\\0\u00A0\u00C3";

    /** In a payload, ~ is a line's end. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            CSV    | [] | ts,home,room,load~1800000000,7,hall,41.5~2027-01-15 09:00:01Z,-8,a b,1.250~
            CSV    | [] | Load;x;room;ts;home~1,500;2;3;4;5~1,5;2;3;4;6
            NDJSON | [] | {"ts":1,"home":7,"room":"hall","load":-0}~{"x":null,"load":"2.5","room":1e3,"home":8,"ts":2}~
                   | [{topic: "t/{home}", csv: [ts, room, _, load]}] | 1,hall,5,41.5~2,den,6,1.500
                   | [{topic: "t/{home}", json: {room: "*", load: "/sw:*/w"}}] | {"ts":1,"sw:0":{"w":41},"sw:1":{"w":"2"},"x":nan}
                   | [{topic: "t/{room}", when: /w, json: {load: /w}}, {topic: t/+, when: /1, set: {room: a, home: 1}, json: {load: /1}}] | [{"ts":1,"home":2,"w":3},{"ts":4,"1":5},{"on":true},{"ts":6,"home":7,"w":8}]
            NDJSON | [{topic: "t/{room}", when: /w, json: {load: /w}}] | {"ts":1,"home":2,"w":3,"load":4}~{"ts":5,"home":6,"w":7}
            """)
    void readsEachMessageAsANewOneWould(TextReader.Format ownFormat, String mqtt, String sample) throws IOException {
        StreamDefinition stream = ManifestCompiler.compile("""
                streams:
                  readings:
                    columns: {ts: TIMESTAMP, home: BIGINT, room: VARCHAR, load: "DECIMAL(9,3)"}
                    time: ts
                    key: [home, room]
                    lateness: 5s
                    mqtt: %s
                """.formatted(mqtt), new Manifest(List.of(), List.of()))
                .streams()
                .getFirst();
        List<MappedMessages> mappings = stream.mqtt().stream()
                .map(mapping -> new MappedMessages(mapping, stream.schema()))
                .toList();
        MessageReader reused = new MessageReader(stream.schema());
        Random random = new Random(1);
        for (int variant = 0; variant < VARIANTS; variant++) {
            String text = damaged(sample.replace('~', '\n'), variant % 4, random);
            String[] topic = {"t", variant % 7 == 6 ? "x" : " " + variant};
            List<Object> outcomes = new ArrayList<>();
            for (MessageReader reader : List.of(reused, new MessageReader(stream.schema()))) {
                try {
                    outcomes.add(describe(reader.read(mappings, ownFormat, topic, text.getBytes(ISO_8859_1), 100)));
                } catch (SuretyException refusal) {
                    outcomes.add(refusal.detail());
                }
            }
            assertThat(outcomes.getFirst()).as(text).isEqualTo(outcomes.getLast());
        }
    }

    private static String damaged(String sample, int edits, Random random) {
        StringBuilder text = new StringBuilder(sample);
        for (int edit = 0; edit < edits; edit++) {
            int at = random.nextInt(text.length() + 1);
            int from = random.nextInt(sample.length());
            text.replace(
                    at,
                    at + random.nextInt(3),
                    switch (random.nextInt(4)) {
                        case 0 -> "";
                        case 1 -> sample.substring(from, Math.min(sample.length(), from + random.nextInt(12)));
                        default -> String.valueOf(DAMAGE.charAt(random.nextInt(DAMAGE.length())));
                    });
        }
        return text.toString();
    }

    private static List<Object> describe(MessageRows rows) {
        if (rows == null) {
            return List.of();
        }
        Chunk chunk = rows.chunk();
        List<Object> all = new ArrayList<>(List.of(chunk.invalid(), rows.needTime()));
        for (int reading = 0; reading < chunk.readings().size(); reading++) {
            all.add(chunk.rowOfReading()[reading]);
            all.add(chunk.readings().valuesOf(reading, IntStream.range(0, 4)));
        }
        return all;
    }
}
