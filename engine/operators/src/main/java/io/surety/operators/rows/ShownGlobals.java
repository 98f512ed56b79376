package io.surety.operators.rows;

import io.surety.operators.expression.Scalars;
import io.surety.operators.expression.Vector;
import io.surety.query.plan.Gather;
import java.util.LinkedHashMap;
import java.util.Map;

/** A result's {@code globals}. */
public final class ShownGlobals {
    public static final String NULL = "null";

    private ShownGlobals() {}

    /** By name, as JSON. Those of inner tasks are null here, and those whose summaries the scalars lack are left out. */
    public static Map<String, String> of(Gather gather, Scalars scalars) {
        Map<String, String> values = new LinkedHashMap<>();
        for (Gather.Shown shown : gather.shown()) {
            if (shown.readsPast(scalars.globals().size())) {
                continue;
            }
            Vector value = scalars.evaluate(shown.value());
            StringBuilder text = new StringBuilder();
            if (!value.hasValue(0)) {
                text.append(NULL);
            } else if (value.isText()) {
                text.append(JsonValues.quote(value.texts()[0]));
            } else {
                JsonValues.appendNumber(text, value.numbers()[0], shown.value().type());
            }
            values.put(shown.name(), text.toString());
        }
        return values;
    }
}
