package io.surety.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.surety.platform.HeapBudget;
import io.surety.server.request.MemoryBudget;
import org.junit.jupiter.api.Test;

class BodyTest {
    private MemoryBudget budget = new MemoryBudget(new HeapBudget(1L << 30), 8 << 20);

    @Test
    void largeBodiesLeaveRoomForSmallOnes() {
        receive(5 << 20);
        assertThatThrownBy(() -> receive(2 << 20)).hasMessageContaining("send it again");
        assertThat(receive(60_000).bytes()).isEqualTo(60_000);
    }

    @Test
    void theyDoSoWhenReadingsHaveFilledTheHeapToo() {
        HeapBudget heap = new HeapBudget(160 << 20);
        heap.charge(HeapBudget.Use.READINGS, heap.mostForIngest());
        budget = new MemoryBudget(heap, 64 << 20);
        assertThat(heap.room(HeapBudget.Use.REQUESTS)).isEqualTo(8 << 20);

        largeBodiesLeaveRoomForSmallOnes();
    }

    @Test
    void aBodyAloneMayTakeNearlyAllTheRoom() {
        assertThat(receive(7 << 20).bytes()).isEqualTo(7 << 20);
    }

    private Body receive(int bytes) {
        HttpRequest head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/");
        HttpUtil.setContentLength(head, bytes);
        Body body = new Body(head, Long.MAX_VALUE, budget);
        body.add(Unpooled.wrappedBuffer(new byte[bytes]));
        return body;
    }
}
