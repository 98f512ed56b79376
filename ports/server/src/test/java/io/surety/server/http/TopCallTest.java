package io.surety.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class TopCallTest {
    private static final byte[] LINE = """
            {"window_end":7,"columns":["home","plugs","share"],"rows":[[1,2,1.5],[2,9,null],\
            [9223372036854775807,4,1.5],[4,1,0.25],[9223372036854775806,4,1.5]]}
            """.getBytes(UTF_8);

    @Test
    void ordersByTheLastColumnThenByTheOthers() {
        assertThat(TopCall.top(LINE, null, false, 3)).hasToString("""
                {"window_end":7,"columns":["home","plugs","share"],"row_count":5,\
                "rows":[[9223372036854775807,4,1.5],[9223372036854775806,4,1.5],[1,2,1.5]]}""");
    }

    @Test
    void nullsComeLastEitherWay() {
        assertThat(TopCall.top(LINE, "share", true, 9).at("/rows/0")).hasToString("[4,1,0.25]");
        assertThat(TopCall.top(LINE, "share", true, 9).at("/rows/4")).hasToString("[2,9,null]");
        assertThat(TopCall.top(LINE, "plugs", false, 1).at("/rows")).hasToString("[[2,9,null]]");
    }

    @Test
    void namesTheColumnsWhenAskedForAnother() {
        assertThatThrownBy(() -> TopCall.top(LINE, "load", false, 1)).hasMessageContaining("home, plugs, share");
    }
}
