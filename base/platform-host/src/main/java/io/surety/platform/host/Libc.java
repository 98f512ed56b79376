package io.surety.platform.host;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.nio.charset.Charset;

/** The C library's calls that the JDK does not offer. */
@SuppressWarnings("restricted")
final class Libc {
    static final MethodHandle OPEN =
            link("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
    static final MethodHandle ADVISE =
            link("posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    static final MethodHandle MEMORY_ADVISE =
            link("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    static final MethodHandle CLOSE = link("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final int PRIO_PROCESS = 0;
    private static final MethodHandle GET_PRIORITY =
            link("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
    private static final MethodHandle SET_PRIORITY =
            link("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
    private static final MethodHandle STRERROR = link("strerror", FunctionDescriptor.of(ADDRESS, JAVA_INT));
    private static final MethodHandle STRLEN = link("strlen", FunctionDescriptor.of(JAVA_LONG, ADDRESS));

    private Libc() {}

    /** The words that the JDK's exceptions have for an error number, in this process's language. */
    static String describe(int errno) {
        try {
            MemorySegment text = (MemorySegment) STRERROR.invokeExact(errno);
            byte[] bytes = text.reinterpret((long) STRLEN.invokeExact(text)).toArray(JAVA_BYTE);
            return new String(bytes, Charset.forName(System.getProperty("native.encoding"), Charset.defaultCharset()));
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call strerror", e);
        }
    }

    /** On Linux each thread has its own. */
    static int nicenessOf(int thread) {
        try {
            return (int) GET_PRIORITY.invokeExact(PRIO_PROCESS, thread);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call getpriority", e);
        }
    }

    /** Says whether that was allowed. */
    static boolean setNiceness(int thread, int niceness) {
        try {
            return (int) SET_PRIORITY.invokeExact(PRIO_PROCESS, thread, niceness) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call setpriority", e);
        }
    }

    /** Only Linux has, and needs, all of them. So one that is absent fails when it is called, and no sooner. */
    static MethodHandle link(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.defaultLookup()
                .find(name)
                .map(address -> linker.downcallHandle(address, descriptor, options))
                .orElseGet(() -> failing(name, descriptor.toMethodType()));
    }

    private static MethodHandle failing(String name, MethodType type) {
        MethodHandle thrower = MethodHandles.throwException(type.returnType(), UnsupportedOperationException.class)
                .bindTo(new UnsupportedOperationException("this system has no " + name));
        return MethodHandles.dropArguments(thrower, 0, type.parameterList());
    }
}
