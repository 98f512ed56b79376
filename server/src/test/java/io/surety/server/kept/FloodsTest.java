package io.surety.server.kept;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FloodsTest {
    private final Floods floods = new Floods();

    private boolean isPartOfOne(String topic, int bytes) {
        return floods.add(new KeptMessage(topic, "plug", new byte[bytes], bytes, new byte[0]));
    }

    @Test
    void topicsThatEndInANumberAreNotAllOneKind() {
        assertThat(isPartOfOne("status/1000", 5 << 20)).isTrue();
        assertThat(isPartOfOne("status/1001", 1)).isTrue();
        assertThat(isPartOfOne("meters/17", 1)).isFalse();
        assertThat(isPartOfOne("17", 1)).isFalse();
    }
}
