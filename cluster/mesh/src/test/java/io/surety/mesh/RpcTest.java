package io.surety.mesh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.platform.Network;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RpcTest {
    @Test
    void aReplyThatIsTooLargeIsRefusedAndHaltsNobody() {
        Mesh mesh = new Mesh(1, 2);
        Rpc caller = mesh.node(0).rpc();

        assertThatThrownBy(() -> mesh.simulation.await(caller.call("n1", Mesh.ZEROS, (long) Network.MAX_MESSAGE_BYTES)))
                .hasMessageContaining("too large to send");
        assertThat(mesh.simulation.await(caller.call("n1", Mesh.ZEROS, 3L))).hasSize(3);
        mesh.simulation.requireNoHalt();
    }

    @Test
    void aWaitingCallFailsSoonAfterItsNodeFallsSilentEvenIfOthersHearIt() {
        Mesh mesh = new Mesh(2, 60);
        List<CompletableFuture<String>> calls = mesh.those(node -> node > 0).stream()
                .map(node -> mesh.node(node).rpc().call("n0", Mesh.NAME, false))
                .toList();
        mesh.simulation.runFor(1_000);
        assertThat(calls).noneMatch(CompletableFuture::isDone);

        mesh.cut(node -> node == 0, node -> node <= 30);
        mesh.simulation.runFor(380);
        assertThat(calls.subList(0, 30)).allMatch(CompletableFuture::isCompletedExceptionally);
        mesh.simulation.runFor(3_000);
        assertThat(mesh.those(node -> !mesh.node(node).peers().reachable("n0")))
                .isEqualTo(mesh.those(node -> node > 0 && node <= 30));
    }

    @Test
    void aCallWhoseRequestOrReplyIsLostFailsSoonThoughItsNodeNeverSeemsSilent() {
        for (int muted = 0; muted < 2; muted++) {
            Mesh mesh = new Mesh(4, 2);
            Rpc caller = mesh.node(0).rpc();
            CompletableFuture<String> slow = caller.call("n1", Mesh.NAME, false);
            mesh.simulation.runFor(10);
            int sender = muted;
            mesh.cut(node -> node == sender, node -> node != sender);
            CompletableFuture<byte[]> lost = caller.call("n1", Mesh.ZEROS, 3L);
            mesh.simulation.runFor(10);
            mesh.simulation.network().healAll();

            mesh.simulation.runFor(1_700);
            assertThat(lost).isCompletedExceptionally();
            assertThat(lost.exceptionNow()).hasMessageContaining("was lost");
            assertThat(slow).isNotDone();
        }
    }

    @Test
    void aLinkThatIsSlowToOpenFailsNoCallButItsNodesDeathStillDoes() {
        Mesh mesh = new Mesh(5, 60);
        mesh.simulation.network().openLinksSlowly(1_200);
        mesh.machine(59).kill();
        List<CompletableFuture<String>> calls = mesh.those(_ -> true).stream()
                .map(node -> mesh.node(0).rpc().call(Mesh.id(node), Mesh.NAME, true))
                .toList();

        mesh.simulation.runFor(750);
        assertThat(calls.getLast()).isCompletedExceptionally();
        mesh.simulation.runFor(2_000);
        assertThat(calls.subList(0, 59)).allMatch(call -> call.state() == Future.State.SUCCESS);
    }

    @Test
    void aMalformedRequestOrReplyFailsItsCallAtOnce() {
        Mesh mesh = new Mesh(6, 2);
        Codec<Boolean> nothing = new Codec<>((_, _) -> {}, _ -> true);
        Rpc caller = mesh.node(0).rpc();
        var badRequest = caller.call("n1", new Method<>("zeros", Network.Lane.BULK, nothing, Codec.BYTES), true);
        var badReply = caller.call("n1", new Method<>("zeros", Network.Lane.BULK, Codec.LONG, Codec.DOUBLE), 0L);

        mesh.simulation.runFor(50);
        assertThat(badRequest.exceptionNow())
                .hasMessage("the request from n0 is malformed: needed 1 bytes, but 0 are left");
        assertThat(badReply.exceptionNow())
                .hasMessage("the reply from n1 is malformed: needed 8 bytes, but 1 are left");
    }

    @Test
    void replicasThatRefusedAreAskedAgainWhileAnotherHangs() {
        Mesh mesh = new Mesh(7, 3);
        long readyAtMs = mesh.simulation.nowMs() + 500;
        mesh.node(0).rpc().serve(Mesh.NAME, _ -> new CompletableFuture<>());
        for (int node : List.of(1, 2)) {
            mesh.node(node)
                    .rpc()
                    .serve(
                            Mesh.NAME,
                            _ -> mesh.simulation.nowMs() < readyAtMs
                                    ? Async.unavailable("not yet")
                                    : CompletableFuture.completedFuture("ready"));
        }

        var answer = mesh.node(1).rpc().askAny(List.of("n0", "n1", "n2"), 40, Mesh.NAME, true);

        mesh.simulation.runFor(650);
        assertThat(answer.thenApply(Answer::value)).isCompletedWithValue("ready");
    }

    /** A reader of slides gives the time until the next is due as its patience. */
    @Test
    @ExpectedToFail(value = "each replica gets the first one's patience", withExceptions = AssertionError.class)
    void aThirdReplicaIsAskedSoonAfterTheAnswerIsDue() {
        Mesh mesh = new Mesh(1, 4);
        for (int slow : List.of(1, 2)) {
            mesh.node(slow).rpc().serve(Mesh.NAME, _ -> new CompletableFuture<>());
        }
        long untilDueMs = 900;

        var answer = mesh.node(0).rpc().askInTurn(List.of("n1", "n2", "n3"), untilDueMs, Mesh.NAME, true);

        mesh.simulation.runFor(untilDueMs + 300);
        assertThat(answer.thenApply(Answer::value)).isCompletedWithValue("n3");
    }

    @Test
    void aRelayedQuestionGoesRoundSilentNodes() {
        Mesh mesh = new Mesh(3, 120);
        List<String> all = mesh.those(_ -> true).stream().map(Mesh::id).toList();
        // The first of these heads a run, and the second would stand in for it.
        List<Integer> paused = List.of(20, 39, 1, 2, 60, 119);
        paused.forEach(node -> mesh.machine(node).pause(10_000));

        SortedMap<String, String> names =
                mesh.simulation.await(mesh.node(0).relay().askAll(all, 3_000, Mesh.NAME, true));

        assertThat(names.keySet())
                .containsExactlyInAnyOrderElementsOf(mesh.those(node -> !paused.contains(node)).stream()
                        .map(Mesh::id)
                        .toList());
        assertThat(names).allSatisfy((node, name) -> assertThat(name).isEqualTo(node));
    }
}
