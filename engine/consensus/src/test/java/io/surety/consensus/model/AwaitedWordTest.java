package io.surety.consensus.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class AwaitedWordTest {
    @Test
    void removalIsAdvisedOnlyForNodesThatAreSilent() {
        List<String> awaited = List.of("a", "b");
        assertThat(AwaitedWord.from(awaited, "a"::equals)).contains("nothing comes from b,", "surety remove");
        assertThat(AwaitedWord.from(awaited, _ -> true))
                .contains("word from a, b,")
                .doesNotContain("remove");
        assertThat(AwaitedWord.from(List.of(), _ -> false)).doesNotContain("remove");
    }
}
