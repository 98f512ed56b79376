package io.surety.mesh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.storage.Span;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class WireTest {
    private record Older(long slide) {}

    private record Newer(@Nullable String cause, long slide) {}

    private record Incompatible(long slide, String cause) {}

    private static final Wire<Older> OLDER = new Wire<>(Older.class);
    private static final Wire<Newer> NEWER = new Wire<>(Newer.class);

    @Test
    void releasesThatDifferByANullableFieldUnderstandEachOther() {
        assertThat(NEWER.decode(OLDER.encode(new Older(7)))).isEqualTo(new Newer(null, 7));
        assertThat(OLDER.decode(NEWER.encode(new Newer("late", 7)))).isEqualTo(new Older(7));
    }

    @Test
    void aMissingFieldIsNamed() {
        assertThatThrownBy(() -> new Wire<>(Incompatible.class).decode(OLDER.encode(new Older(7))))
                .isInstanceOf(MalformedBytesException.class)
                .hasMessageContaining("cause");
    }

    @Test
    void largeValuesTakeNoMoreRoomThanTheirBytes() {
        byte[] value = new byte[60 << 20];
        value[value.length - 1] = -1;
        Wire<Span> wire = new Wire<>(Span.class);
        byte[] encoded = wire.encode(new Span(Long.MIN_VALUE, 1, List.of(new Span.Item(1, value))));
        assertThat(encoded.length).isLessThan(value.length + 100);
        assertThat(wire.decode(encoded).items().getFirst().value()).isEqualTo(value);
    }
}
