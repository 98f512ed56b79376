package io.surety.control.catalog;

import java.util.List;
import java.util.stream.Stream;

/**
 * What the controller has done about a shortage of CPU.
 *
 * @param cause what it saw; empty while there is no overload
 * @param lightened the ids of the tasks whose rows only one replica of each partition computes
 * @param onFallback the ids of the tasks that hold their quantiles, within their fallback's rank error
 */
public record Overload(String cause, List<Long> lightened, List<Long> onFallback) {
    public static final Overload NONE = new Overload("", List.of(), List.of());

    public boolean declared() {
        return !cause.isEmpty();
    }

    public boolean lightens(long taskId) {
        return lightened.contains(taskId);
    }

    public boolean degrades(long taskId) {
        return onFallback.contains(taskId);
    }

    public Overload lightening(long taskId, boolean on) {
        return new Overload(cause, with(lightened, taskId, on), onFallback);
    }

    public Overload degrading(long taskId, boolean on) {
        return new Overload(cause, lightened, with(onFallback, taskId, on));
    }

    private static List<Long> with(List<Long> ids, long id, boolean present) {
        return Stream.concat(ids.stream().filter(other -> other != id), present ? Stream.of(id) : Stream.empty())
                .toList();
    }
}
