package io.surety.cluster.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.cluster.tree.PartitionPoll.Ask;
import io.surety.cluster.tree.PartitionPoll.Part;
import io.surety.platform.Loop;
import io.surety.platform.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PollerTest {
    private final Simulation simulation = new Simulation(1);
    private final Loop loop = simulation.machine("n1").boot().mainLoop();
    private final List<Request> requests = new ArrayList<>();
    private final Poller<String> poller =
            new Poller<>(loop, new CombiningTree(2), _ -> CompletableFuture.completedFuture("direct"), (_, asks) -> {
                requests.add(new Request(asks, new CompletableFuture<>()));
                return requests.getLast().reply;
            });

    private record Request(List<Ask> asks, CompletableFuture<List<Part<String>>> reply) {}

    @Test
    void repeatsWhatIsUnansweredWithEachRequestButNotForEver() {
        poller.follow(CombiningTreeTest.partitions(4));
        CompletableFuture<String> silent = poller.ask(new Ask(0, 0));
        List<Integer> sizes = new ArrayList<>();
        for (long slide = 0; slide < 6; slide++) {
            CompletableFuture<String> answer = poller.ask(new Ask(1, slide));
            simulation.runFor(900);
            Request request = requests.getLast();
            sizes.add(request.asks.size());
            request.reply.complete(List.of(new Part<>(request.asks.indexOf(new Ask(1, slide)), "rows " + slide)));
            assertThat(simulation.await(answer)).isEqualTo("rows " + slide);
        }
        assertThat(sizes).containsExactly(2, 2, 2, 2, 2, 1);
        assertThat(silent).isCompletedExceptionally();
    }
}
