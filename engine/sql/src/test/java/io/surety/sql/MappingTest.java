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
            topic: a, set: {id: 1e999999999}         | .set.id: must be a number
            topic: a, set: {ts: 5}                   | .set.ts: the time cannot be a constant
            topic: a, time: now                      | .time: must be one of arrival
            """)
    void aWrongOneIsRefusedWithItsPlace(String mapping, String error) {
        assertThatThrownBy(() -> compile("BIGINT", mapping)).hasMessageStartingWith("streams.s.mqtt[0]" + error);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            VARCHAR       | 1.10                | 1.10
            VARCHAR       | 4417e2              | 4417e2
            VARCHAR       | 4417e999            | 4417e999
            VARCHAR       | 12345678.5          | 12345678.5
            VARCHAR       | -0                  | -0
            VARCHAR       | 007                 | 007
            VARCHAR       | 0x1F                | 0x1F
            VARCHAR       | 17                  | 17
            VARCHAR       | '1.10'              | 1.10
            VARCHAR       | *one                | 1.0
            DECIMAL(18,4) | 0.0001              | 0.0001
            DECIMAL(18,4) | 12345678901234.5678 | 12345678901234.5678
            DECIMAL(18,4) | 1.500               | 1.5
            DECIMAL(18,4) | 25e-1               | 2.5
            DECIMAL(18,4) | 5.                  | 5
            DECIMAL(18,4) | !!float .5          | 0.5
            BIGINT        | !!int 0x1F          | 31
            BIGINT        | 007                 | 007
            BIGINT        | -100                | -100
            BIGINT        | '17'                | 17
            BIGINT        | 9007199254740993    | 9007199254740993
            """)
    void aConstantLosesNothingOfWhatWasWritten(String type, String written, String saved) {
        Manifest applied = compile(type, "topic: a, set: {id: &one 1.0, w: %s}".formatted(written));
        assertThat(applied.streams().getFirst().mqtt().getFirst().set()).containsEntry("w", saved);
        assertThat(ManifestCompiler.compile(ManifestCompiler.render(applied), Examples.NOTHING))
                .isEqualTo(applied);
    }

    private static Manifest compile(String type, String mapping) {
        String manifest = """
                streams:
                  s:
                    columns: {ts: TIMESTAMP, id: BIGINT, w: "%s"}
                    time: ts
                    key: [id%s]
                    lateness: 5s
                    mqtt: [{%s}]
                """.formatted(type, type.equals("VARCHAR") ? ", w" : "", mapping);
        return ManifestCompiler.compile(manifest, Examples.NOTHING);
    }
}
