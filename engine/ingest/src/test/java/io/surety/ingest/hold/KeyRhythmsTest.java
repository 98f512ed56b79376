package io.surety.ingest.hold;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.ingest.Formats;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyRhythmsTest {
    private record Parts(int shortest, int longest, int gaps, int seconds, int phase) {
        long rhythm() {
            return Rhythm.of(shortest, longest, Rhythm.proofOf(gaps, seconds, phase));
        }
    }

    private static final long NOW = 1_800_000_000;
    private static final List<Parts> RHYTHMS = List.of(
            new Parts(0, 0, 0, 0, 0),
            new Parts(1, 3, 4, 60, 1),
            new Parts(3_600, 3_960, 2, 60, 2),
            new Parts(6_000, 6_600, 4, 60, 1),
            new Parts(15_300_000, (1 << 24) - 1, 1, 60, 3));

    @Test
    void rhythmsOfAnyLengthComeFromAnOldSnapshotAndOutlastANewOne() {
        long[] lastSlides = {Long.MIN_VALUE, NOW, NOW - 3_000, NOW - 1, NOW - 20_000_000};
        long[] oldBits = RHYTHMS.stream()
                .mapToLong(each -> each.shortest()
                        | (long) each.longest() << 24
                        | (long) each.gaps() << 48
                        | (long) each.seconds() << 52
                        | (long) each.phase() << 60)
                .toArray();
        ByteWriter old = new ByteWriter().putVarint(lastSlides.length);
        PackedLongs.write(old, lastSlides, 0, lastSlides.length);
        PackedLongs.write(old, oldBits, 0, oldBits.length);
        ByteWriter current = new ByteWriter();
        read(old, Formats.TURNOVER).copy().write(current);

        KeyRhythms keys = read(current, Formats.VERSION);

        for (int id = 0; id < lastSlides.length; id++) {
            assertThat(keys.lastSlide(id)).isEqualTo(lastSlides[id]);
            assertThat(keys.rhythm(id)).isEqualTo(RHYTHMS.get(id).rhythm());
        }
    }

    @Test
    void aKeyIsRememberedIntoTheNextEraAndNoFurther() {
        KeyRhythms keys = new KeyRhythms(NOW);
        keys.resize(1);
        keys.setRhythm(0, RHYTHMS.get(1).rhythm());
        keys.setLastSlide(0, NOW);

        assertThat(keys.isPastEra((1L << 31) - 1)).isFalse();
        assertThat(keys.isPastEra(1L << 31)).isTrue();
        keys.reach(1L << 31);
        assertThat(keys.lastSlide(0)).isEqualTo(NOW);
        assertThat(keys.expects(0, 3)).isTrue();
        keys.reach(1L << 40);
        assertThat(keys.lastSlide(0)).isEqualTo(KeyRhythms.NEVER);
    }

    private static KeyRhythms read(ByteWriter bytes, int version) {
        KeyRhythms keys = new KeyRhythms(NOW);
        keys.restore(new ByteReader(bytes.toBytes()), version);
        return keys;
    }
}
