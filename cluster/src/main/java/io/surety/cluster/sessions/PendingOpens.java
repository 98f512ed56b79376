package io.surety.cluster.sessions;

import io.surety.api.MqttSessions.Answer;
import io.surety.api.MqttSessions.Caller;
import io.surety.api.MqttSessions.Connection;
import io.surety.api.MqttSessions.InSession;
import io.surety.api.MqttSessions.Open;
import io.surety.api.MqttSessions.Reply;
import io.surety.api.MqttSessions.Status;
import io.surety.api.MqttSessions.Step;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The connections that a leader has heard of and not yet committed. Their clients have left their earlier ones, where a
 * PUBACK would be lost and its message count twice. Withholding one is always safe, so this need not be replicated. Used
 * on the group's loop.
 */
final class PendingOpens {
    private final Map<Long, Connection> byClient = new HashMap<>();

    /** Gives the replies to a batch that is being committed, less any leave to answer a client that has moved meanwhile. */
    CompletableFuture<List<Reply>> screen(List<Step> steps, CompletableFuture<List<Reply>> committed) {
        List<Connection> opened = steps.stream()
                .filter(Open.class::isInstance)
                .map(step -> ((Open) step).connection())
                .toList();
        opened.forEach(connection -> byClient.put(connection.client(), connection));
        return committed
                .thenApply(replies -> IntStream.range(0, steps.size())
                        .mapToObj(
                                index -> answersOneThatMoved(steps.get(index)) ? Status.SUPERSEDED : replies.get(index))
                        .toList())
                .whenComplete((_, _) -> opened.forEach(connection -> byClient.remove(connection.client(), connection)));
    }

    private boolean answersOneThatMoved(Step step) {
        return step instanceof InSession(Caller caller, Answer _) && hasMoved(caller.connection());
    }

    private boolean hasMoved(Connection from) {
        return !byClient.getOrDefault(from.client(), from).equals(from);
    }
}
