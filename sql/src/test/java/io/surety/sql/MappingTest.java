package io.surety.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.query.manifest.Manifest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MappingTest {
    @ParameterizedTest
    @CsvSource({"tasmota, 2", "shelly, 11", "zigbee2mqtt, 2"})
    void theManifestInForceHasThemAsTheyWereApplied(String example, int mappings) {
        Manifest applied = ManifestCompiler.compile(Examples.text("mqtt/" + example + ".yaml"), Examples.NOTHING);
        assertThat(applied.streams().getFirst().mqtt()).hasSize(mappings);
        assertThat(ManifestCompiler.compile(ManifestCompiler.render(applied), Examples.NOTHING))
                .isEqualTo(applied);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            csv: [ts, id, w]                         | .topic: is missing
            topic: 'a/{di}'                          | .topic: the stream has no column di
            topic: 'a/plug-{id}'                     | .topic: + and {COLUMN} must each be a whole level
            topic: 'a/#/b'                           | .topic: + and {COLUMN} must each be a whole level
            topic: 'a/{id}', json: {id: /id}         | .topic: column id is filled twice
            topic: a, json: {ts: /t}, time: arrival  | .json.ts: column ts is filled twice
            topic: a, json: {w: ENERGY.Power}        | .json.w: must be a JSON pointer
            topic: a, json: {w: '/*/*'}              | .json.w: must be a JSON pointer
            topic: a, json: {id: '*'}                | .json: * alone is the index
            topic: 'a/{id}', csv: [w]                | : nothing fills ts
            topic: a, csv: [ts, id, w], when: /w     | .csv: cannot go with json or when
            topic: a, set: {id: x}                   | .set.id: must be a number
            topic: a, set: {ts: 5}                   | .set.ts: the time cannot be a constant
            topic: a, time: now                      | .time: must be one of arrival
            """)
    void aWrongOneIsRefusedWithItsPlace(String mapping, String error) {
        String manifest = """
                streams:
                  s:
                    columns: {ts: TIMESTAMP, id: BIGINT, w: BIGINT}
                    time: ts
                    key: [id]
                    lateness: 5s
                    mqtt: [{%s}]
                """.formatted(mapping);
        assertThatThrownBy(() -> ManifestCompiler.compile(manifest, Examples.NOTHING))
                .hasMessageStartingWith("streams.s.mqtt[0]" + error);
    }
}
