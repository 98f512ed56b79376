package io.surety.operators.graph;

import io.surety.query.graph.OperatorSpec;
import java.util.Map;
import java.util.Objects;

/** Every operator that a stored vertex can name. */
public final class OperatorTypes {
    private static final Map<Class<?>, OperatorType<OperatorSpec>> TYPES = Map.ofEntries(
            register(OperatorSpec.Rekey.class, Rekey::new),
            register(OperatorSpec.Combine.class, Combine::new),
            register(OperatorSpec.TaskRows.class, TaskRows::new),
            register(OperatorSpec.TableJoin.class, TableJoin::new),
            register(OperatorSpec.KeyJoin.class, KeyJoin::new),
            register(OperatorSpec.Alert.class, Alerts::new));

    private OperatorTypes() {}

    public static Operator start(OperatorSpec spec, Start start) {
        return Objects.requireNonNull(TYPES.get(spec.getClass()), () -> "no operator is registered for " + spec)
                .start(spec, start);
    }

    private static <S extends OperatorSpec> Map.Entry<Class<?>, OperatorType<OperatorSpec>> register(
            Class<S> settings, OperatorType<S> type) {
        return Map.entry(settings, (spec, start) -> type.start(settings.cast(spec), start));
    }
}
