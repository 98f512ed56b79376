package io.surety.dataflow.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.mesh.Async;
import io.surety.mesh.Links;
import io.surety.mesh.Mesh;
import io.surety.storage.Span;
import java.util.List;
import org.junit.jupiter.api.Test;

class CopyingTest {
    @Test
    void theRestOfALargeValueComesThroughABridgeAsItsStartDid() {
        Mesh mesh = new Mesh(1, 5);
        Span start = new Span(0, 1, List.of(new Span.Item(1, new byte[] {1})));
        mesh.node(1).rpc().serve(Copying.FIRST, _ -> completedFuture(new Copying.Start(start, 3)));
        mesh.node(1).rpc().serve(Copying.REST, _ -> completedFuture(new byte[] {2, 3}));
        for (int stale : List.of(2, 3)) {
            mesh.node(stale).rpc().serve(Copying.FIRST, _ -> Async.unavailable("it lacks the slide"));
        }
        mesh.cut(node -> node == 0, node -> node == 1 || node == 2);
        mesh.cut(node -> node == 1 || node == 2, node -> node == 0);
        mesh.simulation.runFor(4_000);

        Mesh.Node reader = mesh.node(0);
        Links links = new Links(reader.platform(), reader.peers(), reader.rpc(), null, null, reader.clock(), null);
        FeedReader.Request slide = new FeedReader.Request(new FeedId(FeedId.Kind.BLOCKS, 1, 0), 0, 1);
        Span copied =
                mesh.simulation.await(Copying.fetch(links, List.of("n1", "n2", "n3"), new Copying.First(slide, true)));
        assertThat(copied.items().getFirst().value()).containsExactly(1, 2, 3);
    }
}
