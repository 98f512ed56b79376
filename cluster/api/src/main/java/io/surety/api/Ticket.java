package io.surety.api;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Taken before a change is asked for, and sent with every copy of that request. It ties the copies to each other, and to
 * the streams and tasks that the names meant then.
 *
 * @param madeAfter a version of the control state that has every change which was answered before the ticket was taken
 */
public record Ticket(long id, long madeAfter) {
    private static final int ATTEMPTS = 32;

    /**
     * What has been changed since a ticket was taken.
     *
     * @param own what its own call changed, or null unless that has been carried out
     */
    public record Since(Applied all, @Nullable Applied own) {
        public boolean createdTask(String name) {
            return all.tasks().stream().anyMatch(change -> change.creates(name));
        }
    }

    public static Ticket parse(String text) {
        try {
            int dot = text.indexOf('.');
            return new Ticket(
                    Long.parseUnsignedLong(text.substring(dot + 1), 16),
                    Long.parseLong(text.substring(0, Math.max(0, dot))));
        } catch (NumberFormatException e) {
            throw new SuretyException(ErrorCode.BAD_REQUEST, "that is not a ticket from POST /v1/tickets");
        }
    }

    /** Makes a call with a new ticket, and again with another for as long as other changes overtake it. */
    public static <T> CompletableFuture<T> renewing(
            Supplier<CompletableFuture<Ticket>> tickets, Function<Ticket, CompletableFuture<T>> call) {
        return renewing(tickets, call, ATTEMPTS);
    }

    private static <T> CompletableFuture<T> renewing(
            Supplier<CompletableFuture<Ticket>> tickets, Function<Ticket, CompletableFuture<T>> call, int attempts) {
        return tickets.get().thenCompose(call).exceptionallyCompose(thrown -> {
            Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
            if (!(cause instanceof SuretyException refusal) || refusal.code() != ErrorCode.STALE_TICKET) {
                return CompletableFuture.failedFuture(thrown);
            }
            return attempts > 1
                    ? renewing(tickets, call, attempts - 1)
                    : CompletableFuture.failedFuture(SuretyException.unavailable(refusal.detail()));
        });
    }

    public String text() {
        return madeAfter + "." + Long.toHexString(id);
    }
}
