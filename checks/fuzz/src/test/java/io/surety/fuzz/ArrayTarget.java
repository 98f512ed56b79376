package io.surety.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.StreamDefinition;
import io.surety.sql.ManifestCompiler;
import io.surety.text.Chunk;
import io.surety.text.MappedMessages;
import io.surety.text.MessageReader;
import io.surety.text.MessageRows;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import tools.jackson.core.JacksonException;

/** An array's item gives the same rows beside any others as alone, whatever the mappings' order. An input has one a line. */
final class ArrayTarget {
    private static final int MAX_ROWS = 100_000;
    private static final StreamDefinition STREAM = ManifestCompiler.compile("""
            streams:
              plugs:
                columns: {ts: TIMESTAMP, plug: BIGINT, load: BIGINT}
                time: ts
                key: [plug]
                lateness: 5s
                mqtt:
                  - {topic: t, when: /w, json: {load: /w}, set: {plug: 1}}
                  - {topic: t, when: /*/p, json: {ts: /*/ts, load: /*/p}, set: {plug: 2}}
                  - {topic: t, when: /*/1, json: {ts: /*/0, load: /*/1}, set: {plug: 3}}
                  - {topic: t, when: /all/*, json: {plug: "*", load: /all/*}}
                  - {topic: t, json: {load: /q}, set: {plug: 4}}
            """, new Manifest(List.of(), List.of()))
            .streams()
            .getFirst();

    private ArrayTarget() {}

    static Target create() {
        return new Decoders(SuretyException.class)
                .add(Decoders.utf8("""
                {"ts":1,"w":41}
                {"ts":2,"p":42}
                [3,43]
                {"ts":4,"all":[44,45],"p":46}
                """, """
                {"ts":5,"p":47,"w":48}
                {"on":true}
                {"ts":6,"q":49}
                """), input -> compare(new String(input, UTF_8)));
    }

    private static void compare(String text) {
        Random random = new Random(text.hashCode());
        List<MappedMessages> all = new ArrayList<>();
        STREAM.mqtt().forEach(mapping -> all.add(new MappedMessages(mapping, STREAM.schema())));
        Collections.shuffle(all, random);
        List<MappedMessages> mappings = all.subList(0, 1 + random.nextInt(all.size()));
        List<String> items = text.lines().filter(ArrayTarget::isOneValue).toList();
        assertThat(read(mappings, items.toString()))
                .isEqualTo(items.stream()
                        .flatMap(item -> read(mappings, "[" + item + "]").stream())
                        .toList());
        // Lines that are not valid may be refused, but must do no harm.
        var _ = read(mappings, text);
    }

    private static boolean isOneValue(String line) {
        try {
            return !Json.MAPPER.readTree(line).isMissingNode()
                    && Json.MAPPER.readTree("[" + line + "]").size() == 1;
        } catch (JacksonException _) {
            return false;
        }
    }

    /** Each row's values, or none if it is invalid. */
    private static List<List<Object>> read(List<MappedMessages> mappings, String payload) {
        MessageRows found;
        try {
            found = new MessageReader(STREAM.schema())
                    .read(mappings, null, new String[] {"t"}, payload.getBytes(UTF_8), MAX_ROWS);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (found == null) {
            return List.of();
        }
        Chunk chunk = found.chunk();
        List<List<Object>> rows = new ArrayList<>(Collections.nCopies(chunk.rows(), List.of()));
        for (int reading = 0; reading < chunk.readings().size(); reading++) {
            rows.set(chunk.rowOfReading()[reading], chunk.readings().valuesOf(reading, IntStream.range(0, 3)));
        }
        return rows;
    }
}
