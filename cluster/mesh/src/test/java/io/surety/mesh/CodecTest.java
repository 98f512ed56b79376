package io.surety.mesh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.platform.Network;
import io.surety.protocol.bytes.MalformedBytesException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a later release adds to a message is refused, and never passed over. */
class CodecTest {
    record Now(String name) {
        public boolean isLong() {
            return name.length() > 9;
        }
    }

    record Later(String name, int added) {}

    record Holder(List<Now> all) {}

    record LaterHolder(List<Later> all) {}

    @Test
    void anUnknownFieldIsRefusedByNameAtAnyDepth() {
        byte[] later = Codec.json(LaterHolder.class).encode(new LaterHolder(List.of(new Later("a", 1))));

        assertThatThrownBy(() -> Codec.json(Holder.class).decode(later))
                .isInstanceOf(MalformedBytesException.class)
                .hasMessageContaining("the field 'added', which this release does not know");
        assertThat(Codec.jsonBeforeLevels(Holder.class).decode(later).all()).containsExactly(new Now("a"));
    }

    @Test
    void aRecordsOwnMethodsAreNotFields() {
        Codec<Now> codec = Codec.json(Now.class);

        assertThat(codec.decode(codec.encode(new Now("a")))).isEqualTo(new Now("a"));
    }

    @Test
    void aRequestWithMoreBytesFailsAtItsCaller() {
        Codec<Boolean> longer = new Codec<>((out, now) -> out.putBoolean(now).putVarint(7), _ -> true);

        assertFails(new Method<>("name", Network.Lane.URGENT, longer, Codec.STRING), "the request from n0");
    }

    @Test
    void soDoesAReplyWithMoreBytes() {
        assertFails(new Method<>("name", Network.Lane.URGENT, Codec.BOOLEAN, Codec.LONG), "the reply from n1");
    }

    private static void assertFails(Method<Boolean, ?> method, String message) {
        Mesh mesh = new Mesh(1, 3);

        assertThatThrownBy(() -> mesh.simulation.await(mesh.node(0).rpc().call("n1", method, true)))
                .hasMessageContaining(message)
                .hasMessageContaining("bytes that this release does not know");
    }
}
