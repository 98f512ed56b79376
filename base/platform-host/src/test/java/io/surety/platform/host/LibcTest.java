package io.surety.platform.host;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import org.junit.jupiter.api.Test;

class LibcTest {
    @Test
    void aFunctionThatTheSystemLacksFailsOnlyWhenItIsCalled() {
        MethodHandle absent = Libc.link("no_such_function", FunctionDescriptor.ofVoid());

        assertThatThrownBy(absent::invokeWithArguments)
                .isInstanceOf(UnsupportedOperationException.class)
                .hasMessageContaining("no_such_function");
    }
}
